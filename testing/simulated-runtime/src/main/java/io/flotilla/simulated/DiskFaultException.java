package io.flotilla.simulated;

import java.io.IOException;

/** An injected I/O error or a full disk. If unhandled, it stops the process but not the test. */
public final class DiskFaultException extends IOException {
  DiskFaultException(String message) {
    super(message);
  }
}
