package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.OffsetRange;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.ResumeOffsets;
import io.flotilla.common.log.Route;
import io.flotilla.node.Node;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.simulated.Simulation;
import io.flotilla.simulated.SyntheticBatches;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.checker.StoredBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** An idempotent producer and a reader of one partition. Network partitions do not affect it. */
final class ScenarioClient {
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final Duration REQUEST_TIMEOUT = ofMillis(400);
  private static final Duration BACKOFF = ofMillis(10);

  record AppendResult(LogError error, long baseOffset, Route route) {}

  private final ScenarioCluster cluster;
  private final Simulation simulation;
  private final int partitionId;

  /** The expected log. */
  private final List<ProducedBatch> batches = new ArrayList<>();

  private final Map<ProducedBatch, Long> offsets = new HashMap<>();
  private long endOffset;
  private long producerId;
  private int nextSequence;
  private boolean loadRunning;
  private CompletableFuture<AppendResult> loadAppend = CompletableFuture.completedFuture(null);

  ScenarioClient(ScenarioCluster cluster, int partitionId) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.partitionId = partitionId;
  }

  int getPartitionId() {
    return partitionId;
  }

  /** Returns the end offset after all batches created so far. */
  long getEndOffset() {
    followRecovery();
    return endOffset;
  }

  /** Returns the offset that {@code batch} must get. */
  long getOffset(ProducedBatch batch) {
    return offsets.get(batch);
  }

  /** Forgets the batches from {@code offset} on, which a recovery has lost. */
  void forgetBatchesFrom(long offset) {
    batches.removeIf(batch -> getOffset(batch) >= offset);
    endOffset = offset;
    changeProducerId();
  }

  /** Expects no batch from {@code gapStartOffset} to {@code gapEndOffset}. */
  void expectGap(long gapStartOffset, long gapEndOffset) {
    batches.removeIf(
        batch -> getOffset(batch) >= gapStartOffset && getOffset(batch) < gapEndOffset);
  }

  /**
   * Continues at the resume offset, if a recovery has skipped all offsets from the expected end. A
   * survivor can have missed the commit of the last batch, which must then follow the gap.
   */
  private void followRecovery() {
    if (cluster.getEventCount("Recovering a group") == 0) {
      return;
    }
    for (Replica replica : findLeader().listReplicas()) {
      OwnedPartition partition =
          replica.getGroup() instanceof DataGroup group
              ? group.getState().findPartition(partitionId)
              : null;
      if (partition != null) {
        partition.listGaps().stream()
            .filter(ResumeOffsets::endsAtResumeOffset)
            .forEachOrdered(gap -> skipGap(gap, gap.endOffset() < partition.getEndOffset()));
      }
    }
  }

  private void skipGap(OffsetRange gap, boolean precedesRecords) {
    if (precedesRecords
        && !batches.isEmpty()
        && getOffset(batches.getLast()) == gap.startOffset()) {
      offsets.put(batches.getLast(), gap.endOffset());
      endOffset = gap.endOffset() + batches.getLast().recordCount();
    } else if (gap.startOffset() <= endOffset) {
      endOffset = Math.max(endOffset, gap.endOffset());
    }
  }

  /** Creates the following batches under a new producer ID. */
  void changeProducerId() {
    producerId++;
    nextSequence = 0;
  }

  /** Creates the next batch, which the scenario must get into the log exactly once. */
  ProducedBatch createBatch() {
    followRecovery();
    ProducedBatch batch =
        ProducedBatch.create(partitionId, producerId, nextSequence, 0, simulation.getRandom());
    batches.add(batch);
    offsets.put(batch, endOffset);
    nextSequence += batch.recordCount();
    endOffset += batch.recordCount();
    return batch;
  }

  /** Creates a batch of about 1 KB that has no producer ID and is not in the expected log. */
  ProducedBatch createFillerBatch() {
    byte[] bytes =
        SyntheticBatches.createBatches(simulation.getRandom().nextLong(), 1, 2000).getFirst();
    return new ProducedBatch(
        partitionId,
        RecordBatches.NO_PRODUCER_ID,
        -1,
        RecordBatches.getRecordCount(bytes, 0),
        0,
        bytes);
  }

  /** Returns the leader in the newest route that any live node has. */
  SimulatedNode findLeader() {
    List<SimulatedNode> nodes = cluster.listNodes();
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(node.findNode()))
        .flatMap(node -> Stream.ofNullable(node.getClusterView().findRoute(partitionId)))
        .max(Comparator.comparingInt(Route::leaderEpoch))
        .map(route -> nodes.get(route.leaderNodeId() - 1))
        .orElse(nodes.getFirst());
  }

  /** Makes one attempt. A dead node never answers. */
  CompletableFuture<AppendResult> sendAppend(SimulatedNode node, ProducedBatch batch) {
    Node running = node.findNode();
    return running == null
        ? new CompletableFuture<>()
        : sendAppend(node, running.getLogService()::append, batch);
  }

  interface Appender {
    void append(int partitionId, byte[] batch, LogService.AppendCallback callback);
  }

  /** Makes one attempt through {@code appender}, which belongs to {@code node}. */
  CompletableFuture<AppendResult> sendAppend(
      SimulatedNode node, Appender appender, ProducedBatch batch) {
    CompletableFuture<AppendResult> result = new CompletableFuture<>();
    sendRequest(
        node,
        _ ->
            appender.append(
                partitionId,
                batch.bytes().clone(),
                (error, baseOffset, _, route) ->
                    result.complete(new AppendResult(error, baseOffset, route))));
    return result;
  }

  /** Makes one attempt and waits for its result. */
  AppendResult tryAppend(SimulatedNode node, ProducedBatch batch) {
    return cluster.waitForResult(sendAppend(node, batch));
  }

  /** Repeats {@code batch} until it is acknowledged, and checks its offset. */
  void appendBatch(ProducedBatch batch) {
    assertThat(cluster.waitForResult(sendWithRetries(batch)).baseOffset)
        .isEqualTo(getOffset(batch));
  }

  void appendBatches(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      appendBatch(createBatch());
    }
  }

  /** Repeats each of {@code batchCount} filler batches until it is acknowledged. */
  void appendFillerBatches(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      cluster.waitForResult(sendWithRetries(createFillerBatch()));
    }
  }

  /** Appends at least {@code sizeBytes} in bursts. The leader must not change meanwhile. */
  void appendBytes(long sizeBytes) {
    for (long sentBytes = 0; sentBytes < sizeBytes; ) {
      SimulatedNode leader = findLeader();
      List<ProducedBatch> burst = Stream.generate(this::createBatch).limit(40).toList();
      burst.stream()
          .map(batch -> sendAppend(leader, batch))
          .toList()
          .forEach(
              result -> assertThat(cluster.waitForResult(result).error).isEqualTo(LogError.NONE));
      sentBytes += burst.stream().mapToInt(batch -> batch.bytes().length).sum();
    }
  }

  /** Keeps appending in the background, one batch at a time, until {@link #stopLoad}. */
  void startLoad() {
    loadRunning = true;
    continueLoad();
  }

  void stopLoad() {
    loadRunning = false;
    cluster.waitUntil(loadAppend::isDone);
  }

  LogService.Offsets getOffsets(SimulatedNode node) {
    CompletableFuture<LogService.Offsets> result = new CompletableFuture<>();
    sendRequest(
        node,
        service -> service.getOffsets(partitionId, LogService.ANY_LEADER_EPOCH, result::complete));
    return cluster.waitForResult(result);
  }

  /** Returns the paths of the segment files of the partition on {@code nodeId}. */
  List<String> listSegmentFiles(int nodeId) {
    return cluster.getDisk(nodeId).listAllFiles().stream()
        .filter(path -> path.startsWith("segments/" + partitionId + "-"))
        .toList();
  }

  /** Opens a reader at {@code offset}. Its first poll reports the bounds at once. */
  LogReader openReader(SimulatedNode node, long offset) {
    LogReader reader = node.findNode().getLogService().openReader();
    reader.setPosition(partitionId, offset, MAX_READ_BYTES, LogService.ANY_LEADER_EPOCH);
    return reader;
  }

  CompletableFuture<List<LogReader.PartitionData>> startPoll(LogReader reader, Duration maxWait) {
    CompletableFuture<List<LogReader.PartitionData>> result = new CompletableFuture<>();
    reader.poll(1, MAX_READ_BYTES, maxWait.toNanos(), result::complete);
    return result;
  }

  LogReader.PartitionData readBatches(SimulatedNode node, long offset) {
    LogReader reader = openReader(node, offset);
    LogReader.PartitionData data =
        cluster.waitForResult(startPoll(reader, Duration.ZERO)).getFirst();
    reader.close();
    return data;
  }

  /** Asserts that {@code leader} has every created batch once, in order and at its offset. */
  void assertCompleteLog(Supplier<SimulatedNode> leader) {
    List<StoredBatch> stored = new ArrayList<>();
    for (long offset = 0; offset < getEndOffset(); offset = stored.getLast().getEndOffset()) {
      LogReader.PartitionData data = readBatches(leader.get(), offset);
      assertThat(data.error()).isEqualTo(LogError.NONE);
      assertThat(data.endOffset()).isEqualTo(endOffset);
      assertThat(data.batches()).isNotEmpty();
      stored.addAll(StoredBatch.parseBatches(partitionId, data.batches()));
    }
    stored.removeIf(StoredBatch::isGap);
    assertThat(stored).hasSameSizeAs(batches);
    for (int i = 0; i < batches.size(); i++) {
      assertThat(stored.get(i).getBaseOffset()).isEqualTo(getOffset(batches.get(i)));
      assertThat(RecordBatches.getCrc(stored.get(i).bytes(), 0))
          .isEqualTo(RecordBatches.getCrc(batches.get(i).bytes(), 0));
    }
  }

  static void sendRequest(SimulatedNode node, Consumer<LogService> request) {
    Node running = node.findNode();
    if (running != null) {
      node.getMachine().findProcess().execute(() -> request.accept(running.getLogService()));
    }
  }

  private void continueLoad() {
    if (loadRunning) {
      if (loadAppend.isDone()) {
        loadAppend = sendWithRetries(createBatch());
      }
      simulation.schedule(ofMillis(3).toNanos(), this::continueLoad);
    }
  }

  CompletableFuture<AppendResult> sendWithRetries(ProducedBatch batch) {
    CompletableFuture<AppendResult> acknowledgment = new CompletableFuture<>();
    sendAttempt(batch, acknowledgment);
    return acknowledgment;
  }

  private void sendAttempt(ProducedBatch batch, CompletableFuture<AppendResult> acknowledgment) {
    CompletableFuture<AppendResult> attempt = sendAppend(findLeader(), batch);
    simulation.schedule(
        REQUEST_TIMEOUT.toNanos(),
        () -> attempt.complete(new AppendResult(LogError.OUTCOME_UNKNOWN, -1, null)));
    var _ =
        attempt.thenAccept(
            result -> {
              if (result.error == LogError.NONE) {
                acknowledgment.complete(result);
              } else {
                simulation.schedule(BACKOFF.toNanos(), () -> sendAttempt(batch, acknowledgment));
              }
            });
  }
}
