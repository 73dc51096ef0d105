package io.flotilla.bench.load;

import io.flotilla.bench.history.HistoryHeader;
import io.flotilla.client.AppendResult;
import io.flotilla.client.ClientException;
import io.flotilla.client.ClientOptions;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import io.flotilla.client.Producer;
import io.flotilla.client.ReadRange;
import io.flotilla.client.RecordListener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Drives light clients that ignore leader hints. They share no metadata, so each one sends its own
 * Metadata requests after a move or an election.
 */
final class MetadataOnlyDriver implements Driver {
  private record Instance(FlotillaClient client, Producer producer, List<Partition> partitions) {}

  private final FlotillaClient sharedClient;
  private final List<Instance> instances = new ArrayList<>();

  /** Maps the shared client's partitions to indexes of {@link Instance#partitions}. */
  private final Map<Partition, Integer> indexesByPartition = new HashMap<>();

  MetadataOnlyDriver(
      FlotillaClient sharedClient,
      ClientOptions clientOptions,
      BenchOptions options,
      HistoryHeader header,
      List<Partition> partitions) {
    this.sharedClient = sharedClient;
    partitions.forEach(partition -> indexesByPartition.put(partition, indexesByPartition.size()));
    while (instances.size() < options.getLocalClientCount()) {
      var client = new FlotillaClient(clientOptions.withThreadCount(1));
      var instance =
          new Instance(
              client,
              client.createProducer(/* followsLeaderHints= */ false),
              BenchRun.createPartitions(client, header));
      instances.add(instance);
      ClientException.awaitResult(instance.producer.openConnections(instance.partitions));
    }
  }

  @Override
  public void append(
      int clientIndex, Partition partition, byte[] value, Consumer<AppendResult> callback) {
    Instance instance = instances.get(clientIndex);
    int index = Objects.requireNonNull(indexesByPartition.get(partition));
    instance.producer.append(instance.partitions.get(index), value, callback);
  }

  @Override
  public TailReader startTailReader(
      List<ReadRange> ranges, RecordListener listener, Consumer<Throwable> failureListener) {
    return LightDriver.startTailReader(sharedClient, ranges, listener, failureListener);
  }

  @Override
  public void close() {
    instances.forEach(instance -> instance.client.close());
  }
}
