package io.flotilla.storage.file;

import java.io.IOException;

/** Classifies I/O exceptions. */
public final class IoErrors {
  private IoErrors() {}

  /** The JDK reports ENOSPC and EDQUOT only by their text. The launcher selects the C locale. */
  public static boolean isOutOfSpace(IOException exception) {
    String message = String.valueOf(exception.getMessage());
    return message.contains("No space left on device") || message.contains("Disk quota exceeded");
  }

  /**
   * Returns whether a read has met a damaged sector: EIO or, with direct I/O, also ENODATA (a
   * medium error) or EILSEQ (a failed integrity check). Never apply it to a sync, whose writes are
   * lost.
   */
  public static boolean isUnreadable(IOException exception) {
    String message = String.valueOf(exception.getMessage());
    return message.contains("Input/output error")
        || message.contains("No data available")
        || message.contains("Invalid or incomplete multibyte or wide character");
  }
}
