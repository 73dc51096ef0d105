package io.flotilla.storage.file;

import java.io.IOException;

/** An intact file that a newer release wrote. It must not be handled as corruption. */
public final class UnsupportedFormatException extends IOException {
  UnsupportedFormatException(String path, int fileVersion, int supportedVersion) {
    super(
        ("File %s has format version %d, but this release reads versions up to %d."
                + " Start the node with the newer Flotilla release that wrote the file.")
            .formatted(path, fileVersion, supportedVersion));
  }
}
