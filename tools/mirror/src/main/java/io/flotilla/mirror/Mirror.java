package io.flotilla.mirror;

import static java.util.Objects.requireNonNullElse;

import io.flotilla.backup.ClusterClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * One run of a mirror. Its progress is the end offsets of the target's partitions, so it keeps no
 * state, and can be killed at any time.
 */
public final class Mirror {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration TOPIC_INTERVAL = Duration.ofSeconds(2);
  private static final Duration FIRST_TOPIC_INTERVAL = Duration.ofMillis(500);
  private static final Duration OFFSET_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final long MAX_DISCOVERY_MILLIS = 2 * TOPIC_INTERVAL.toMillis();
  private static final long REPORT_INTERVAL_MILLIS = 200;

  private interface Task {
    void runTask() throws InterruptedException;
  }

  private final SourceCluster source;
  private final Set<String> topicNames;
  private final boolean once;
  private final ProblemLog problems;
  private final TopicMirror topics;
  private final OffsetMirror offsets;
  private final CopierPool copiers;
  private final CatchUp catchUp;
  private final CompletionTime topicsCompletionTime = new CompletionTime();
  private final LongAdder copiedBytes = new LongAdder();
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final CompletableFuture<TopicMirror.Round> firstCompleteRound = new CompletableFuture<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("mirror-", 0).daemon().factory());

  /**
   * Without {@code topicNames}, it follows all topics of the source. With {@code once}, the source
   * must be strict.
   */
  public Mirror(
      SourceCluster source,
      ClusterClient target,
      Set<String> topicNames,
      boolean once,
      Consumer<String> warningListener) {
    this.source = source;
    this.topicNames = topicNames;
    this.once = once;
    problems = new ProblemLog(warningListener);
    topics = new TopicMirror(source, target, topicNames, once, problems);
    offsets = new OffsetMirror(source, target, once, problems);
    catchUp = new CatchUp(source, topics, offsets, problems);
    copiers =
        new CopierPool(
            (node, requestRoutes) -> {
              var copier =
                  new PartitionCopier(source, node, target, problems, copiedBytes, requestRoutes);
              startTask(copier::copyPartitions);
              return copier;
            });
  }

  /**
   * Returns when all topics are promoted, or with {@code once} when the target has all records and
   * committed offsets that the source had at the start. Only such a run gives up after a timeout. A
   * topic that cannot be copied fails the run only when no other one has anything left to copy.
   */
  public MirrorReport runMirror(Consumer<MirrorReport> listener) throws InterruptedException {
    startTask(this::followTopics);
    long progressNanos = System.nanoTime();
    long progress = 0;
    try {
      while (true) {
        try {
          completion.get(REPORT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
          return createReport();
        } catch (TimeoutException _) {
          listener.accept(createReport());
        }
        long previousProgress = progress;
        progress = catchUp.computeProgress();
        if (progress != previousProgress) {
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

  /** After a run with {@code once}: throws unless the source has nothing further. */
  public void checkSourceIsDrained() throws InterruptedException {
    catchUp.checkSourceIsDrained();
  }

  private void followTopics() throws InterruptedException {
    try (SourceConnection connection = source.openConnection()) {
      waitForSource(connection);
      while (!problems.tryStep(() -> runRound(connection))) {
        Thread.sleep(RETRY_DELAY);
      }
      if (topics.getLatestRound().fenced()) {
        throw new MirrorException(
            "the topics were promoted, so they take no more records from the source. Name other topics with --topic, or delete these in the target to copy them again");
      }
      startTask(this::followRoutes);
      startTask(once ? this::finishWhenCaughtUp : this::followOffsets);
      while (!topics.getLatestRound().fenced()) {
        Thread.sleep(firstCompleteRound.isDone() ? TOPIC_INTERVAL : FIRST_TOPIC_INTERVAL);
        var _ = problems.tryStep(() -> runRound(connection));
      }
    }
    if (once) {
      throw new MirrorException("the topics were promoted before the mirror had caught up");
    }
    completion.complete(true);
  }

  private boolean runRound(SourceConnection connection) throws IOException, InterruptedException {
    TopicMirror.Round round = topics.mirrorTopics(connection);
    var _ = problems.tryStep(this::assignPartitions);
    if (round.complete() && !round.fenced()) {
      topicsCompletionTime.setTime(round.startNanos());
      firstCompleteRound.complete(round);
      if (!once && listCopiedPartitions().isEmpty()) {
        throwFailures(collectFailures());
      }
    }
    return true;
  }

  private boolean assignPartitions() throws IOException {
    copiers.assignPartitions(this::listCopiedPartitions);
    return true;
  }

  private List<MirroredPartition> listCopiedPartitions() {
    return topics.getLatestRound().partitions().stream()
        .filter(partition -> problems.findFailure(partition) == null)
        .toList();
  }

  private Map<String, String> collectFailures() {
    TopicMirror.Round round = topics.getLatestRound();
    Map<String, String> failuresByName = new TreeMap<>(round.failuresByName());
    for (MirroredPartition partition : round.partitions()) {
      String failure = problems.findFailure(partition);
      if (failure != null) {
        failuresByName.put(partition.getSourcePartition().topic(), failure);
      }
    }
    return failuresByName;
  }

  private static void throwFailures(Map<String, String> failuresByName) {
    if (failuresByName.size() > 1) {
      throw new MirrorException(
          "%d topics cannot be mirrored:%n%s"
              .formatted(
                  failuresByName.size(),
                  String.join("." + System.lineSeparator(), failuresByName.values())));
    }
    if (!failuresByName.isEmpty()) {
      throw new MirrorException(failuresByName.values().iterator().next());
    }
  }

  /** A wrong address or protocol fails at once, instead of being retried for ever. */
  private void waitForSource(SourceConnection connection) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    while (!problems.tryStep(() -> source.readView(connection, topicNames) != null)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new MirrorException(
            "%s. Check --source, and whether --source-config has the source's security.protocol"
                .formatted(problems.findRecentProblem()));
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Finds a new leader sooner than the next round does. */
  private void followRoutes() throws InterruptedException {
    try (SourceConnection connection = source.openConnection()) {
      while (true) {
        copiers.waitForRefresh(!problems.tryStep(this::assignPartitions));
        var _ =
            problems.tryStep(
                () -> {
                  SourceView view = source.readViewOfOneNode(connection, topicNames);
                  listCopiedPartitions().forEach(partition -> partition.updateLeader(view));
                  return true;
                });
      }
    }
  }

  private void followOffsets() throws InterruptedException {
    try (SourceConnection connection = source.openConnection()) {
      while (true) {
        var _ = problems.tryStep(() -> offsets.mirrorOffsets(connection, listCopiedPartitions()));
        Thread.sleep(OFFSET_INTERVAL);
      }
    }
  }

  private void finishWhenCaughtUp() throws InterruptedException {
    throwFailures(catchUp.waitUntilCaughtUp(firstCompleteRound.join()));
    completion.complete(true);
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
    List<MirroredPartition> partitions = listCopiedPartitions();
    Map<String, String> failuresByName = collectFailures();
    partitions.forEach(partition -> partition.addMissingStart(failuresByName));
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
        failuresByName.isEmpty() ? lagMillis : null,
        failuresByName.isEmpty() ? offsets.findLagMillis() : null,
        slowest == null ? null : slowest.getName(),
        failuresByName.values().stream().findFirst().orElseGet(problems::findRecentProblem),
        failuresByName);
  }
}
