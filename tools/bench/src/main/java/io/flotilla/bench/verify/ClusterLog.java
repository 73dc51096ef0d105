package io.flotilla.bench.verify;

import io.flotilla.client.ClientException;
import io.flotilla.client.FlotillaClient;
import io.flotilla.client.Partition;
import io.flotilla.client.ReadRange;
import io.flotilla.client.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The stored log of a running cluster. */
final class ClusterLog implements StoredLog {
  private final FlotillaClient client;
  private final Map<TopicPartition, Partition> partitionsByName = new HashMap<>();

  ClusterLog(FlotillaClient client) {
    this.client = client;
  }

  @Override
  public List<Range> fetchRanges(List<TopicPartition> names) {
    List<String> topics = names.stream().map(TopicPartition::topic).distinct().toList();
    for (Partition partition : ClientException.awaitResult(client.listPartitions(topics))) {
      partitionsByName.put(
          new TopicPartition(partition.getTopic(), partition.getIndex()), partition);
    }
    List<Partition> partitions = names.stream().map(this::getPartition).toList();
    long[] startOffsets = ClientException.awaitResult(client.fetchStartOffsets(partitions));
    long[] endOffsets = ClientException.awaitResult(client.fetchEndOffsets(partitions));
    return IntStream.range(0, names.size())
        .mapToObj(index -> new Range(names.get(index), startOffsets[index], endOffsets[index]))
        .toList();
  }

  @Override
  public void readRanges(List<Range> ranges, Visitor visitor) {
    Map<Partition, Integer> rangeIndexes = new HashMap<>();
    List<ReadRange> readRanges = new ArrayList<>();
    for (Range range : ranges) {
      rangeIndexes.put(getPartition(range.partition()), readRanges.size());
      readRanges.add(
          new ReadRange(getPartition(range.partition()), range.startOffset(), range.endOffset()));
    }
    try (Reader reader =
        client.startReader(
            readRanges,
            (partition, offset, value) ->
                visitor.visitRecord(
                    Objects.requireNonNull(rangeIndexes.get(partition)), offset, value))) {
      ClientException.awaitResult(reader.getCompletion());
    }
  }

  private Partition getPartition(TopicPartition name) {
    Partition partition = partitionsByName.get(name);
    if (partition == null) {
      throw new ClientException(
          "Partition %s:%d of the history does not exist"
              .formatted(name.topic(), name.partition()));
    }
    return partition;
  }
}
