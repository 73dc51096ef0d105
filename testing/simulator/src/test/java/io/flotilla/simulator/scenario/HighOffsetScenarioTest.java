package io.flotilla.simulator.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.Retention;
import io.flotilla.common.log.TopicService;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A partition that is ahead of the next resume offset. */
final class HighOffsetScenarioTest extends RecoveryScenarioBase {
  private static final long END_OFFSET = 7_300_000_000_000L;

  /** An import stands for the appends. It is not published, so only reports have its offset. */
  @Test
  void emptyRestartResumesAboveReportedEndOffset() {
    var created = new CompletableFuture<List<TopicService.CreationResult>>();
    var topic = new TopicService.NewTopic("high", 3, Retention.FOREVER, new UUID(0, 1));
    cluster
        .waitForLeader(CATALOG)
        .findNode()
        .getAdminClient()
        .createTopics(List.of(topic), false, created::complete);
    cluster.waitForResult(created);
    cluster.runFor(ofSeconds(2));
    int partitionId =
        getState(SOURCE).getPartitions().stream()
            .filter(partition -> partition.isImporting())
            .findFirst()
            .orElseThrow()
            .getPartitionId();
    var gap = new BatchImport(partitionId, 0, 0, END_OFFSET, new byte[0]);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    ScenarioClient.sendRequest(
        cluster.waitForLeader(SOURCE), log -> log.importBatches(List.of(gap), _ -> {}));
    cluster.runFor(ofSeconds(2));
    assertThat(getState(SOURCE).findPartition(partitionId).getEndOffset()).isEqualTo(END_OFFSET);
    crashNodes(voters);
    cluster.runFor(ofSeconds(12));

    recoverGroups(SOURCE);

    assertThat(getState(SOURCE).findPartition(partitionId).getEndOffset())
        .isEqualTo(8_000_000_000_000L);
    cluster.executeAdminRequest(
        new AdminRequest.DeleteTopic("high", null), AdminResponse.TopicDeleted.class);
    resumePartitions();
    client = cluster.createTopic("later", 1).getFirst();
  }
}
