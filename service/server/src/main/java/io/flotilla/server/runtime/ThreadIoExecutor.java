package io.flotilla.server.runtime;

import io.flotilla.common.runtime.IoExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** An {@link IoExecutor} whose thread starts with the first task. */
final class ThreadIoExecutor implements IoExecutor, AutoCloseable {
  private final NodeThread nodeThread;
  private final ExecutorService executor;

  ThreadIoExecutor(String name, NodeThread nodeThread) {
    this.nodeThread = nodeThread;
    this.executor = Executors.newSingleThreadExecutor(new DefaultThreadFactory(name, true));
  }

  @Override
  public <T> void submit(IoTask<T> task, Consumer<T> callback) {
    executor.execute(() -> nodeThread.runGuarded(() -> runTask(task, callback)));
  }

  /** Waits for the running task. The node must have stopped, so that queued tasks are skipped. */
  @Override
  public void close() {
    executor.close();
  }

  private <T> void runTask(IoTask<T> task, Consumer<T> callback) {
    try {
      T result = task.run();
      nodeThread.execute(() -> callback.accept(result));
    } catch (IOException e) {
      nodeThread.failNode(e);
    }
  }
}
