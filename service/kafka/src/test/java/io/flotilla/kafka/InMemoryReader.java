package io.flotilla.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.PollMemory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A reader that scans all its partitions on every poll, and enforces the calling contract. */
final class InMemoryReader implements LogReader {
  private record Position(long offset, int maxBytes, int expectedLeaderEpoch) {}

  private record Poll(
      int minBytes, int maxBytes, PollMemory memory, Consumer<List<PartitionData>> callback) {}

  private final InMemoryCluster cluster;
  private final int nodeId;
  private final Map<Integer, Position> positions = new LinkedHashMap<>();
  private final Set<Integer> addedPartitionIds = new HashSet<>();
  private Poll pendingPoll;
  private Future<?> pollTimeout;
  private boolean awaitingMemory;

  InMemoryReader(InMemoryCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
  }

  @Override
  public void setPosition(int partitionId, long offset, int maxBytes, int expectedLeaderEpoch) {
    checkIdle();
    if (positions.put(partitionId, new Position(offset, maxBytes, expectedLeaderEpoch)) == null) {
      addedPartitionIds.add(partitionId);
    }
  }

  @Override
  public void removePartition(int partitionId) {
    checkIdle();
    positions.remove(partitionId);
  }

  @Override
  public void poll(
      int minBytes,
      int maxBytes,
      long maxWaitNanos,
      PollMemory memory,
      Consumer<List<PartitionData>> callback) {
    checkIdle();
    pendingPoll = new Poll(minBytes, maxBytes, memory, callback);
    pollTimeout =
        cluster.nodeThread.schedule(
            () -> completePoll(collectResults()), maxWaitNanos, TimeUnit.NANOSECONDS);
    completePollIfReady();
  }

  @Override
  public void close() {
    cluster.readers.remove(this);
    if (pendingPoll != null) {
      pollTimeout.cancel(false);
      pendingPoll.memory().releaseBytes();
    }
  }

  void completePollIfReady() {
    if (pendingPoll == null || awaitingMemory) {
      return;
    }
    List<PartitionData> results = collectResults();
    if (results.stream().anyMatch(result -> result.error() != LogError.NONE)
        || results.stream().mapToInt(result -> result.batches().length).sum()
            >= pendingPoll.minBytes()) {
      completePoll(results);
    }
  }

  private void checkIdle() {
    assertThat(pendingPoll).as("pending poll").isNull();
    assertThat(cluster.readers).as("open readers").contains(this);
  }

  private void completePoll(List<PartitionData> results) {
    Poll poll = pendingPoll;
    pollTimeout.cancel(false);
    long sizeBytes = results.stream().mapToLong(result -> result.batches().length).sum();
    awaitingMemory = !poll.memory().tryReserveBytes(sizeBytes);
    if (awaitingMemory) {
      poll.memory().awaitBytes(sizeBytes, () -> completePoll(collectResults()));
      return;
    }
    pendingPoll = null;
    addedPartitionIds.clear();
    poll.callback().accept(results);
  }

  private List<PartitionData> collectResults() {
    List<PartitionData> results = new ArrayList<>();
    int totalBytes = 0;
    for (Map.Entry<Integer, Position> entry : positions.entrySet()) {
      PartitionData result = readPartition(entry.getKey(), entry.getValue(), totalBytes);
      totalBytes += result.batches().length;
      if (result.error() != LogError.NONE
          || result.batches().length > 0
          || addedPartitionIds.contains(entry.getKey())) {
        results.add(result);
      }
    }
    return results;
  }

  private PartitionData readPartition(int partitionId, Position position, int totalBytes) {
    InMemoryPartition partition = cluster.partitions.get(partitionId);
    LogError error = cluster.checkRead(nodeId, partitionId, position.expectedLeaderEpoch());
    if (error == LogError.NONE
        && (position.offset() < 0 || position.offset() > partition.endOffset)) {
      error = LogError.OFFSET_OUT_OF_RANGE;
    }
    int maxBytes = Math.min(position.maxBytes(), pendingPoll.maxBytes() - totalBytes);
    byte[] batches =
        error == LogError.NONE
            ? partition.readBatches(position.offset(), maxBytes, totalBytes == 0)
            : new byte[0];
    return new PartitionData(partitionId, error, 0, partition.endOffset, batches, partition.route);
  }
}
