package io.flotilla.node.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.node.context.NodeContext;
import io.flotilla.raft.Entry;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.Lifecycle;
import io.flotilla.raft.RaftState;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes manifests, and frees the WAL files and segments that no manifest needs.
 *
 * <p>The order of a checkpoint is: capture the state, sync its segments, wait until the WAL is
 * durable up to the capture, write the manifest, and only then release anything.
 */
final class Checkpointer {
  /** After lost writes, old segments stay this long, for the replacement replicas to reuse. */
  private static final long LOST_SEGMENT_RETENTION_NANOS = HOURS.toNanos(1);

  /** The WAL may grow to this many checkpoint intervals before appends wait. */
  private static final int MAX_WAL_INTERVALS = 4;

  private static final int FULL_DISK_SPEEDUP = 30;

  /** A manifest that is durable or on its way, and what it keeps alive. */
  private record Capture(long number, long walSequence, List<SegmentId> segmentIds) {}

  private static final class TrackedReplica {
    /** The durable manifest and its pending successors, oldest first. */
    final ArrayDeque<Capture> captures = new ArrayDeque<>();

    /** The end of the recovered log. Until it is applied, it may refer to any stored segment. */
    final EntryId recoveredEntry;

    long lastWrittenNumber;
    boolean deleted;

    TrackedReplica(EntryId recoveredEntry) {
      this.recoveredEntry = recoveredEntry;
    }
  }

  private final NodeContext context;
  private final SharedLog log;
  private final ManifestFiles files;
  private final IoExecutor executor;
  private final Map<Replica, TrackedReplica> trackedReplicas = new LinkedHashMap<>();
  private final Set<SegmentId> lostSegmentIds = new HashSet<>();
  private long lostSegmentDeadlineNanos;
  private long captureCount;
  private long roundStartNanos;
  private long roundStartBytes;
  private long releasedBytes;
  private long roundThresholdBytes;
  private int pendingCheckpointCount;
  private boolean roundEscalated;
  private boolean sweepNeeded;

  Checkpointer(NodeContext context, SharedLog log, ManifestFiles files, boolean lostWrites) {
    this.context = context;
    this.log = log;
    this.files = files;
    executor = context.getRuntime().createIoExecutor("manifest");
    roundStartNanos = context.getNanoTime();
    if (lostWrites) {
      retainLostSegments(context.getStore().listSegments());
    }
    // The recovered WAL counts toward the first checkpoint, or restarts could postpone it forever.
    roundStartBytes = -log.getWal().getRetainedBytes();
    roundThresholdBytes = drawThresholdBytes();
  }

  void trackReplica(Replica replica, Manifest manifest) {
    List<Entry> entries = manifest.raftState().entries();
    TrackedReplica tracked =
        new TrackedReplica(
            entries.isEmpty()
                ? EntryId.NONE
                : new EntryId(entries.getLast().term(), entries.getLast().index()));
    tracked.captures.add(new Capture(0, manifest.walSequence(), listSegmentIds(replica)));
    trackedReplicas.put(replica, tracked);
  }

  boolean isOverdue() {
    return log.getAppendedBytes() - releasedBytes
        > MAX_WAL_INTERVALS * context.getTuning().checkpointWalBytes();
  }

  /** Runs {@code callback} when the manifest is durable, unless the replica is deleted by then. */
  void checkpointUrgently(Replica replica, Runnable callback) {
    TrackedReplica tracked = requireNonNull(trackedReplicas.get(replica));
    startCheckpoint(
        replica,
        context.getStore()::syncUrgently,
        () -> {
          if (!tracked.deleted) {
            callback.run();
          }
        });
  }

  /** Writes {@code tombstones}, and then deletes the manifest of {@code replica}. */
  void publishDeletion(
      Map<Integer, Long> tombstones, @Nullable Replica replica, Runnable callback) {
    if (replica != null) {
      requireNonNull(trackedReplicas.get(replica)).deleted = true;
      if (replica.getStatus().lifecycle() == Lifecycle.REGRESSED) {
        retainLostSegments(listSegmentIds(replica));
      }
    }
    long clusterId = context.getClusterId();
    executor.submit(
        () -> {
          files.writeTombstones(clusterId, tombstones);
          if (replica != null) {
            files.deleteManifest(replica.getGroupId());
          }
          return true;
        },
        _ -> {
          sweepNeeded |= replica != null && trackedReplicas.remove(replica) != null;
          callback.run();
        });
  }

  /**
   * Starts a round of checkpoints when one is due, and deletes unreferenced segments.
   *
   * @param catchingUp whether a replica is copying segments that its state does not name yet
   */
  void runMaintenance(boolean catchingUp) {
    long newBytes = log.getAppendedBytes() - roundStartBytes;
    long elapsedNanos = context.getNanoTime() - roundStartNanos;
    if (pendingCheckpointCount == 0) {
      // On a full disk, deletions must take effect soon.
      long intervalNanos =
          context.getTuning().checkpointIntervalNanos()
              / (context.isDiskFull() ? FULL_DISK_SPEEDUP : 1);
      // A manifest contains the unapplied entries, so one taken now would copy the recovered WAL.
      boolean replaying =
          log.getAppendedBytes() < roundThresholdBytes && !hasAppliedRecoveredLogs();
      if ((newBytes >= roundThresholdBytes && !replaying)
          || (newBytes > 0 && elapsedNanos >= intervalNanos)) {
        startRound();
      }
    } else if (newBytes >= context.getTuning().checkpointWalBytes() && !roundEscalated) {
      // The paced syncs do not keep up with the WAL.
      roundEscalated = true;
      context.getStore().syncUrgently(context.getStore().listSegments(), () -> {});
    }
    if (!lostSegmentIds.isEmpty() && context.getNanoTime() - lostSegmentDeadlineNanos >= 0) {
      lostSegmentIds.clear();
      sweepNeeded = true;
    }
    if (sweepNeeded && !catchingUp && canSweep()) {
      sweepNeeded = false;
      sweepSegments();
    }
  }

  /**
   * Random, so that the members of a group, whose WALs grow alike, do not sync at the same time.
   */
  private long drawThresholdBytes() {
    return (long)
        (context.getTuning().checkpointWalBytes()
            * context.getRuntime().getRandom().nextDouble(0.6, 1));
  }

  private void startRound() {
    roundStartNanos = context.getNanoTime();
    roundStartBytes = log.getAppendedBytes();
    roundThresholdBytes = drawThresholdBytes();
    roundEscalated = false;
    pendingCheckpointCount = 1;
    trackedReplicas.forEach(
        (replica, tracked) -> {
          if (!tracked.deleted) {
            pendingCheckpointCount++;
            startCheckpoint(replica, context.getStore()::sync, this::finishRoundStep);
          }
        });
    context.getScheduler().execute(this::finishRoundStep);
  }

  private void finishRoundStep() {
    if (--pendingCheckpointCount == 0) {
      long sequence = log.getWal().getDurableSequence() + 1;
      for (TrackedReplica tracked : trackedReplicas.values()) {
        sequence = Math.min(sequence, tracked.captures.getFirst().walSequence);
      }
      log.getWal().release(sequence);
      releasedBytes = roundStartBytes;
      sweepNeeded = true;
    }
  }

  private void startCheckpoint(
      Replica replica, BiConsumer<List<SegmentId>, Runnable> sync, Runnable callback) {
    TrackedReplica tracked = requireNonNull(trackedReplicas.get(replica));
    Capture capture =
        new Capture(++captureCount, log.getWal().getNextSequence(), listSegmentIds(replica));
    tracked.captures.add(capture);
    RaftState raftState = replica.getRaft().captureState();
    Supplier<byte[]> snapshot = replica.getGroup().captureSnapshot();
    Map<SegmentId, Long> openSegmentBytes = new LinkedHashMap<>();
    for (SegmentExtent segment : replica.getGroup().listStoredSegments()) {
      if (segment instanceof ActiveSegment.State) {
        openSegmentBytes.put(segment.id(), segment.sizeBytes());
      }
    }
    Supplier<Manifest> manifest =
        () ->
            new Manifest(
                replica.getGroupId(),
                replica.getMember(),
                raftState,
                capture.walSequence,
                openSegmentBytes,
                snapshot.get());
    sync.accept(
        capture.segmentIds,
        () -> log.awaitDurable(() -> writeManifest(tracked, capture, manifest, callback)));
  }

  private void writeManifest(
      TrackedReplica tracked, Capture capture, Supplier<Manifest> manifest, Runnable callback) {
    // A later capture can overtake this one, and must not be overwritten by it.
    boolean obsolete = tracked.deleted || capture.number < tracked.lastWrittenNumber;
    tracked.lastWrittenNumber = Math.max(tracked.lastWrittenNumber, capture.number);
    long clusterId = context.getClusterId();
    executor.submit(
        () -> {
          if (!obsolete) {
            files.writeManifest(clusterId, manifest.get());
          }
          return true;
        },
        _ -> {
          if (!obsolete) {
            tracked.captures.removeIf(older -> older.number < capture.number);
          }
          callback.run();
        });
  }

  private void retainLostSegments(List<SegmentId> segmentIds) {
    lostSegmentIds.addAll(segmentIds);
    lostSegmentDeadlineNanos = context.getNanoTime() + LOST_SEGMENT_RETENTION_NANOS;
  }

  private boolean hasAppliedRecoveredLogs() {
    return trackedReplicas.entrySet().stream()
        .allMatch(
            entry ->
                entry.getKey().getAppliedEntry().compareTo(entry.getValue().recoveredEntry) >= 0);
  }

  private boolean canSweep() {
    // A learner without a snapshot keeps what it has copied. On a full disk it cannot continue
    // until a sweep frees space, so it must not prevent that sweep.
    boolean keepsCopies =
        !context.isDiskFull()
            && trackedReplicas.keySet().stream()
                .anyMatch(replica -> replica.getAppliedIndex() == 0);
    return !keepsCopies && hasAppliedRecoveredLogs();
  }

  private void sweepSegments() {
    Set<SegmentId> referencedIds = new HashSet<>(lostSegmentIds);
    trackedReplicas.forEach(
        (replica, tracked) -> {
          referencedIds.addAll(listSegmentIds(replica));
          tracked.captures.forEach(capture -> referencedIds.addAll(capture.segmentIds));
        });
    SegmentStore store = context.getStore();
    store.delete(store.listSegments().stream().filter(id -> !referencedIds.contains(id)).toList());
  }

  private static List<SegmentId> listSegmentIds(Replica replica) {
    HostedGroup group = replica.getGroup();
    return Stream.concat(group.listStoredSegments().stream(), group.listIncomingSegments().stream())
        .map(SegmentExtent::id)
        .toList();
  }
}
