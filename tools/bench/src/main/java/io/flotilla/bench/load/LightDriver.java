package io.flotilla.bench.load;

import com.sun.management.UnixOperatingSystemMXBean;
import io.flotilla.client.AppendResult;
import io.flotilla.client.ClientException;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import io.flotilla.client.Producer;
import io.flotilla.client.ReadRange;
import io.flotilla.client.Reader;
import io.flotilla.client.RecordListener;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Drives the light client. */
final class LightDriver implements Driver {
  private static final int CONNECT_BATCH_SIZE = 200;
  private static final int SPARE_DESCRIPTOR_COUNT = 200;

  private final FlotillaClient client;
  private final List<Producer> producers = new ArrayList<>();

  LightDriver(FlotillaClient client, BenchOptions options, List<Partition> partitions) {
    this.client = client;
    int clientCount = options.getLocalClientCount();
    List<CompletableFuture<Integer>> connections = new ArrayList<>();
    while (producers.size() < clientCount) {
      producers.add(client.createIndependentProducer());
      connections.add(producers.getLast().openConnections(partitions));
      if (producers.size() == 1) {
        checkDescriptorLimit(clientCount, ClientException.awaitResult(connections.getFirst()));
      } else if (connections.size() == CONNECT_BATCH_SIZE) {
        connections.forEach(ClientException::awaitResult);
        connections.clear();
      }
    }
    connections.forEach(ClientException::awaitResult);
  }

  /** Returns a warning if clients could run out of file descriptors once all nodes are leaders. */
  static Optional<String> findDescriptorShortage(int clientCount, int nodeCount) {
    long limit =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    long required = (long) clientCount * nodeCount + SPARE_DESCRIPTOR_COUNT;
    return required <= limit
        ? Optional.empty()
        : Optional.of(
            "%d clients with connections to %d nodes need %d file descriptors, but the limit of this process is %d. Raise 'ulimit -n', or spread the clients over more processes with --process-count and --process-index"
                .formatted(clientCount, nodeCount, required, limit));
  }

  private static void checkDescriptorLimit(int clientCount, int leaderCount) {
    findDescriptorShortage(clientCount, leaderCount)
        .ifPresent(
            message -> {
              throw new ClientException(message);
            });
  }

  Producer getProducer(int clientIndex) {
    return producers.get(clientIndex);
  }

  @Override
  public void append(
      int clientIndex, Partition partition, byte[] value, Consumer<AppendResult> callback) {
    producers.get(clientIndex).append(partition, value, callback);
  }

  @Override
  public TailReader startTailReader(
      List<ReadRange> ranges, RecordListener listener, Consumer<Throwable> failureListener) {
    return startTailReader(client, ranges, listener, failureListener);
  }

  static TailReader startTailReader(
      FlotillaClient client,
      List<ReadRange> ranges,
      RecordListener listener,
      Consumer<Throwable> failureListener) {
    Reader reader = client.startReader(ranges, listener);
    var _ =
        reader
            .getCompletion()
            .exceptionally(
                failure -> {
                  failureListener.accept(failure);
                  return false;
                });
    return reader::close;
  }

  @Override
  public void close() {
    producers.forEach(Producer::close);
  }
}
