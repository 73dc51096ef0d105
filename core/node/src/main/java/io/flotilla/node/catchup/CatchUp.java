package io.flotilla.node.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.common.runtime.SlicedWork;
import io.flotilla.node.checkpoint.Checkpointer;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.context.ProducerBudget;
import io.flotilla.node.integrity.ReuseVerifier;
import io.flotilla.node.replica.HostedGroup;
import io.flotilla.node.replica.QuorumWaitMonitor;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.replica.ReplicaTable;
import io.flotilla.partition.StateCapture;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.EntryId;
import io.flotilla.schema.Since;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.transfer.Download;
import io.flotilla.transfer.Priority;
import io.flotilla.transfer.SegmentTransfer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a learner, or a voter that is behind the leader's log, to a recent state. It copies the
 * leader's segments in rounds until little remains, and only then takes a snapshot, so that the log
 * after the snapshot is still there when it is installed. A failed attempt keeps what it copied.
 */
public final class CatchUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatchUp.class);
  private static final Endpoint<CaptureRequest, CaptureOffer> CAPTURE =
      Endpoint.create(
          "capture-snapshot", Lane.REPLICATION, CaptureRequest.class, CaptureOffer.class);
  private static final Codec<Capture> CAPTURE_CODEC = Codec.create(Capture.class);
  private static final long CAPTURE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** Raises that timeout for the encoding of the producer state. */
  private static final long CAPTURE_NANOS_PER_PRODUCER_ROW = 1000;

  private static final long MEMORY_RETRY_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(10);

  /**
   * The progress timeout if the group has probably deleted the remaining segments. Appends during
   * the timeout lengthen the next round, which makes another deletion in that round more likely.
   */
  private static final long UNAVAILABLE_SEGMENT_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** A shorter round has not left the pacer's start-up. */
  private static final long MIN_RATE_INTERVAL_NANOS = SECONDS.toNanos(3);

  private record CaptureRequest(int groupId, boolean withSnapshot) {}

  private record CaptureOffer(
      long blobId, int sizeBytes, long liveBytesPerSecond, @Since(3) long producerRowCount) {}

  private record Capture(
      EntryId lastEntry,
      Configuration configuration,
      List<SegmentExtent> segments,
      byte @Nullable [] snapshot,
      @Since(2) List<EntryId> termEnds) {}

  private record DecodedCapture(Capture capture, List<SegmentExtent> segments, Set<SegmentId> ids) {
    static DecodedCapture decodeBlob(byte[] blob) {
      Capture capture = CAPTURE_CODEC.decode(blob);
      Set<SegmentId> ids = new LinkedHashSet<>();
      capture.segments.forEach(segment -> ids.add(segment.id()));
      return new DecodedCapture(capture, List.copyOf(capture.segments), ids);
    }
  }

  /**
   * What the catch-ups of a node share.
   *
   * @param snapshotExecutor encodes and decodes captures
   * @param statePublisher freezes a replica until a manifest with its present state is durable, and
   *     then runs the callback
   */
  public record Services(
      Checkpointer checkpointer,
      ReuseVerifier verifier,
      OrphanSegmentCleaner orphanCleaner,
      IoExecutor snapshotExecutor,
      BiConsumer<Replica, Runnable> statePublisher) {}

  private final Scheduler scheduler;
  private final NodeTuning tuning;
  private final Messenger messenger;
  private final SegmentStore store;
  private final SegmentTransfer transfer;
  private final DiskSpaceMonitor diskMonitor;
  private final ProducerBudget producerBudget;
  private final Services services;
  private final Replica replica;
  private final Runnable endCallback;
  private final QuorumWaitMonitor quorumWait;
  private final LiveRateMonitor liveRate;
  private final SlicedWork roundPreparation;
  private @Nullable Download download;
  private @Nullable Download segmentDownload;
  private List<SegmentExtent> segments = List.of();
  private long previousMissingBytes = Long.MAX_VALUE;
  private long producerRowCount;
  private boolean finalRound;
  private long lastRemainingBytes;
  private long lastProgressNanos;
  private long roundStartNanos;
  private boolean waitingForMemory;
  private boolean ended;

  public CatchUp(
      Scheduler scheduler,
      NodeTuning tuning,
      Messenger messenger,
      SegmentStore store,
      SegmentTransfer transfer,
      DiskSpaceMonitor diskMonitor,
      ProducerBudget producerBudget,
      Services services,
      Replica replica,
      Runnable endCallback) {
    this.scheduler = scheduler;
    this.tuning = tuning;
    this.messenger = messenger;
    this.store = store;
    this.transfer = transfer;
    this.diskMonitor = diskMonitor;
    this.producerBudget = producerBudget;
    this.services = services;
    this.replica = replica;
    this.endCallback = endCallback;
    quorumWait = new QuorumWaitMonitor(scheduler, messenger, transfer, replica);
    liveRate = new LiveRateMonitor(scheduler, messenger, replica);
    roundPreparation = new SlicedWork(scheduler);
  }

  public static void serveCaptures(
      Scheduler scheduler,
      NodeTuning tuning,
      Messenger messenger,
      SegmentTransfer transfer,
      ProducerBudget producerBudget,
      ReplicaTable replicas,
      IoExecutor snapshotExecutor,
      LogTailBudget logTailBudget) {
    QuorumWaitMonitor.serveQueries(messenger, replicas);
    LiveRateMonitor.serveQueries(messenger, replicas);
    SnapshotOffers offers =
        new SnapshotOffers(snapshotExecutor, transfer, tuning.catalog().maxHeapBytes() / 8);
    messenger.serve(
        CAPTURE,
        (senderNodeId, request, responder) -> {
          var receiver = new SnapshotOffers.Receiver(senderNodeId, request.groupId);
          offers.requestOffer(
              receiver,
              () ->
                  prepareOffer(
                      scheduler,
                      producerBudget,
                      replicas,
                      logTailBudget,
                      receiver,
                      request,
                      responder));
        });
  }

  private static SnapshotOffers.@Nullable PendingOffer prepareOffer(
      Scheduler scheduler,
      ProducerBudget producerBudget,
      ReplicaTable replicas,
      LogTailBudget logTailBudget,
      SnapshotOffers.Receiver receiver,
      CaptureRequest request,
      Consumer<CaptureOffer> responder) {
    Replica source = replicas.findReplica(request.groupId);
    if (source == null || source.getAppliedIndex() == 0) {
      return null;
    }
    long rate = source.getGroup().getRecentBytesPerSecond();
    long producerRowCount = producerBudget.getRowCount(request.groupId);
    LongConsumer extendLogTail =
        request.withSnapshot
            ? sizeBytes -> logTailBudget.extendLogTail(source, receiver, sizeBytes)
            : _ -> {};
    // The size is known only after the encoding.
    extendLogTail.accept(0);
    StateCapture state = source.getGroup().beginCapture(request.withSnapshot);
    return new SnapshotOffers.PendingOffer(
        callback -> state.completeInSlices(scheduler, callback),
        captureState(source, state, request.withSnapshot),
        (blobId, sizeBytes) -> {
          extendLogTail.accept(sizeBytes);
          responder.accept(new CaptureOffer(blobId, sizeBytes, rate, producerRowCount));
        });
  }

  private static IoExecutor.IoTask<byte[]> captureState(
      Replica source, StateCapture state, boolean withSnapshot) {
    EntryId lastEntry = source.getAppliedEntry();
    List<EntryId> termEnds = source.getCommits().listTermEnds();
    Configuration configuration = source.getAppliedConfiguration();

    return () ->
        CAPTURE_CODEC.encode(
            new Capture(
                lastEntry,
                configuration,
                state.listStoredSegments(),
                withSnapshot ? state.encodeSnapshot() : null,
                termEnds));
  }

  /**
   * Returns the bytes of the latest capture's segments that are missing or not verified, and at
   * least 1 while only the snapshot remains.
   */
  public long getRemainingBytes() {
    long unverifiedBytes =
        services.verifier.hasUnverifiedSegments()
            ? segments.stream().mapToLong(replica::getUnverifiedBytes).sum()
            : 0;
    long missingBytes = segmentDownload == null ? 0 : segmentDownload.getUnstoredBytes();
    return segments.isEmpty() ? 0 : Math.max(1, missingBytes + unverifiedBytes);
  }

  /** Returns the mean copy rate of the running round, or 0 while it is unknown. */
  public long getCopyBytesPerSecond() {
    long elapsedNanos = scheduler.getNanoTime() - roundStartNanos;
    return download == null
            || previousMissingBytes == Long.MAX_VALUE
            || elapsedNanos < MIN_RATE_INTERVAL_NANOS
        ? 0
        : (long) (Math.max(0, previousMissingBytes - lastRemainingBytes) * 1e9 / elapsedNanos);
  }

  public long getLiveBytesPerSecond() {
    return waitingForMemory ? 0 : liveRate.getBytesPerSecond();
  }

  public void startRound(int leaderNodeId) {
    download = null;
    messenger.call(
        leaderNodeId,
        CAPTURE,
        new CaptureRequest(replica.getGroupId(), finalRound),
        CAPTURE_TIMEOUT_NANOS + producerRowCount * CAPTURE_NANOS_PER_PRODUCER_ROW,
        offer -> {
          if (offer == null || ended) {
            end();
            return;
          }
          producerRowCount = offer.producerRowCount;
          if (!tryReserveProducers(producerRowCount, leaderNodeId)) {
            return;
          }
          liveRate.setBytesPerSecond(offer.liveBytesPerSecond);
          setDownload(
              transfer.fetchBlob(
                  leaderNodeId,
                  offer.blobId,
                  offer.sizeBytes,
                  blob -> decodeCapture(leaderNodeId, blob)));
        });
  }

  /** After a refusal, another round begins later. The group expires idle producers meanwhile. */
  private boolean tryReserveProducers(long rowCount, int leaderNodeId) {
    ProducerBudget budget = producerBudget;
    boolean wasWaiting = waitingForMemory;
    waitingForMemory =
        !budget.tryReserveSnapshot(
            replica.getGroupId(), rowCount, replica.isVoter(), scheduler.getNanoTime());
    if (!waitingForMemory) {
      return true;
    }
    if (!wasWaiting) {
      LOGGER.warn(
          "Catch-up waits until producers expire: groupId={} groupRowCount={} nodeRowCount={} maxRowCount={}",
          replica.getGroupId(),
          rowCount,
          budget.getRowCount(),
          budget.getMaxSnapshotRowCount(replica.isVoter()));
    }
    finalRound = false;
    scheduler.schedule(MEMORY_RETRY_INTERVAL_NANOS, () -> startNextRound(leaderNodeId));
    return false;
  }

  private void startNextRound(int previousLeaderNodeId) {
    if (!ended) {
      int leaderNodeId = replica.getLeaderNodeId();
      startRound(leaderNodeId == GroupResponse.NO_LEADER ? previousLeaderNodeId : leaderNodeId);
    }
  }

  /** The catalog has no segments, and can use all of the reserve. */
  public static boolean hasDiskSpace(DiskSpaceMonitor diskMonitor, Replica replica) {
    return replica.getGroupId() == Topology.CATALOG_GROUP_ID
        || diskMonitor.hasSpaceForDownload(getPriority(replica));
  }

  private static Priority getPriority(Replica replica) {
    return replica.isVoter() ? Priority.REPAIR : Priority.LEARNER;
  }

  public void checkProgress() {
    quorumWait.queryLeader();
    liveRate.queryLeader();
    long remainingBytes = download == null ? 0 : download.getRemainingBytes();
    if (remainingBytes > 0 && !hasDiskSpace(diskMonitor, replica)) {
      end();
    } else if (remainingBytes == 0 || remainingBytes != lastRemainingBytes) {
      lastRemainingBytes = remainingBytes;
      lastProgressNanos = scheduler.getNanoTime();
    } else if (hasProgressTimedOut()) {
      LOGGER.warn(
          "Catch-up stalled: groupId={} remainingBytes={}", replica.getGroupId(), remainingBytes);
      end();
    }
  }

  private boolean hasProgressTimedOut() {
    long idleNanos = scheduler.getNanoTime() - lastProgressNanos;
    return idleNanos > PROGRESS_TIMEOUT_NANOS
        || (idleNanos > UNAVAILABLE_SEGMENT_TIMEOUT_NANOS
            && download != null
            && download.hasOnlyUnavailableSegments());
  }

  public void cancel() {
    ended = true;
    roundPreparation.cancel();
    producerBudget.endReservation(replica.getGroupId());
    if (download != null) {
      download.cancel();
    }
  }

  private void setDownload(Download started) {
    download = started;
    roundStartNanos = scheduler.getNanoTime();
    lastProgressNanos = scheduler.getNanoTime();
  }

  private void decodeCapture(int leaderNodeId, byte @Nullable [] blob) {
    if (blob == null) {
      end();
      return;
    }
    services.snapshotExecutor.submit(
        () -> DecodedCapture.decodeBlob(blob),
        capture -> {
          if (!ended) {
            copySegments(leaderNodeId, capture);
          }
        });
  }

  private void copySegments(int leaderNodeId, DecodedCapture decoded) {
    Capture capture = decoded.capture;
    // Before any download, which would extend the local segments with bytes of another history.
    if (replica.stopIfContradicted(new TermHistory(capture.termEnds, capture.lastEntry))) {
      end();
      return;
    }
    services.checkpointer.getReferences(replica).keepCopies(decoded.ids, capture.lastEntry);
    if (Recovery.getGeneration(capture.lastEntry.index()) > 0 && replica.getAppliedIndex() == 0) {
      services.orphanCleaner.deleteExcessCopies(
          replica, capture.segments, new TermHistory(capture.termEnds, capture.lastEntry));
    }
    segments = decoded.segments;
    long[] missingBytes = {0};
    roundPreparation.addLoop(
        segments,
        segment ->
            missingBytes[0] += Math.max(0, segment.sizeBytes() - store.getLength(segment.id())));
    roundPreparation.addStep(() -> startDownload(leaderNodeId, capture, missingBytes[0]));
    roundPreparation.runInSlices();
  }

  private void startDownload(int leaderNodeId, Capture capture, long missingBytes) {
    LOGGER.info(
        "Catching up: member={} groupId={} missingBytes={} finalRound={}",
        replica.getMember(),
        replica.getGroupId(),
        missingBytes,
        finalRound);
    finalRound = missingBytes < tuning.logTailBytes() / 4 || missingBytes >= previousMissingBytes;
    previousMissingBytes = missingBytes;
    segmentDownload =
        transfer.fetch(
            segments,
            replica::listPeerNodes,
            getPriority(replica),
            () -> finishRound(leaderNodeId, capture));
    setDownload(segmentDownload);
  }

  private void finishRound(int leaderNodeId, Capture capture) {
    byte[] snapshot = capture.snapshot;
    if (snapshot == null) {
      startNextRound(leaderNodeId);
    } else {
      HostedGroup group = replica.getGroup();
      services.snapshotExecutor.submit(
          () -> group.prepareRestoration(snapshot),
          restoration -> installSnapshot(capture, restoration));
    }
  }

  private void installSnapshot(Capture capture, Runnable restoration) {
    if (!ended && replica.installSnapshot(capture.lastEntry, capture.configuration, restoration)) {
      LOGGER.info(
          "Installed a snapshot: member={} lastEntry={}", replica.getMember(), capture.lastEntry);
      replica.getCommits().setTermEnds(capture.termEnds);
      services.statePublisher.accept(replica, this::end);
    } else {
      end();
    }
  }

  private void end() {
    if (!ended) {
      cancel();
      endCallback.run();
    }
  }
}
