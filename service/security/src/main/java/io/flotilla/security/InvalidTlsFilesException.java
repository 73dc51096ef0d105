package io.flotilla.security;

import java.io.IOException;

/** The TLS files of a node are wrong in a way that neither time nor a restart repairs. */
public final class InvalidTlsFilesException extends IOException {
  InvalidTlsFilesException(String message, Throwable cause) {
    super(message, cause);
  }
}
