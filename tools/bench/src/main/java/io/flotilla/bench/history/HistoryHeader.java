package io.flotilla.bench.history;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The process that wrote a history. Partitions are numbered by topic and then by index. */
public record HistoryHeader(long processId, List<String> topics, int partitionsPerTopic) {
  public List<TopicPartition> listPartitions() {
    return topics.stream()
        .flatMap(
            topic ->
                IntStream.range(0, partitionsPerTopic)
                    .mapToObj(index -> new TopicPartition(topic, index)))
        .toList();
  }
}
