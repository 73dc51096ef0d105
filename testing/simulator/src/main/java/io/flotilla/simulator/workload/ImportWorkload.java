package io.flotilla.simulator.workload;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.backup.BackupService;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.LogError;
import io.flotilla.common.log.RecordBatches;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.Topic;
import io.flotilla.common.log.TopicService;
import io.flotilla.simulated.SyntheticBatches;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.ClientConnection;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Restores a log with gaps into a partition that moves meanwhile, with repeated and premature
 * imports. Clients must not see the topic before its publication, nor append before its resumption.
 * No import may be stored after that, and the partition must then have exactly the imported
 * batches.
 */
public final class ImportWorkload implements Workload {
  private static final String TOPIC_NAME = "imported";
  private static final long REQUEST_TIMEOUT_MILLIS = 3_000;

  private final SimulatedCluster cluster;
  private final OperatorWorkload operator;
  private final AdminCaller admin;
  private final RandomGenerator random;
  private final List<byte[]> batches;
  private final long startOffset;

  /** Import N has batch N, and raises the end offset from element N to element N + 1. */
  private final List<Long> endOffsets = new ArrayList<>(List.of(0L));

  private int partitionId;
  private UUID topicId = new UUID(0, 0);
  private @Nullable String pendingStep = "creation";

  public ImportWorkload(SimulatedCluster cluster, OperatorWorkload operator) {
    this.cluster = cluster;
    this.operator = operator;
    admin = new AdminCaller(cluster);
    random = cluster.getRandom();
    batches = SyntheticBatches.createBatches(random.nextLong(), random.nextInt(2, 60), 2_000);
    startOffset = random.nextBoolean() ? 0 : random.nextLong(1L << 41);
    long offset = startOffset;
    for (byte[] batch : batches) {
      RecordBatches.setOffsetAndEpoch(batch, 0, offset + drawGap(random), Integer.MAX_VALUE);
      offset = RecordBatches.getEndOffset(batch, 0) + drawGap(random);
      endOffsets.add(offset);
    }
  }

  @Override
  public void start() {
    var topic = new TopicService.NewTopic(TOPIC_NAME, 1, Retention.FOREVER, new UUID(0, 1));
    callNode(
        cluster::pickNode,
        new BackupRequest.CreateTopics(List.of(topic)),
        BackupResponse.Completed.class,
        _ ->
            callNode(
                cluster::pickNode,
                new BackupRequest.ReadCatalog(),
                BackupResponse.Catalog.class,
                this::handleCatalog));
  }

  @Override
  public void stop() {}

  @Override
  public @Nullable String findPendingWork() {
    return pendingStep == null ? null : "Import is not complete: step=" + pendingStep;
  }

  private static long drawGap(RandomGenerator random) {
    return random.nextInt(8) == 0 ? 1L << random.nextInt(34) : 0;
  }

  private void handleCatalog(BackupResponse.Catalog catalog) {
    Topic topic =
        catalog.topics().stream()
            .filter(listed -> listed.name().equals(TOPIC_NAME))
            .findAny()
            .orElseThrow();
    topicId = topic.topicId();
    partitionId = topic.partitionIds()[0];
    continueImports(0);
  }

  /** The last batch is sent only after the resumption. */
  private void continueImports(int importedCount) {
    pendingStep = "import " + importedCount;
    checkPromise(
        cluster.listNodes().stream()
            .map(SimulatedNode::findNode)
            .filter(Objects::nonNull)
            .noneMatch(node -> node.getClusterView().getTopics().containsKey(TOPIC_NAME)),
        "Incomplete import is visible");
    if (importedCount == batches.size() - 1) {
      publishTopic();
      return;
    }
    disturbPartition();
    int index = random.nextInt(3) == 0 ? random.nextInt(batches.size() - 1) : importedCount;
    sendImport(
        index,
        result -> {
          int newCount = endOffsets.indexOf(result.endOffset());
          checkPromise(
              newCount >= importedCount + (index == importedCount ? 1 : 0),
              "Import reports a wrong end offset");
          cluster.scheduleWithin(0, 300, () -> continueImports(newCount));
        });
  }

  private void disturbPartition() {
    if (random.nextInt(16) == 0) {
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
    byte[] batch = SyntheticBatches.createBatches(random.nextLong(), 1, 10).getFirst();
    long importedEndOffset = endOffsets.get(batches.size() - 1);
    new ClientConnection(cluster, pickLeader())
        .sendRequest(
            node ->
                node.getLogService()
                    .append(
                        partitionId,
                        batch,
                        (error, offset, _, _) ->
                            checkPromise(
                                error != LogError.NONE || offset >= importedEndOffset,
                                "Importing partition acknowledges an append")));
  }

  private void publishTopic() {
    pendingStep = "resumption";
    callNode(
        cluster::pickNode,
        new BackupRequest.PublishTopics(Map.of(TOPIC_NAME, topicId), endOffsets.getLast()),
        BackupResponse.Completed.class,
        _ ->
            admin.execute(
                new AdminRequest.ResumePartitions(List.of(TOPIC_NAME), /* all= */ false),
                this::handleResumption));
  }

  private void handleResumption(AdminResponse response) {
    AdminCaller.requireType(response, AdminResponse.RecoveryStatus.class);
    sendImport(
        batches.size() - 1,
        result -> {
          checkPromise(
              result.outcome() == BatchImport.Outcome.CLOSED, "Resumed partition takes an import");
          readBatch(0, startOffset);
        });
  }

  private void sendImport(int index, Consumer<BatchImport.Result> callback) {
    var batchImport =
        new BatchImport(
            partitionId,
            endOffsets.get(index),
            startOffset,
            endOffsets.get(index + 1),
            batches.get(index));
    callNode(
        this::pickLeader,
        new BackupRequest.ImportBatches(List.of(batchImport)),
        BackupResponse.Imported.class,
        response -> {
          BatchImport.Result result = response.results().getFirst();
          cluster.getLog().recordEvent("Import " + result.outcome() + ": index={}", index);
          switch (result.outcome()) {
            case OPEN, CLOSED -> callback.accept(result);
            case UNAVAILABLE, DISK_FULL ->
                cluster.scheduleWithin(5, 100, () -> sendImport(index, callback));
          }
        });
  }

  private void readBatch(int index, long offset) {
    pendingStep = "read " + index;
    if (index == batches.size() - 1) {
      cluster.markPartitionDeleted(partitionId);
      admin.execute(new AdminRequest.DeleteTopic(TOPIC_NAME, topicId), _ -> pendingStep = null);
      return;
    }
    var request =
        new BackupRequest.ReadBatches(
            List.of(new BackupRequest.Position(partitionId, offset, /* maxBytes= */ 1)));
    callNode(
        this::pickLeader,
        request,
        BackupResponse.Partitions.class,
        response -> {
          if (response.partitions().isEmpty()) {
            cluster.scheduleWithin(5, 100, () -> readBatch(index, offset));
          } else {
            checkBatch(index, response.partitions().getFirst());
          }
        });
  }

  private void checkBatch(int index, BackupResponse.PartitionData data) {
    byte[] batch = data.batches();
    checkPromise(
        data.startOffset() == startOffset && batch.length > 0, "Imported log has wrong bounds");
    boolean gap = RecordBatches.getRecordCount(batch, 0) == 0;
    checkPromise(
        gap
            || (RecordBatches.getBaseOffset(batch, 0)
                    == RecordBatches.getBaseOffset(batches.get(index), 0)
                && RecordBatches.getLeaderEpoch(batch, 0) < Integer.MAX_VALUE
                && RecordBatches.haveEqualContents(batch, batches.get(index))),
        "Imported log differs from its source");
    readBatch(gap ? index : index + 1, RecordBatches.getEndOffset(batch, 0));
  }

  private SimulatedNode pickLeader() {
    return cluster.pickLeader(partitionId);
  }

  private <R extends BackupResponse> void callNode(
      Supplier<SimulatedNode> targets,
      BackupRequest request,
      Class<R> responseType,
      Consumer<R> callback) {
    Runnable retry =
        () ->
            cluster.scheduleWithin(
                5, 100, () -> callNode(targets, request, responseType, callback));
    new ClientConnection(cluster, targets.get())
        .<BackupResponse>call(
            REQUEST_TIMEOUT_MILLIS,
            (node, responder) ->
                new BackupService(
                        node.getLogService(),
                        node.getConsumerGroups(),
                        node.getTopicService(),
                        node::getClusterView)
                    .executeRequest(request, responder),
            response -> {
              if (response instanceof BackupResponse.Failure failure) {
                checkPromise(
                    failure.retriable(), "Import request is refused: " + failure.message());
                retry.run();
              } else {
                callback.accept(responseType.cast(response));
              }
            },
            retry);
  }

  private void checkPromise(boolean held, String violation) {
    if (!held) {
      throw new PromiseViolation(
          violation, "partitionId=%d step=%s".formatted(partitionId, pendingStep));
    }
  }
}
