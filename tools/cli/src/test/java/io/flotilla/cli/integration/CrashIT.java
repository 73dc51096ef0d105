package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.GroupStatus;
import io.flotilla.catalog.admin.AdminResponse.Operation;
import io.flotilla.catalog.admin.AdminResponse.Status;
import io.flotilla.catalog.admin.AdminResponse.TopicDescription;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cli.admin.AdminConnection;
import io.flotilla.cli.admin.Operations;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** SIGKILL under load, checked by {@code flotilla verify}. */
class CrashIT {
  private static final TestSize SIZE = TestSize.SELECTED;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;
  private AdminConnection admin;
  private TestProcess bench;

  @BeforeEach
  void startClusterUnderLoad() throws Exception {
    cluster = new TestCluster(directory);
    cluster.startCluster(SIZE.nodeCount(), SIZE.groupCount());
    cluster.runJson("topic create bench --partitions " + SIZE.partitionCount());
    admin = cluster.openCluster().createAdminConnection();
    bench =
        cluster.startCommand(
            "bench --rate %d --partitions %d --clients %d --probe-rate 20 --warmup 0s --duration 1h --timeout 2m --history history.bin --json"
                .formatted(SIZE.rate(), SIZE.partitionCount(), SIZE.clientCount()));
    waitForAppends();
  }

  /** The role of the node that is killed. It is not restarted. */
  enum KilledRole {
    CATALOG_LEADER,
    SOURCE_LEADER,
    DESTINATION_LEADER,
    DESTINATION_FOLLOWER
  }

  static List<KilledRole> listKilledRoles() {
    return Boolean.getBoolean("flotilla.test.full")
        ? List.of(KilledRole.values())
        : List.of(KilledRole.CATALOG_LEADER, KilledRole.DESTINATION_LEADER);
  }

  @ParameterizedTest
  @MethodSource("listKilledRoles")
  void resizeFinishesAfterNodeIsKilled(KilledRole role) throws Exception {
    int grownGroupCount = SIZE.groupCount() + SIZE.addedGroupCount();
    cluster.runLocal("add-nodes --count " + SIZE.addedNodeCount());

    // Starting a command takes longer than a small resize, so this polls the API directly.
    long operationId =
        Operations.submitOperation(admin, new OperationSpec.Resize(grownGroupCount, List.of()));
    Operation beforeKill =
        await()
            .atMost(TIMEOUT)
            .pollInterval(Duration.ofMillis(1))
            .until(
                () -> admin.execute(new AdminRequest.GetOperation(operationId), Operation.class),
                operation -> operation.partitionsMoved() > 0 || operation.state().isFinished());
    cluster.killNodes(List.of(findNode(role)));

    assertThat(beforeKill.state().isFinished()).as("%s", beforeKill).isFalse();
    assertThat(cluster.runJson("operation wait " + operationId).get("state").asString())
        .isEqualTo("succeeded");
    assertThat(cluster.runJson("status").get("groups").valueStream())
        .hasSize(grownGroupCount)
        .allMatch(group -> group.get("partition_count").asInt() > 0);
    stopLoadAndVerify();
  }

  @Test
  void restartKeepsAcknowledgedAppendsAfterAllNodesAreKilled() throws Exception {
    cluster.killNodes(IntStream.rangeClosed(1, SIZE.nodeCount()).boxed().toList());
    assertThat(cluster.runLocal("status").get("nodes").valueStream())
        .hasSize(SIZE.nodeCount())
        .noneMatch(node -> node.get("running").asBoolean());

    cluster.startCluster(SIZE.nodeCount(), SIZE.groupCount());

    stopLoadAndVerify();
  }

  private int findNode(KilledRole role) throws InterruptedException {
    Status status = admin.execute(new AdminRequest.GetStatus(), Status.class);
    GroupStatus destination =
        status.groups().stream()
            .filter(group -> group.id() > SIZE.groupCount() && group.leader() != null)
            .findFirst()
            .orElseThrow();
    return switch (role) {
      case CATALOG_LEADER -> status.catalog().leader();
      case SOURCE_LEADER -> status.groups().get(SIZE.groupCount() - 1).leader();
      case DESTINATION_LEADER -> destination.leader();
      case DESTINATION_FOLLOWER ->
          destination.voters().stream()
              .filter(id -> !id.equals(destination.leader()))
              .findFirst()
              .orElseThrow();
    };
  }

  private void stopLoadAndVerify() throws Exception {
    waitForAppends();
    JsonNode report = bench.requestTermination().assertExitCode(0).readJson();
    JsonNode verification = cluster.runJson("verify history.bin");
    assertThat(verification.get("passed").asBoolean()).isTrue();
    assertThat(verification.get("acknowledged_count").asLong())
        .isPositive()
        .isGreaterThanOrEqualTo(report.at("/overall/acknowledged_count").asLong());
  }

  /** Waits until the cluster has stored another phase's worth of appends. */
  private void waitForAppends() throws Exception {
    long expectedCount = countRecords() + (long) SIZE.rate() * SIZE.phaseSeconds();
    await().atMost(TIMEOUT).until(() -> !bench.isRunning() || countRecords() >= expectedCount);
    assertThat(bench.isRunning()).as(bench.readErrors()).isTrue();
  }

  private long countRecords() throws InterruptedException {
    return admin
        .execute(new AdminRequest.DescribeTopic("bench"), TopicDescription.class)
        .partitions()
        .stream()
        .mapToLong(partition -> Objects.requireNonNullElse(partition.endOffset(), 0L))
        .sum();
  }
}
