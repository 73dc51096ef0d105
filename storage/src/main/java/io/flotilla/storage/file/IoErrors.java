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
}
