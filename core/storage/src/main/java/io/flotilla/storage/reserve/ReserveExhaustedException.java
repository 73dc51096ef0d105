package io.flotilla.storage.reserve;

import java.io.IOException;

/** An operation that can be repeated, unlike a sync, needs more space than the reserve releases. */
final class ReserveExhaustedException extends IOException {
  ReserveExhaustedException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
