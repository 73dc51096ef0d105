package io.flotilla.backup.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads ahead of one consuming thread, to hide the latency of a store. Keeps the inputs' order. */
public final class ParallelReads<T, R> implements AutoCloseable {
  /** A read takes about 8 MiB, so all of them take at most an eighth of the heap. */
  private static final int MAX_PENDING_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 2, 24);

  /** Returns the inputs in order, and then null. */
  public interface Source<T> {
    @Nullable T takeNext() throws IOException;
  }

  /** Runs on several threads at once. */
  public interface Read<T, R> {
    R readValue(T input) throws IOException;
  }

  private final ExecutorService executor = Executors.newFixedThreadPool(MAX_PENDING_COUNT);
  private final Queue<Future<R>> pendingReads = new ArrayDeque<>();
  private final Source<T> inputs;
  private final Read<T, R> read;

  /** Begins at 1, because a search often ends with its first result. */
  private int pendingLimit = 1;

  public ParallelReads(Source<T> inputs, Read<T, R> read) {
    this.inputs = inputs;
    this.read = read;
  }

  public static <T, R> ParallelReads<T, R> readAll(Iterable<T> inputs, Read<T, R> read) {
    Iterator<T> iterator = inputs.iterator();
    return new ParallelReads<T, R>(() -> iterator.hasNext() ? iterator.next() : null, read);
  }

  /** Returns null after the last result. */
  public @Nullable R takeNext() throws IOException {
    while (pendingReads.size() < pendingLimit) {
      T input = inputs.takeNext();
      if (input == null) {
        break;
      }
      pendingReads.add(executor.submit(() -> read.readValue(input)));
    }
    pendingLimit = MAX_PENDING_COUNT;
    try {
      return pendingReads.isEmpty() ? null : pendingReads.remove().get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
