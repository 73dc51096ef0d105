package io.flotilla.node.forward;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.RecordBatches;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Merges the responses of several leaders to one poll, within its byte limits. */
final class PollResults {
  /**
   * Callers derive the next limit from a response's size, so a lone busy leader needs a large
   * share.
   */
  private static final int MAX_SHARE_COUNT = 3;

  final List<ReadProtocol.Position> positions;
  final int minBytes;
  final int maxBytes;

  private final Map<Integer, LogReader.PartitionData> dataByPartition = new HashMap<>();
  private long batchBytes;

  /** Whether a partition has an error, or records that did not fit. */
  private boolean urgent;

  PollResults(List<ReadProtocol.Position> positions, int minBytes, int maxBytes) {
    this.positions = positions;
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
  }

  /** Room goes by the order of {@link #positions}, so that a fast leader starves no other. */
  void addPartitions(List<LogReader.PartitionData> partitions) {
    for (LogReader.PartitionData data : partitions) {
      dataByPartition.put(data.partitionId(), data);
      urgent |= data.error() != LogError.NONE;
    }
    batchBytes = 0;
    for (ReadProtocol.Position position : positions) {
      LogReader.PartitionData data = dataByPartition.get(position.partitionId());
      int sizeBytes = data == null ? 0 : data.getRecordBytes();
      if (data == null || sizeBytes == 0) {
        continue;
      }
      if (batchBytes == 0
          || (sizeBytes <= position.maxBytes() && batchBytes + sizeBytes <= maxBytes)) {
        batchBytes += sizeBytes;
      } else {
        urgent = true;
        dataByPartition.put(data.partitionId(), data.withoutBatches());
      }
    }
  }

  void removeBatches() {
    dataByPartition.replaceAll((_, data) -> data.withoutBatches());
    batchBytes = 0;
  }

  long getBatchBytes() {
    return batchBytes;
  }

  /** Returns the most that {@link #addPartitions} keeps. */
  long getMaxBatchBytes() {
    return Math.max(maxBytes, RecordBatches.MAX_BATCH_BYTES);
  }

  boolean hasRecords() {
    return batchBytes > 0;
  }

  boolean isSufficient() {
    return urgent || batchBytes >= minBytes;
  }

  boolean isAnswered(ReadProtocol.Position position) {
    return dataByPartition.containsKey(position.partitionId());
  }

  boolean isComplete() {
    return dataByPartition.size() == positions.size();
  }

  /** Returns the byte limit for each of {@code leaderCount} leaders. */
  int getShareBytes(int leaderCount) {
    return maxBytes / Math.min(leaderCount, MAX_SHARE_COUNT);
  }

  List<LogReader.PartitionData> listPartitions() {
    return positions.stream()
        .flatMap(position -> Stream.ofNullable(dataByPartition.get(position.partitionId())))
        .toList();
  }
}
