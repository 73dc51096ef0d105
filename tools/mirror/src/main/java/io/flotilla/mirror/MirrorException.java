package io.flotilla.mirror;

/**
 * A failure that ends the mirror, or the copy of one topic. The message names the cause and the
 * remedy.
 */
public final class MirrorException extends RuntimeException {
  MirrorException(String message) {
    super(message);
  }

  MirrorException(String message, Throwable cause) {
    super(message, cause);
  }

  /** For a source that no longer continues what the target has. */
  static MirrorException createForDivergence(String topicName, String cause) {
    return new MirrorException(
        "%s. The mirrored records are unchanged. To keep them, run 'flotilla mirror promote --topic %s'; to copy the source again, delete the topic in the target"
            .formatted(cause, topicName));
  }
}
