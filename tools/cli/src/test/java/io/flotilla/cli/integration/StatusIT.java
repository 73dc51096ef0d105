package io.flotilla.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What stock clients and the commands are told about the copies of a partition. */
class StatusIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TestCluster cluster;
  @AutoClose Admin admin;

  @Test
  void refusesAndReportsMissingReplication() throws Exception {
    startCluster(2);
    cluster.runLocal("add-nodes --count 1");

    assertThatThrownBy(this::createReplicatedTopic)
        .hasCauseInstanceOf(InvalidReplicationFactorException.class);
    assertThat(cluster.runJson("status --problems").at("/problems/0/kind").asString())
        .isEqualTo("low_replication");
  }

  @Test
  void metadataFollowsLossAndReturnOfNodes() throws Exception {
    startCluster(3);
    createReplicatedTopic();

    cluster.killNodes(List.of(3));
    waitForInSyncReplicas(1, 2);
    assertThat(describePartition().replicas()).hasSize(3);

    cluster.killNodes(List.of(2));
    waitForInSyncReplicas();
    assertThat(describePartition().leader()).isNull();

    cluster.runLocal("start-node --node 3");
    waitForInSyncReplicas(1, 3);
    assertThat(describePartition().leader()).isNotNull();
  }

  private void startCluster(int nodeCount) throws Exception {
    cluster = new TestCluster(directory);
    cluster.startCluster(nodeCount, 1);
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
  }

  private void createReplicatedTopic() throws Exception {
    var topic = new NewTopic("auth", 1, (short) 3).configs(Map.of("min.insync.replicas", "2"));
    admin.createTopics(List.of(topic)).all().get();
  }

  private void waitForInSyncReplicas(Integer... expectedNodeIds) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(describePartition().isr())
                    .extracting(Node::id)
                    .containsExactly(expectedNodeIds));
  }

  private TopicPartitionInfo describePartition() throws Exception {
    return admin
        .describeTopics(List.of("auth"))
        .allTopicNames()
        .get()
        .get("auth")
        .partitions()
        .getFirst();
  }
}
