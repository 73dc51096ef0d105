package io.flotilla.mirror;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flotilla.backup.ClusterClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * One run of a mirror. Its progress is the end offsets of the target's partitions, so it keeps no
 * state, and can be killed at any time.
 */
public final class Mirror {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration TOPIC_INTERVAL = Duration.ofSeconds(2);
  private static final Duration OFFSET_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final long MAX_DISCOVERY_MILLIS = 2 * TOPIC_INTERVAL.toMillis();
  private static final long REPORT_INTERVAL_MILLIS = 200;

  private interface Task {
    void runTask() throws InterruptedException;
  }

  private final SourceCluster source;
  private final Set<String> topicNames;
  private final ProblemLog problems;
  private final TopicMirror topics;
  private final OffsetMirror offsets;
  private final CopierPool copiers;
  private final CompletionTime topicsCompletionTime = new CompletionTime();
  private final LongAdder copiedBytes = new LongAdder();
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("mirror-", 0).daemon().factory());

  /** Without {@code topicNames}, it follows all topics of the source. */
  public Mirror(
      SourceCluster source,
      ClusterClient target,
      Set<String> topicNames,
      Consumer<String> warningListener) {
    this.source = source;
    this.topicNames = topicNames;
    problems = new ProblemLog(warningListener);
    topics = new TopicMirror(source, target, topicNames, problems);
    offsets = new OffsetMirror(source, target, problems);
    copiers =
        new CopierPool(
            requestRoutes -> {
              var copier =
                  new PartitionCopier(source, target, problems, copiedBytes, requestRoutes);
              startTask(copier::copyPartitions);
              return copier;
            });
  }

  /**
   * Returns when all topics are promoted, or with {@code once} when the target has all records and
   * committed offsets that the source had at the start. Only such a run gives up after a timeout.
   */
  public MirrorReport runMirror(boolean once, Consumer<MirrorReport> listener)
      throws InterruptedException {
    startTask(() -> followTopics(once));
    long progressNanos = System.nanoTime();
    long offsetSum = 0;
    try {
      while (true) {
        try {
          completion.get(REPORT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
          return createReport();
        } catch (TimeoutException _) {
          listener.accept(createReport());
        }
        long previousSum = offsetSum;
        offsetSum =
            topics.listPartitions().stream().mapToLong(MirroredPartition::getEndOffset).sum();
        if (offsetSum != previousSum) {
          progressNanos = System.nanoTime();
        } else if (once && System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
          throw new MirrorException(
              "no progress for %d s: %s. Run the command again to continue"
                  .formatted(
                      STALL_TIMEOUT.toSeconds(),
                      requireNonNullElse(
                          problems.findRecentProblem(),
                          "a cluster does not answer, or the source has an open transaction")));
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      executor.shutdownNow();
    }
  }

  private void followTopics(boolean once) throws InterruptedException {
    try (SourceConnection connection = source.openConnection()) {
      waitForSource(connection);
      ProblemLog.Step step =
          () -> {
            long stepStartNanos = System.nanoTime();
            boolean complete = topics.mirrorTopics(source.readTopics(connection, topicNames));
            if (complete) {
              topicsCompletionTime.setTime(stepStartNanos);
            }
            return complete;
          };
      repeatUntilComplete(step);
      if (topics.isFenced()) {
        throw new MirrorException(
            "the topics were promoted, so they take no more records from the source. Name other topics with --topic, or delete these in the target to copy them again");
      }
      startTask(this::followRoutes);
      startTask(once ? this::finishWhenCaughtUp : this::followOffsets);
      while (!topics.isFenced()) {
        Thread.sleep(TOPIC_INTERVAL);
        var _ = problems.tryStep(step);
        copiers.requestRefresh();
      }
    }
    if (once) {
      throw new MirrorException("the topics were promoted before the mirror had caught up");
    }
    completion.complete(true);
  }

  /** A wrong address or protocol fails at once, instead of being retried for ever. */
  private void waitForSource(SourceConnection connection) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    while (!problems.tryStep(() -> source.readTopics(connection, topicNames) != null)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new MirrorException(
            "%s. Check --source, and whether --source-config has the source's security.protocol"
                .formatted(problems.findRecentProblem()));
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void followRoutes() throws InterruptedException {
    try (SourceConnection connection = source.openConnection()) {
      while (true) {
        boolean complete =
            problems.tryStep(
                () -> {
                  copiers.assignPartitions(
                      topics.listPartitions(), source.readTopics(connection, topicNames));
                  return true;
                });
        copiers.waitForRefresh(!complete);
      }
    }
  }

  private void followOffsets() throws InterruptedException {
    while (true) {
      var _ = problems.tryStep(() -> offsets.mirrorOffsets(topics.listPartitions()));
      Thread.sleep(OFFSET_INTERVAL);
    }
  }

  private void finishWhenCaughtUp() throws InterruptedException {
    List<MirroredPartition> partitions = topics.listPartitions();
    // These include open transactions, whose commit can be acknowledged already.
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    repeatUntilComplete(
        () -> {
          endOffsets.putAll(
              source.readOffsets(
                  partitions.stream().map(MirroredPartition::getSourcePartition).toList(),
                  OffsetSpec.latest()));
          return true;
        });
    for (MirroredPartition partition : partitions) {
      long endOffset = requireNonNull(endOffsets.get(partition.getSourcePartition()));
      repeatUntilComplete(
          () -> {
            if (partition.getEndOffset() >= endOffset) {
              return true;
            }
            if (!topics.listPartitions().contains(partition)) {
              throw new MirrorException(
                  "the topic of partition %s was deleted or promoted before the mirror had caught up"
                      .formatted(partition.getName()));
            }
            return false;
          });
    }
    repeatUntilComplete(() -> offsets.mirrorOffsets(partitions));
    completion.complete(true);
  }

  private void repeatUntilComplete(ProblemLog.Step step) throws InterruptedException {
    while (!problems.tryStep(step)) {
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** A failure of {@code task} ends the mirror. */
  private void startTask(Task task) {
    executor.execute(
        () -> {
          try {
            task.runTask();
          } catch (InterruptedException | RuntimeException | Error e) {
            completion.completeExceptionally(e);
          }
        });
  }

  private MirrorReport createReport() {
    List<MirroredPartition> partitions = topics.listPartitions();
    MirroredPartition slowest = null;
    // A topic that the mirror fails to add counts once its regular discovery is overdue.
    Long topicsAgeMillis = topicsCompletionTime.findAgeMillis();
    Long lagMillis =
        topicsAgeMillis == null || topicsAgeMillis > MAX_DISCOVERY_MILLIS
            ? topicsAgeMillis
            : Long.valueOf(0);
    for (MirroredPartition partition : partitions) {
      Long partitionLagMillis = partition.findLagMillis();
      if (lagMillis != null && (partitionLagMillis == null || partitionLagMillis >= lagMillis)) {
        slowest = partition;
        lagMillis = partitionLagMillis;
      }
    }
    return new MirrorReport(
        partitions.stream()
            .filter(partition -> partition.getTargetKey().partitionIndex() == 0)
            .count(),
        partitions.size(),
        offsets.getGroupCount(),
        copiedBytes.sum(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        partitions.stream().mapToLong(MirroredPartition::getOffsetLag).sum(),
        lagMillis,
        offsets.findLagMillis(),
        slowest == null ? null : slowest.getName(),
        problems.findRecentProblem());
  }
}
