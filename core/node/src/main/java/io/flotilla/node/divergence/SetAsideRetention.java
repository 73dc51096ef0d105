package io.flotilla.node.divergence;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.time.AgeClock;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Applies the deletions and the age limits of topics to {@link SetAsideFiles}. Such a file can be
 * the last copy of its records, so it stays unless this node has seen its topic: a recovered
 * catalog can lack a topic that nobody has deleted. Ages count from the first such observation.
 */
public final class SetAsideRetention {
  private final Scheduler scheduler;
  private final IoExecutor executor;
  private final SetAsideFiles files;
  private final Cluster cluster;
  private final TopicService catalog;
  private final AgeClock clock;
  private final long intervalNanos;
  private final BooleanSupplier retainsDiscardedReplica;
  private Map<SetAsideFiles.Content, SetAsideFiles.Observation> observations;
  private long observationStartMillis;

  /** Blocks. While {@code retainsDiscardedReplica} holds, a recovery can need a replaced WAL. */
  public SetAsideRetention(
      NodeRuntime runtime,
      Cluster cluster,
      TopicService catalog,
      AgeClock clock,
      long intervalNanos,
      BooleanSupplier retainsDiscardedReplica)
      throws IOException {
    scheduler = runtime.getScheduler();
    executor = runtime.createIoExecutor("set-aside-retention");
    files = new SetAsideFiles(runtime.getDataDisk());
    this.cluster = cluster;
    this.catalog = catalog;
    this.clock = clock;
    this.intervalNanos = intervalNanos;
    this.retainsDiscardedReplica = retainsDiscardedReplica;
    observations = files.readObservations();
    observationStartMillis = clock.getStartMillis();
  }

  /** Starts the periodic checks. */
  public void scheduleCheck() {
    scheduler.schedule(intervalNanos, this::checkFiles);
  }

  private void checkFiles() {
    boolean needsReplacedLogs = retainsDiscardedReplica.getAsBoolean();
    executor.submit(
        () -> {
          if (!needsReplacedLogs) {
            files.deleteUnneededLogs();
          }
          return files.listContents();
        },
        this::confirmTopology);
  }

  private void confirmTopology(List<SetAsideFiles.Content> contents) {
    if (contents.isEmpty() && observations.isEmpty()) {
      scheduleCheck();
      return;
    }
    catalog.refreshTopics(
        current -> {
          if (current) {
            expireContents(contents, cluster.getTopology());
          } else {
            scheduleCheck();
          }
        });
  }

  private void expireContents(List<SetAsideFiles.Content> contents, Topology topology) {
    Map<Integer, Topic> topicsByPartition = new HashMap<>();
    for (Topic topic : topology.topics()) {
      for (int partitionId : topic.partitionIds()) {
        topicsByPartition.put(partitionId, topic);
      }
    }
    long elapsedMillis = clock.getElapsedMillis(observationStartMillis);
    observationStartMillis = clock.getStartMillis();
    Map<SetAsideFiles.Content, SetAsideFiles.Observation> updated = new LinkedHashMap<>();
    Set<String> expiredPaths =
        new LinkedHashSet<>(contents.stream().map(SetAsideFiles.Content::path).toList());
    for (SetAsideFiles.Content content : contents) {
      SetAsideFiles.Observation last = observations.get(content);
      Topic topic = topicsByPartition.get(content.partitionId());
      boolean expired;
      if (topic != null && (last == null || last.topicId().equals(topic.topicId()))) {
        last =
            new SetAsideFiles.Observation(
                topic.topicId(),
                topology.version(),
                last == null ? 0 : last.ageMillis() + elapsedMillis);
        long maxAgeMillis = topic.getEffectiveRetention().maxAgeMillis();
        expired = maxAgeMillis != Retention.UNLIMITED && last.ageMillis() > maxAgeMillis;
      } else {
        expired =
            topic == null && last != null && continuesCatalog(topology, last.topologyVersion());
      }
      if (last != null) {
        updated.put(content, last);
      }
      if (!expired) {
        expiredPaths.remove(content.path());
      }
    }
    // A later file can get the same path.
    updated.keySet().removeIf(content -> expiredPaths.contains(content.path()));
    observations = updated;
    executor.submit(
        () -> {
          files.deleteFiles(expiredPaths);
          files.writeObservations(updated);
          return true;
        },
        _ -> scheduleCheck());
  }

  /** Returns whether {@code topology} follows {@code version} without a recovery of the catalog. */
  private static boolean continuesCatalog(Topology topology, long version) {
    return topology.version() > version
        && Recovery.getGeneration(topology.version()) == Recovery.getGeneration(version);
  }
}
