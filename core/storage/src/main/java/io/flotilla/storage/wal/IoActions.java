package io.flotilla.storage.wal;

import io.flotilla.common.runtime.IoExecutor;
import java.io.IOException;

/** Submits I/O whose completion the node thread does not wait for. */
final class IoActions {
  interface IoAction {
    void run() throws IOException;
  }

  private IoActions() {}

  static void submitAction(IoExecutor executor, IoAction action) {
    executor.submit(
        () -> {
          action.run();
          return true;
        },
        _ -> {});
  }
}
