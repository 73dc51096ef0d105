package io.flotilla.catalog;

import io.flotilla.common.runtime.IoExecutor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts its thread with the first task, because most nodes never lead the catalog. */
final class LazyIoExecutor implements IoExecutor {
  private final Supplier<IoExecutor> factory;
  private @Nullable IoExecutor executor;

  LazyIoExecutor(Supplier<IoExecutor> factory) {
    this.factory = factory;
  }

  @Override
  public <T> void submit(IoTask<T> task, Consumer<T> callback) {
    if (executor == null) {
      executor = factory.get();
    }
    executor.submit(task, callback);
  }
}
