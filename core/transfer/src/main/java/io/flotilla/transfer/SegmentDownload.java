package io.flotilla.transfer;

import io.flotilla.common.runtime.SlicedWork;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.transfer.TransferProtocol.RangesRequest;
import io.flotilla.transfer.TransferProtocol.RangesResponse;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a list of extents to a sink. The sink's lengths are the only record of progress, so a
 * failed chunk, a restart and a concurrent download all lead to the same step: continue from there.
 */
final class SegmentDownload implements PacedDownload {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentDownload.class);
  private static final int MAX_CHUNKS_PER_REQUEST = 64;
  private static final int NO_SOURCE = -1;

  /** The extents that one scan on the node thread examines. */
  private static final int EXTENTS_PER_TASK = 512;

  /** The sources that share the work: the followers of a group of three, if both answer. */
  private static final int PARALLEL_SOURCE_COUNT = 2;

  /** The attempts at the head of the queue among which a source chooses. */
  private static final int LOOKAHEAD_ATTEMPT_COUNT = 4;

  /** A source takes over the extent of another one if its rate is this many times higher. */
  private static final double TAKEOVER_RATE_RATIO = 2;

  /** The chunks of one extent up to the first failure. Its successor avoids the failed sources. */
  private static final class Attempt {

    final ExtentCopy copy;
    final List<Integer> failedNodeIds;

    /** After a failure each chunk is one block, so that any intact copy of a block is enough. */
    final boolean afterFailure;

    /** One source delivers an extent, so that it reads sequentially and waits for no other. */
    int sourceNodeId = NO_SOURCE;

    /** The chunks that wait for an earlier one, as charged to the node's memory budget. */
    long chargedHeldBytes;

    int pendingChunkCount;
    boolean queued = true;
    boolean ended;

    Attempt(ExtentCopy copy, List<Integer> failedNodeIds, boolean afterFailure) {
      this.afterFailure = afterFailure;
      this.copy = copy;
      this.failedNodeIds = failedNodeIds;
    }
  }

  private record PendingChunk(Attempt attempt, Chunk chunk) {}

  /** An extent without an attempt so far, and what the sink lacked of it when it was queued. */
  private record WaitingExtent(SegmentExtent extent, long missingBytes) {}

  /** An extent that no source could deliver. */
  private record Retry(ExtentCopy copy, long dueNanos) {}

  private final TransferContext context;
  private final List<SegmentExtent> extents;
  private final Supplier<List<Integer>> sourceNodeIds;
  private final SegmentSink sink;
  private final Runnable onDurable;
  private final ArrayDeque<WaitingExtent> waitingExtents = new ArrayDeque<>();

  /** The incomplete extents that have had an attempt. */
  private final Set<SegmentExtent> startedExtents = new LinkedHashSet<>();

  private final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
  private final ArrayDeque<Retry> retries = new ArrayDeque<>();

  /** These go first, so that each source has about one. */
  private final List<SplitRead> splitReads = new ArrayList<>();

  /** The segments for which a source has returned no bytes since their last intact chunk. */
  private final Set<SegmentId> absentIds = new LinkedHashSet<>();

  /** The subset of {@link #absentIds} for which all sources have failed. */
  private final Set<SegmentId> unavailableIds = new LinkedHashSet<>();

  private final Set<SegmentId> unsyncedIds = new LinkedHashSet<>();
  private long waitingBytes;
  private boolean enqueuing;
  private long unsyncedBytes;
  private boolean syncing;
  private boolean finished;

  SegmentDownload(
      TransferContext context,
      List<? extends SegmentExtent> extents,
      Supplier<List<Integer>> sourceNodeIds,
      SegmentSink sink,
      Runnable onDurable) {
    this.context = context;
    this.extents = List.copyOf(extents);
    this.sourceNodeIds = sourceNodeIds;
    this.sink = sink;
    this.onDurable = onDurable;
  }

  void start(Priority priority) {
    context.downloads().addDownload(this, priority);
    enqueueExtents(0);
  }

  @Override
  public void cancel() {
    finished = true;
    List.copyOf(splitReads).forEach(SplitRead::failRead);
    context.downloads().removeDownload(this);
  }

  @Override
  public long getUnstoredBytes() {
    return waitingBytes + startedExtents.stream().mapToLong(this::getMissingBytes).sum();
  }

  @Override
  public long getRemainingBytes() {
    long missingBytes = getUnstoredBytes();
    // One block can take longer than a caller waits for progress.
    long splitBytes = splitReads.stream().mapToLong(SplitRead::getReceivedBytes).sum();
    return missingBytes == 0 ? 0 : Math.max(1, missingBytes - splitBytes);
  }

  @Override
  public boolean hasOnlyUnavailableSegments() {
    return !enqueuing
        && waitingExtents.isEmpty()
        && startedExtents.stream()
            .allMatch(
                extent -> getMissingBytes(extent) == 0 || unavailableIds.contains(extent.id()));
  }

  @Override
  public boolean hasUnrequestedBytes() {
    return !splitReads.isEmpty()
        || (context.downloads().hasFreeMemory()
            && (!attempts.isEmpty() || !waitingExtents.isEmpty() || isRetryDue()));
  }

  @Override
  public boolean sendRequest() {
    while (isRetryDue()) {
      attempts.add(new Attempt(retries.remove().copy, List.of(), true));
    }
    if (continueSplitRead()) {
      return true;
    }
    if (isBackpressured()) {
      context.downloads().waitForStore();
      return false;
    }
    List<Integer> preferredNodeIds = sourceNodeIds.get();
    List<Integer> sources = context.health().sortByHealth(preferredNodeIds);
    Set<Integer> candidates = new LinkedHashSet<>();
    listReadyAttempts(sources).forEach(attempt -> candidates.addAll(listSources(attempt, sources)));
    for (int nodeId : sortByLoad(candidates, preferredNodeIds)) {
      List<PendingChunk> chunks =
          context.downloads().isSourceReady(nodeId) ? packChunks(nodeId, sources) : List.of();
      if (!chunks.isEmpty()) {
        sendChunks(nodeId, chunks);
        return true;
      }
    }
    return false;
  }

  /** Evens out the queues at the sources. The last one, a group's leader, gets only overflow. */
  private List<Integer> sortByLoad(Set<Integer> candidates, List<Integer> preferredNodeIds) {
    return candidates.stream()
        .sorted(
            Comparator.comparing((Integer nodeId) -> nodeId.equals(preferredNodeIds.getLast()))
                .thenComparingDouble(context.downloads()::getUsedBytesPerSecond))
        .toList();
  }

  private boolean continueSplitRead() {
    for (SplitRead read : splitReads) {
      if (read.hasUnrequestedBytes() && context.downloads().isSourceReady(read.getNodeId())) {
        read.sendRequest();
        return true;
      }
    }
    return false;
  }

  private boolean isRetryDue() {
    return !retries.isEmpty()
        && retries.element().dueNanos - context.scheduler().getNanoTime() <= 0;
  }

  private long getMissingBytes(SegmentExtent extent) {
    return Math.max(0, extent.sizeBytes() - sink.getLength(extent.id()));
  }

  private boolean isBackpressured() {
    return sink.isOverloaded()
        || unsyncedBytes >= 2 * context.options().syncBytes()
        || !context.downloads().hasFreeMemory();
  }

  private void enqueueExtents(int startIndex) {
    int endIndex = Math.min(extents.size(), startIndex + EXTENTS_PER_TASK);
    for (SegmentExtent extent : extents.subList(startIndex, endIndex)) {
      long missingBytes = getMissingBytes(extent);
      if (missingBytes > 0) {
        waitingExtents.add(new WaitingExtent(extent, missingBytes));
        waitingBytes += missingBytes;
      }
    }
    enqueuing = endIndex < extents.size();
    if (enqueuing) {
      context.scheduler().schedule(0, () -> enqueueExtents(endIndex));
    }
    syncIfDue();
  }

  private Attempt startNextExtent() {
    WaitingExtent waiting = waitingExtents.remove();
    waitingBytes -= waiting.missingBytes;
    startedExtents.add(waiting.extent);
    return new Attempt(new ExtentCopy(waiting.extent, sink), List.of(), false);
  }

  /** Returns the first attempts that have a chunk to request and a source to ask. */
  private List<Attempt> listReadyAttempts(List<Integer> sources) {
    List<Attempt> readyAttempts = new ArrayList<>();
    for (int count = 0;
        count < EXTENTS_PER_TASK
            && readyAttempts.size() < LOOKAHEAD_ATTEMPT_COUNT
            && !(attempts.isEmpty() && waitingExtents.isEmpty());
        count++) {
      Attempt attempt = attempts.isEmpty() ? startNextExtent() : attempts.remove();
      if (attempt.ended || !attempt.copy.hasNextChunk()) {
        attempt.queued = false;
        advanceAttempt(attempt);
      } else if (listSources(attempt, sources).isEmpty()) {
        attempt.ended = true;
        long dueNanos = context.scheduler().getNanoTime() + context.options().retryDelayNanos();
        retries.add(new Retry(attempt.copy.createSuccessor(), dueNanos));
        SegmentId segmentId = attempt.copy.getExtent().id();
        if (absentIds.contains(segmentId)) {
          unavailableIds.add(segmentId);
        }
      } else {
        readyAttempts.add(attempt);
      }
    }
    readyAttempts.reversed().forEach(attempts::addFirst);
    return readyAttempts;
  }

  /** Returns the sources that may deliver {@code attempt}. A silent one is the last resort. */
  private List<Integer> listSources(Attempt attempt, List<Integer> sources) {
    List<Integer> selected = new ArrayList<>(PARALLEL_SOURCE_COUNT);
    for (int nodeId : sources) {
      if (!attempt.failedNodeIds.contains(nodeId)
          && (selected.isEmpty()
              || (selected.size() < PARALLEL_SOURCE_COUNT && context.health().isHealthy(nodeId)))) {
        selected.add(nodeId);
      }
    }
    return selected;
  }

  /** Returns the attempt that {@code nodeId} is delivering, or else one that it can take. */
  private @Nullable Attempt findNextAttempt(int nodeId, List<Integer> sources) {
    Attempt available = null;
    for (Attempt attempt : listReadyAttempts(sources)) {
      List<Integer> allowed = listSources(attempt, sources);
      if (!allowed.contains(nodeId)) {
        continue;
      }
      boolean blocked =
          attempt.pendingChunkCount > 0
              && attempt.copy.isAheadBy(context.options().maxWindowBytes());
      if (attempt.sourceNodeId == nodeId) {
        return blocked ? null : attempt;
      }
      if (available == null
          && !blocked
          && (!allowed.contains(attempt.sourceNodeId) || isFaster(nodeId, attempt.sourceNodeId))) {
        available = attempt;
      }
    }
    return available;
  }

  private boolean isFaster(int nodeId, int otherNodeId) {
    return context.downloads().getSourceBytesPerSecond(nodeId)
        > TAKEOVER_RATE_RATIO * context.downloads().getSourceBytesPerSecond(otherNodeId);
  }

  private List<PendingChunk> packChunks(int nodeId, List<Integer> sources) {
    List<PendingChunk> chunks = new ArrayList<>();
    int chunkBytes = context.downloads().getChunkBytes(nodeId);
    int freeBytes = chunkBytes;
    while (freeBytes > 0 && chunks.size() < MAX_CHUNKS_PER_REQUEST) {
      Attempt attempt = findNextAttempt(nodeId, sources);
      if (attempt == null) {
        break;
      }
      attempt.sourceNodeId = nodeId;
      Chunk chunk =
          attempt.afterFailure
              ? attempt.copy.takeNextChunk(1, 0)
              : attempt.copy.takeNextChunk(freeBytes, chunkBytes);
      attempt.pendingChunkCount++;
      freeBytes -= chunk.range().lengthBytes();
      chunks.add(new PendingChunk(attempt, chunk));
    }
    return chunks;
  }

  private void sendChunks(int nodeId, List<PendingChunk> chunks) {
    RangesRequest request =
        new RangesRequest(chunks.stream().map(pending -> pending.chunk.range()).toList());
    int responseBytes =
        chunks.stream().mapToInt(pending -> pending.chunk.range().lengthBytes()).sum();
    context.downloads().chargeMemory(responseBytes);
    // One lost part fails a split read, so a repetition is not split.
    if (chunks.size() == 1
        && !chunks.getFirst().attempt.afterFailure
        && responseBytes >= 2 * context.downloads().getChunkBytes(nodeId)) {
      SplitRead read =
          new SplitRead(
              context.downloads(),
              nodeId,
              request.ranges().getFirst(),
              response -> {
                splitReads.removeIf(SplitRead::hasEnded);
                verifyResponse(nodeId, chunks, response);
              });
      splitReads.add(read);
      read.sendRequest();
      return;
    }
    context
        .downloads()
        .call(
            nodeId,
            TransferProtocol.READ_RANGES,
            request,
            responseBytes,
            response -> verifyResponse(nodeId, chunks, response));
  }

  private void verifyResponse(
      int nodeId, List<PendingChunk> chunks, @Nullable RangesResponse response) {
    if (response == null || response.contents().size() != chunks.size()) {
      chunks.forEach(pending -> failAttempt(pending.attempt, nodeId));
      chunks.forEach(this::releaseMemory);
      return;
    }
    List<ByteBuffer> contents = response.contents();
    long responseBytes = contents.stream().mapToLong(ByteBuffer::remaining).sum();
    context.downloads().addReceivedBytes(responseBytes);
    context
        .executor()
        .submit(
            () ->
                IntStream.range(0, chunks.size())
                    .mapToObj(i -> chunks.get(i).chunk.verifyContent(contents.get(i)))
                    .toList(),
            verdicts -> {
              for (int i = 0; i < chunks.size() && !finished; i++) {
                handleChunk(nodeId, chunks.get(i), contents.get(i), verdicts.get(i));
              }
              chunks.forEach(this::releaseMemory);
              context.downloads().sendRequests();
            });
  }

  /** Ends the charge for a handled chunk, unless it waits for another pending one. */
  private void releaseMemory(PendingChunk handled) {
    Attempt attempt = handled.attempt;
    long heldBytes =
        finished || attempt.ended || attempt.pendingChunkCount == 0
            ? 0
            : attempt.copy.getHeldBytes();
    context
        .downloads()
        .chargeMemory(heldBytes - attempt.chargedHeldBytes - handled.chunk.range().lengthBytes());
    attempt.chargedHeldBytes = heldBytes;
  }

  private void handleChunk(int nodeId, PendingChunk pending, ByteBuffer bytes, boolean intact) {
    Attempt attempt = pending.attempt;
    SegmentId segmentId = pending.chunk.extent().id();
    if (!intact) {
      if (!bytes.hasRemaining()) {
        absentIds.add(segmentId);
      }
      // A repair reads the local copy in every round while no peer answers.
      if (bytes.hasRemaining() && nodeId != context.messenger().getLocalNodeId()) {
        reportCorruption(nodeId, pending.chunk);
      }
      failAttempt(attempt, nodeId);
      return;
    }
    // The chunks of an ended attempt are still valid, and those before its failure are progress.
    unsyncedBytes += attempt.copy.acceptChunk(pending.chunk, bytes);
    unsyncedIds.add(segmentId);
    absentIds.remove(segmentId);
    unavailableIds.remove(segmentId);
    attempt.pendingChunkCount--;
    advanceAttempt(attempt);
    syncIfDue();
  }

  private void reportCorruption(int nodeId, Chunk chunk) {
    LOGGER.warn("Received a corrupt chunk: nodeId={} range={}", nodeId, chunk.range());
    context.messenger().send(nodeId, TransferProtocol.REPORT_CORRUPTION, chunk.extent());
  }

  private void failAttempt(Attempt attempt, int nodeId) {
    if (!attempt.ended) {
      attempt.ended = true;
      List<Integer> failedNodeIds = new ArrayList<>(attempt.failedNodeIds);
      failedNodeIds.add(nodeId);
      attempts.addFirst(new Attempt(attempt.copy.createSuccessor(), failedNodeIds, true));
    }
  }

  /** Queues, completes or replaces an attempt that is not in the queue. */
  private void advanceAttempt(Attempt attempt) {
    if (attempt.ended || attempt.queued) {
      return;
    }
    if (attempt.copy.hasNextChunk()) {
      attempt.queued = true;
      attempts.addFirst(attempt);
    } else if (attempt.copy.isComplete()) {
      attempt.ended = true;
      startedExtents.remove(attempt.copy.getExtent());
      sink.finishWrites(attempt.copy.getExtent().id());
      syncIfDue();
    } else if (attempt.pendingChunkCount == 0) {
      // Another writer or a deletion has changed the length that the attempt relied on.
      attempt.ended = true;
      attempts.addFirst(
          new Attempt(new ExtentCopy(attempt.copy.getExtent(), sink), List.of(), false));
    }
  }

  private void syncIfDue() {
    boolean complete = !enqueuing && waitingExtents.isEmpty() && startedExtents.isEmpty();
    if (syncing || finished || (!complete && unsyncedBytes < context.options().syncBytes())) {
      return;
    }
    syncing = true;
    long syncedBytes = unsyncedBytes;
    Runnable endSync =
        () -> {
          syncing = false;
          unsyncedBytes -= syncedBytes;
        };
    List<SegmentId> writtenIds = List.copyOf(unsyncedIds);
    unsyncedIds.clear();
    if (complete) {
      findUndurableIds(
          ids ->
              sink.sync(
                  ids,
                  () ->
                      findUndurableIds(
                          remainingIds -> {
                            endSync.run();
                            finishIfDurable(remainingIds.isEmpty());
                          })));
    } else {
      sink.sync(
          writtenIds,
          () -> {
            endSync.run();
            syncIfDue();
            // The unsynced bytes can have stopped the requests.
            context.downloads().sendRequests();
          });
    }
  }

  private void findUndurableIds(Consumer<List<SegmentId>> callback) {
    List<SegmentId> ids = new ArrayList<>();
    var work = new SlicedWork(context.scheduler());
    work.addLoop(
        extents,
        extent -> {
          if (!sink.isDurable(extent)) {
            ids.add(extent.id());
          }
        });
    work.addStep(() -> callback.accept(ids));
    work.runInSlices();
  }

  private void finishIfDurable(boolean durable) {
    if (finished) {
      return;
    }
    if (durable) {
      cancel();
      onDurable.run();
    } else {
      enqueueExtents(0);
    }
  }
}
