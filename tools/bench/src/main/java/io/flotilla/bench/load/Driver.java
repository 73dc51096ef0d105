package io.flotilla.bench.load;

import io.flotilla.client.AppendResult;
import io.flotilla.client.Partition;
import io.flotilla.client.ReadRange;
import io.flotilla.client.RecordListener;
import java.util.List;
import java.util.function.Consumer;

/** The producers and tail readers of one client library. */
interface Driver extends AutoCloseable {
  interface TailReader {
    /** The listener is not called after this returns. */
    void stopReading();
  }

  /** Only one thread calls this for a given {@code clientIndex}. */
  void append(int clientIndex, Partition partition, byte[] value, Consumer<AppendResult> callback);

  TailReader startTailReader(
      List<ReadRange> ranges, RecordListener listener, Consumer<Throwable> failureListener);

  /** Gives every unfinished append its result. */
  @Override
  void close();
}
