package io.flotilla.bench.verify;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** The log that histories are checked against. Thread-safe. */
public interface StoredLog {
  /** The offsets of a partition when verification starts; {@code endOffset} is exclusive. */
  record Range(TopicPartition partition, long startOffset, long endOffset) {}

  interface Visitor {
    void visitRecord(int rangeIndex, long offset, ByteBuffer value);
  }

  /** Returns the ranges of {@code partitions}, in the same order. */
  List<Range> fetchRanges(List<TopicPartition> partitions);

  /** Visits the records of each range in the order in which the log returns them. */
  void readRanges(List<Range> ranges, Visitor visitor);
}
