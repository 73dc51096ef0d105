package io.flotilla.common.runtime;

import java.io.IOException;
import java.util.function.Consumer;

/** A thread for blocking file operations and bulk encoding. Tasks run in submission order. */
public interface IoExecutor {
  /** Work that must not touch state owned by the node thread. */
  interface IoTask<T> {
    T run() throws IOException;
  }

  /**
   * Runs {@code task}, then passes its result to {@code callback} on the node thread. An exception
   * that leaves {@code task} stops the node, because a failed write or fsync cannot be retried.
   *
   * <p>Only if an operation other than a sync fails on a full disk can {@code task} run again, from
   * its beginning and before all later tasks. It must then have the effect of a single run.
   */
  <T> void submit(IoTask<T> task, Consumer<T> callback);
}
