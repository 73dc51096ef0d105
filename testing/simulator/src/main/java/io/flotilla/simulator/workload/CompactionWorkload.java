package io.flotilla.simulator.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.node.Node;
import io.flotilla.simulator.checker.KeyedLog;
import io.flotilla.simulator.checker.KeyedLog.KeyedRecord;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Overwrites and deletes keys in a compacted partition that moves meanwhile, and reads it from its
 * start again and again. Offsets must be assigned densely and once, every scan must yield the
 * latest value of each key, and in the end no superseded record or expired tombstone may remain.
 */
public final class CompactionWorkload implements Workload {
  private static final String TOPIC_NAME = "compacted";
  private static final long REQUEST_TIMEOUT_MILLIS = 1_000;

  private final SimulatedCluster cluster;
  private final OperatorWorkload operator;
  private final AdminCaller admin;
  private final RandomGenerator random;
  private final KeyedLog log = new KeyedLog();
  private final int keyCount;
  private final int maxPauseMillis;
  private final long tombstoneRetentionMillis;

  private int partitionId;
  private UUID topicId = new UUID(0, 0);
  private long storedEndOffset;
  private boolean stopping;
  private boolean producing = true;
  private @Nullable String pendingStep = "creation";

  public CompactionWorkload(SimulatedCluster cluster, OperatorWorkload operator) {
    this.cluster = cluster;
    this.operator = operator;
    admin = new AdminCaller(cluster);
    random = cluster.getRandom();
    keyCount = random.nextBoolean() ? 256 : 2 << random.nextInt(7);
    maxPauseMillis = 10 << random.nextInt(4);
    tombstoneRetentionMillis = 250L << random.nextInt(5);
  }

  @Override
  public void start() {
    Map<String, String> settings = new TreeMap<>();
    settings.put("cleanup.policy", "compact");
    settings.put("delete.retention.ms", String.valueOf(tombstoneRetentionMillis));
    settings.put("min.compaction.lag.ms", String.valueOf(500 * random.nextInt(3)));
    settings.put("max.compaction.lag.ms", "2000");
    settings.put("min.cleanable.dirty.ratio", random.nextBoolean() ? "0" : "0.5");
    admin.execute(
        new AdminRequest.CreateTopics(
            TOPIC_NAME, List.of(TOPIC_NAME), 1, Retention.UNLIMITED, Retention.UNLIMITED, settings),
        response -> {
          AdminCaller.requireType(response, AdminResponse.TopicList.class);
          findTopic();
        });
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return pendingStep == null ? null : "Compaction is not complete: step=" + pendingStep;
  }

  private void findTopic() {
    Node node = cluster.pickNode().findNode();
    Topic topic = node == null ? null : node.getClusterView().getTopics().get(TOPIC_NAME);
    if (topic == null) {
      cluster.scheduleWithin(5, 100, this::findTopic);
      return;
    }
    partitionId = topic.partitionIds()[0];
    topicId = topic.topicId();
    pendingStep = "append";
    appendNextBatch();
    startScan();
  }

  private void appendNextBatch() {
    storedEndOffset = log.getEndOffset();
    if (stopping) {
      producing = false;
      pendingStep = "cleaning";
      return;
    }
    if (random.nextInt(200) == 0) {
      admin.execute(
          new AdminRequest.GetStatus(),
          response ->
              operator.moveTemporaryPartitions(
                  List.of(TOPIC_NAME),
                  cluster
                      .pickElement(
                          AdminCaller.requireType(response, AdminResponse.Status.class).groups())
                      .id()));
    }
    ProducedBatch batch = log.createBatch(partitionId, keyCount, random);
    cluster.scheduleWithin(1, maxPauseMillis, () -> appendBatch(batch));
  }

  /** A retry of a cleaned batch has an unknown outcome, so the end offset decides too. */
  private void appendBatch(ProducedBatch batch) {
    Runnable retry = () -> cluster.scheduleWithin(5, 100, () -> appendBatch(batch));
    new ClientConnection(cluster, cluster.pickLeader(partitionId))
        .<Boolean>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                node.getLogService()
                    .append(
                        partitionId,
                        batch.bytes().clone(),
                        (error, offset, _, _) -> {
                          if (error == LogError.SEQUENCE_CONFLICT
                              || (error == LogError.NONE && offset != batch.baseSequence())) {
                            throw new PromiseViolation(
                                "Compacted partition breaks idempotence",
                                "error=%s offset=%d expectedOffset=%d"
                                    .formatted(error, offset, batch.baseSequence()));
                          }
                          if (error == LogError.OUTCOME_UNKNOWN) {
                            node.getLogService()
                                .getOffsets(
                                    partitionId,
                                    LogService.ANY_LEADER_EPOCH,
                                    offsets ->
                                        responder.accept(
                                            offsets.endOffset() > batch.baseSequence()));
                          } else {
                            responder.accept(error == LogError.NONE);
                          }
                        }),
            stored -> {
              if (stored) {
                appendNextBatch();
              } else {
                retry.run();
              }
            },
            retry);
  }

  private void startScan() {
    continueScan(cluster.getNanoTime(), storedEndOffset, new ArrayList<>(), 0);
  }

  private void continueScan(
      long startNanos, long minEndOffset, List<KeyedRecord> scanned, long offset) {
    Runnable retry =
        () ->
            cluster.scheduleWithin(
                5, 100, () -> continueScan(startNanos, minEndOffset, scanned, offset));
    int maxBytes = 128 << random.nextInt(7);
    new ClientConnection(cluster, cluster.pickLeader(partitionId))
        .<List<LogReader.PartitionData>>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) -> {
              LogReader reader = node.getLogService().openReader();
              reader.setPosition(partitionId, offset, maxBytes, LogService.ANY_LEADER_EPOCH);
              reader.poll(
                  1,
                  maxBytes,
                  0,
                  results -> {
                    reader.close();
                    responder.accept(results);
                  });
            },
            results -> {
              if (results.isEmpty() || results.getFirst().error() != LogError.NONE) {
                retry.run();
                return;
              }
              LogReader.PartitionData data = results.getFirst();
              List<KeyedRecord> records = log.parseRecords(data.batches(), offset);
              if (data.endOffset() < minEndOffset
                  || data.endOffset() > log.getEndOffset()
                  || (records.isEmpty() && data.batches().length > 0)) {
                throw new PromiseViolation(
                    "Compacted partition has wrong bounds",
                    "offset=%d endOffset=%d minEndOffset=%d recordCount=%d"
                        .formatted(offset, data.endOffset(), minEndOffset, records.size()));
              }
              scanned.addAll(records);
              long nextOffset = records.isEmpty() ? offset : records.getLast().offset() + 1;
              if (nextOffset < data.endOffset()) {
                cluster.scheduleWithin(
                    0, 10, () -> continueScan(startNanos, minEndOffset, scanned, nextOffset));
              } else {
                finishScan(startNanos, scanned, nextOffset);
              }
            },
            retry);
  }

  private void finishScan(long startNanos, List<KeyedRecord> scanned, long endOffset) {
    // The nodes' monotonic clocks can run faster than the simulated time.
    log.checkScan(
        scanned,
        endOffset,
        cluster.getNanoTime() - startNanos
            < MILLISECONDS.toNanos(tombstoneRetentionMillis) * 3 / 4);
    if (!producing && endOffset == log.getEndOffset() && KeyedLog.isClean(scanned)) {
      cluster.markPartitionDeleted(partitionId);
      admin.execute(new AdminRequest.DeleteTopic(TOPIC_NAME, topicId), _ -> pendingStep = null);
    } else {
      cluster.scheduleWithin(0, 400, this::startScan);
    }
  }
}
