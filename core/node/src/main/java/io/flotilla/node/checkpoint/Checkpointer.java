package io.flotilla.node.checkpoint;

import static java.util.Objects.requireNonNull;

import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.SlicedWork;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.node.persistence.ManifestFiles;
import io.flotilla.node.persistence.Registry;
import io.flotilla.node.persistence.SharedLog;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.StateCapture;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.RaftState;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.storage.wal.WalPurger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes manifests, and frees the WAL files and segments that no manifest needs.
 *
 * <p>The order of a checkpoint is: capture the state, sync its segments, wait until the WAL is
 * durable up to the capture, write the manifest, and only then release anything.
 */
public final class Checkpointer {
  private static final class TrackedReplica {
    final SegmentReferences references;
    long lastWrittenNumber;
    long lastCapturedIndex;
    boolean deleted;

    TrackedReplica(SegmentReferences references) {
      this.references = references;
    }
  }

  private final Scheduler scheduler;
  private final ClusterInfo clusterInfo;
  private final SegmentStore store;
  private final DiskSpaceMonitor diskMonitor;
  private final SharedLog log;
  private final ManifestFiles files;
  private final IoExecutor executor;
  private final Map<Replica, TrackedReplica> trackedReplicas = new LinkedHashMap<>();
  private final Map<Integer, Set<SegmentId>> pinnedIdsByGroup = new LinkedHashMap<>();
  private final CheckpointSchedule schedule;
  private final WalPurger purger;
  private final SlicedWork sweep;
  private final List<Runnable> nextRoundCallbacks = new ArrayList<>();
  private List<Runnable> roundCallbacks = List.of();
  private Registry registry;
  private int pendingCheckpointCount;
  private boolean roundEscalated;
  private boolean sweepNeeded;

  public Checkpointer(
      NodeRuntime runtime,
      Scheduler scheduler,
      RandomGenerator random,
      NodeTuning tuning,
      ClusterInfo clusterInfo,
      SegmentStore store,
      DiskSpaceMonitor diskMonitor,
      SharedLog log,
      ManifestFiles files,
      Registry registry) {
    this.scheduler = scheduler;
    this.clusterInfo = clusterInfo;
    this.store = store;
    this.diskMonitor = diskMonitor;
    this.log = log;
    this.files = files;
    this.registry = registry;
    executor = runtime.createIoExecutor("manifest");
    sweep = new SlicedWork(scheduler);
    schedule =
        new CheckpointSchedule(
            scheduler, random, tuning, diskMonitor, log.getWal().getRetainedBytes());
    purger = log.getWal().createPurger(tuning.checkpointIntervalNanos(), log::writePadding);
    // The previous process can have ended between a deletion and its purge.
    if (log.getWal().getDurableSequence() > 0) {
      purger.requestPurge(log.getWal().getNextSequence());
    }
  }

  public void trackReplica(Replica replica, Manifest manifest) {
    trackedReplicas.put(
        replica, new TrackedReplica(new SegmentReferences(replica, manifest, store)));
  }

  /** Called once, when all recovered replicas are tracked. */
  public void countRecoveredLogs() {
    schedule.setRecoveredLogBytes(countReplayBytes());
  }

  /** Lets the recovered learners keep the segments that no other recovered replica refers to. */
  public void keepEarlierCopies() {
    List<SegmentId> unreferencedIds = listUnreferencedSegments();
    trackedReplicas.forEach(
        (replica, tracked) -> {
          if (replica.getAppliedIndex() == 0 && replica.getGroupId() != Topology.CATALOG_GROUP_ID) {
            tracked.references.keepEarlierCopies(unreferencedIds);
          }
        });
  }

  public SegmentReferences getReferences(Replica replica) {
    return requireNonNull(trackedReplicas.get(replica)).references;
  }

  /** Returns the registry with the changes that are not durable yet. */
  public Registry getRegistry() {
    return registry;
  }

  /** Keeps {@code ids} until the replica of {@code groupId} is substituted or deleted. */
  public void pinSegments(int groupId, List<SegmentId> ids) {
    pinnedIdsByGroup.computeIfAbsent(groupId, _ -> new HashSet<>()).addAll(ids);
  }

  void requestSweep() {
    sweepNeeded = true;
  }

  public boolean isOverdue() {
    return schedule.isOverdue(log.getAppendedBytes());
  }

  /** Returns whether no round can start before {@code replica} applies more of its log. */
  public boolean isWaitingForReplay(Replica replica) {
    return !getReferences(replica).hasAppliedRecoveredLog() && isWaitingForReplay();
  }

  /** Runs {@code callback} when the manifest is durable, unless the replica is deleted by then. */
  public void checkpointUrgently(Replica replica, Runnable callback) {
    TrackedReplica tracked = requireNonNull(trackedReplicas.get(replica));
    startCheckpoint(
        replica,
        store::syncUrgently,
        () -> {
          if (!tracked.deleted) {
            callback.run();
          }
        });
  }

  /**
   * Runs {@code callback} when all replicas have durable manifests from after this call. No restart
   * then needs an earlier record of the WAL.
   */
  public void requestRound(Runnable callback) {
    nextRoundCallbacks.add(callback);
  }

  /** Records that {@code replica} has a durable manifest, so that the loss of that file shows. */
  public void publishCreation(Replica replica, Runnable callback) {
    TrackedReplica tracked = requireNonNull(trackedReplicas.get(replica));
    registry = registry.addCreation(replica.getGroupId(), replica.getMember().replicaId());
    writeRegistry(
        null,
        () -> {
          if (!tracked.deleted) {
            callback.run();
          }
        });
  }

  /**
   * Records the deletion of the replicas of {@code groupId} up to {@code replicaId}, and then
   * deletes the manifest of {@code replica}.
   */
  public void publishDeletion(
      int groupId,
      long replicaId,
      @Nullable Replica replica,
      Collection<SegmentId> retainedIds,
      Runnable callback) {
    if (replica != null) {
      stopCheckpoints(replica);
    }
    pinnedIdsByGroup.remove(groupId);
    registry = registry.addDeletion(groupId, replicaId).addRetainedSegments(groupId, retainedIds);
    writeRegistry(
        replica,
        () -> {
          sweepNeeded |= replica != null && trackedReplicas.remove(replica) != null;
          callback.run();
        });
  }

  /** Writes no further manifest of {@code replica}, and keeps its segments and WAL records. */
  public void stopCheckpoints(Replica replica) {
    requireNonNull(trackedReplicas.get(replica)).deleted = true;
  }

  /** Writes no manifest of either replica until {@link #publishSubstitution}. */
  public void beginSubstitution(@Nullable Replica old, Replica replica) {
    Stream.concat(Stream.ofNullable(old), Stream.of(replica)).forEach(this::stopCheckpoints);
    pinnedIdsByGroup.remove(replica.getGroupId());
    // The registry must not demand the old manifest once the new one has replaced it.
    registry = registry.removeCreation(replica.getGroupId());
    writeRegistry(null, () -> {});
  }

  /** Replaces the manifest of {@code old}, whose segments and WAL stay until then. */
  public void publishSubstitution(@Nullable Replica old, Replica replica, Runnable callback) {
    if (registry.isDeleted(replica.getGroupId(), replica.getMember().replicaId())) {
      trackedReplicas.remove(old);
      return;
    }
    requireNonNull(trackedReplicas.get(replica)).deleted = false;
    checkpointUrgently(
        replica,
        () -> {
          trackedReplicas.remove(old);
          registry =
              registry.addDeletion(replica.getGroupId(), replica.getMember().replicaId() - 1);
          publishCreation(replica, callback);
        });
  }

  public void releaseRetainedSegments(List<Integer> groupIds) {
    registry = registry.removeRetainedSegments(groupIds);
    writeRegistry(null, this::requestSweep);
  }

  /** The deletion does not wait for the registry's write, which can need the space. */
  public void releaseExpiredSegments(Set<SegmentId> expiredIds) {
    registry = registry.removeExpiredSegments(expiredIds);
    writeRegistry(null, () -> {});
    requestSweep();
  }

  /** Starts a round of checkpoints when one is due, and deletes unreferenced segments. */
  public void runMaintenance() {
    long position = log.getAppendedBytes();
    schedule.setBufferedSegmentCount(store.getBufferedSegmentCount());
    if (pendingCheckpointCount == 0) {
      long newBytes = schedule.getBytesSinceRoundStart(position);
      // A manifest contains the unapplied entries, so one taken now would copy the recovered WAL.
      boolean replaying = position < schedule.getThresholdBytes() && !hasAppliedRecoveredLogs();
      boolean due =
          isOverdue()
              || !nextRoundCallbacks.isEmpty()
              || (newBytes >= schedule.getThresholdBytes() && !replaying)
              || (schedule.hasIntervalElapsed() && (newBytes > 0 || hasUncapturedEntries()));
      if (due && !isWaitingForReplay()) {
        startRound();
      }
    } else if (schedule.isRoundLate(position) && !roundEscalated) {
      roundEscalated = true;
      store.syncUrgently(store.listSegments(), () -> {});
    }
    if (sweepNeeded && sweep.isFinished()) {
      sweepNeeded = false;
      startSweep();
    }
  }

  /** A segment can gain a reference between two slices, so the last one checks again. */
  private void startSweep() {
    List<SegmentId> candidateIds = new ArrayList<>();
    sweep.addLoop(
        store.listSegments(),
        id -> {
          if (!isReferenced(id)) {
            candidateIds.add(id);
          }
        });
    sweep.addStep(() -> deleteSegments(selectUnreferencedSegments(candidateIds, registry)));
    sweep.runInSlices();
  }

  private void deleteSegments(List<SegmentId> ids) {
    if (diskMonitor.isReserveExhausted()) {
      store.deleteUrgently(ids);
    } else {
      store.delete(ids);
    }
    if (!ids.isEmpty()) {
      purger.requestPurge(log.getWal().getNextSequence());
    }
  }

  private void startRound() {
    roundCallbacks = List.copyOf(nextRoundCallbacks);
    nextRoundCallbacks.clear();
    long pacedNanos = schedule.startRound(log.getAppendedBytes());
    long durationNanos = roundCallbacks.isEmpty() ? pacedNanos : 0;
    BiConsumer<List<SegmentId>, Runnable> sync =
        (ids, callback) -> store.syncGradually(ids, durationNanos, callback);
    roundEscalated = false;
    pendingCheckpointCount = 1;
    trackedReplicas.forEach(
        (replica, tracked) -> {
          if (!tracked.deleted) {
            pendingCheckpointCount++;
            startCheckpoint(replica, sync, this::finishRoundStep);
          }
        });
    scheduler.execute(this::finishRoundStep);
  }

  private void finishRoundStep() {
    if (--pendingCheckpointCount == 0) {
      long sequence = log.getWal().getDurableSequence() + 1;
      for (TrackedReplica tracked : trackedReplicas.values()) {
        sequence = Math.min(sequence, tracked.references.getFirstWalSequence());
      }
      log.getWal().release(sequence);
      schedule.finishRound();
      sweepNeeded = true;
      roundCallbacks.forEach(Runnable::run);
    }
  }

  private void startCheckpoint(
      Replica replica, BiConsumer<List<SegmentId>, Runnable> sync, Runnable callback) {
    TrackedReplica tracked = requireNonNull(trackedReplicas.get(replica));
    StateCapture state = replica.getGroup().beginCapture(/* withSnapshot= */ true);
    ManifestCapture capture = tracked.references.addCapture(log.getWal().getNextSequence(), state);
    tracked.lastCapturedIndex = replica.getAppliedIndex();
    RaftState raftState = replica.getRaft().captureState();

    long commitIndex = replica.getCommits().getRecordedIndex();
    List<EntryId> termEnds = replica.getCommits().listTermEnds();
    List<Integer> supersededPartitionIds = replica.getSupersededPartitionIds();
    Function<Map<SegmentId, Long>, Manifest> manifest =
        openSegmentBytes ->
            new Manifest(
                replica.getGroupId(),
                replica.getMember(),
                raftState,
                capture.walSequence,
                openSegmentBytes,
                state.encodeSnapshot(),
                commitIndex,
                termEnds,
                supersededPartitionIds);
    collectSegments(
        state,
        (segments, ids) -> {
          capture.supplySegments(segments);
          Runnable write =
              () ->
                  writeManifest(
                      tracked,
                      capture,
                      () -> manifest.apply(segments.openSegmentBytes()),
                      callback);
          // After a restart from this manifest, no replay marks the dropped segments again.
          sync.accept(ids, () -> store.awaitDurablePreservation(() -> log.awaitDurable(write)));
        });
  }

  private void collectSegments(
      StateCapture state, BiConsumer<ManifestCapture.Segments, List<SegmentId>> callback) {
    state.completeInSlices(
        scheduler,
        () ->
            executor.submit(
                () -> {
                  var segments = ManifestCapture.Segments.collectSegments(state);
                  return Map.entry(segments, List.copyOf(segments.ids()));
                },
                result -> callback.accept(result.getKey(), result.getValue())));
  }

  private void writeManifest(
      TrackedReplica tracked,
      ManifestCapture capture,
      Supplier<Manifest> manifest,
      Runnable callback) {
    // A later capture can overtake this one, and must not be overwritten by it.
    boolean obsolete = tracked.deleted || capture.number < tracked.lastWrittenNumber;
    tracked.lastWrittenNumber = Math.max(tracked.lastWrittenNumber, capture.number);
    long clusterId = clusterInfo.getClusterId();
    executor.submit(
        () -> {
          if (!obsolete) {
            files.writeManifest(clusterId, manifest.get());
          }
          return true;
        },
        _ -> {
          if (!obsolete) {
            tracked.references.confirmCapture(capture);
          }
          callback.run();
        });
  }

  private void writeRegistry(@Nullable Replica deletedReplica, Runnable callback) {
    long clusterId = clusterInfo.getClusterId();
    Registry written = registry;
    executor.submit(
        () -> {
          files.writeRegistry(clusterId, written);
          if (deletedReplica != null) {
            files.deleteManifest(deletedReplica.getGroupId());
          }
          return true;
        },
        _ -> callback.run());
  }

  /** An entry can be applied after the round that covers its WAL record, and can drop segments. */
  private boolean hasUncapturedEntries() {
    return trackedReplicas.entrySet().stream()
        .anyMatch(entry -> entry.getKey().getAppliedIndex() > entry.getValue().lastCapturedIndex);
  }

  /** Encoding a manifest takes several times its size in the heap. */
  private boolean isWaitingForReplay() {
    return countReplayBytes() > schedule.getMaxCapturedLogBytes();
  }

  /** Returns the unapplied bytes of the replicas that are still applying their recovered logs. */
  private long countReplayBytes() {
    return trackedReplicas.entrySet().stream()
        .filter(
            entry ->
                !entry.getValue().deleted && !entry.getValue().references.hasAppliedRecoveredLog())
        .mapToLong(entry -> entry.getKey().getRaft().getUnappliedBytes())
        .sum();
  }

  private boolean hasAppliedRecoveredLogs() {
    return trackedReplicas.values().stream()
        .allMatch(tracked -> tracked.references.hasAppliedRecoveredLog());
  }

  /** Returns the segments that only their retention for {@code groupId} keeps. */
  public List<SegmentId> listReleasedSegments(int groupId) {
    Set<SegmentId> retainedIds =
        new HashSet<>(registry.retainedSegments().getOrDefault(groupId, List.of()));
    return selectUnreferencedSegments(
            store.listSegments(), registry.removeRetainedSegments(List.of(groupId)))
        .stream()
        .filter(retainedIds::contains)
        .toList();
  }

  List<SegmentId> listUnreferencedSegments() {
    return selectUnreferencedSegments(store.listSegments(), registry);
  }

  private List<SegmentId> selectUnreferencedSegments(List<SegmentId> ids, Registry retention) {
    Set<SegmentId> retainedIds = new HashSet<>(retention.listRetainedSegments());
    return ids.stream().filter(id -> !retainedIds.contains(id) && !isReferenced(id)).toList();
  }

  /** Ignores the segments that the registry retains. */
  private boolean isReferenced(SegmentId id) {
    for (TrackedReplica tracked : trackedReplicas.values()) {
      if (tracked.references.refersToSegment(id)) {
        return true;
      }
    }
    return pinnedIdsByGroup.values().stream().anyMatch(ids -> ids.contains(id));
  }
}
