package io.flotilla.mirror;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Waits until the target has all that the source had at the start of {@code mirror --once}. */
final class CatchUp {
  private static final long RETRY_DELAY_MILLIS = 20;

  private final SourceCluster source;
  private final TopicMirror topics;
  private final OffsetMirror offsets;
  private final ProblemLog problems;
  private final Set<MirroredPartition> pendingPartitions = ConcurrentHashMap.newKeySet();
  private final Map<MirroredPartition, Long> endOffsets = new HashMap<>();
  private final Map<String, String> failuresByName = new TreeMap<>();

  CatchUp(SourceCluster source, TopicMirror topics, OffsetMirror offsets, ProblemLog problems) {
    this.source = source;
    this.topics = topics;
    this.offsets = offsets;
    this.problems = problems;
  }

  /**
   * Returns a number that changes while the end comes closer, and not with the later records of a
   * partition that has caught up. Thread-safe.
   */
  long computeProgress() {
    return problems.getStepCount()
        + pendingPartitions.stream().mapToLong(MirroredPartition::getEndOffset).sum();
  }

  /** {@code round} is complete. Returns by name why topics have failed. */
  Map<String, String> waitUntilCaughtUp(TopicMirror.Round round) throws InterruptedException {
    failuresByName.putAll(round.failuresByName());
    pendingPartitions.addAll(round.partitions());
    try (SourceConnection connection = source.openConnection()) {
      var logs = new SourceLogs(connection, problems);
      while (!pendingPartitions.isEmpty()) {
        endOffsets.putAll(
            logs.readEndOffsets(
                pendingPartitions.stream()
                    .filter(partition -> !endOffsets.containsKey(partition))
                    .toList()));
        pendingPartitions.retainAll(listIntactPartitions(round));
        pendingPartitions.removeIf(
            partition ->
                partition.coversOffset(endOffsets.getOrDefault(partition, Long.MAX_VALUE)));
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
      while (!problems.tryStep(() -> confirmTopics(connection, listIntactPartitions(round)))) {
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
      while (!problems.tryStep(
          () -> offsets.mirrorOffsets(connection, listIntactPartitions(round)))) {
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
    round.partitions().forEach(partition -> partition.addMissingStart(failuresByName));
    return failuresByName;
  }

  /** After the wait: throws unless the source still ends where it did at the start. */
  void checkSourceIsDrained() throws InterruptedException {
    try (SourceConnection connection = source.openConnection()) {
      Map<MirroredPartition, Long> currentOffsets =
          new SourceLogs(connection, problems).readEndOffsets(endOffsets.keySet());
      endOffsets.forEach(
          (partition, offset) -> {
            if (!offset.equals(currentOffsets.get(partition))) {
              throw new MirrorException(
                  "partition %s of the source %s, so nothing was promoted. Stop its producers and run the command again, or promote without --source"
                      .formatted(
                          partition.getName(),
                          currentOffsets.containsKey(partition)
                              ? "still takes appends"
                              : "does not report its end offset"));
            }
          });
    }
  }

  /** A lookup of an end offset names its topic, which must still be the same one. */
  private boolean confirmTopics(SourceConnection connection, Set<MirroredPartition> partitions)
      throws IOException, InterruptedException {
    return partitions.isEmpty()
        || partitions.equals(source.selectIdentifiedPartitions(connection, partitions));
  }

  /** Records the topics of {@code round} that have failed since, and returns the rest. */
  private Set<MirroredPartition> listIntactPartitions(TopicMirror.Round round) {
    TopicMirror.Round latest = topics.getLatestRound();
    Set<MirroredPartition> partitions = new HashSet<>(latest.partitions());
    for (MirroredPartition partition : round.partitions()) {
      String name = partition.getSourcePartition().topic();
      String failure = problems.findFailure(partition);
      if (failure != null) {
        failuresByName.putIfAbsent(name, failure);
      } else if (!partitions.contains(partition)) {
        failuresByName.computeIfAbsent(
            name,
            _ ->
                latest
                    .failuresByName()
                    .getOrDefault(
                        name,
                        "topic '%s' was deleted or promoted before the mirror had caught up"
                            .formatted(name)));
      }
    }
    return round.partitions().stream()
        .filter(partition -> !failuresByName.containsKey(partition.getSourcePartition().topic()))
        .collect(Collectors.toSet());
  }
}
