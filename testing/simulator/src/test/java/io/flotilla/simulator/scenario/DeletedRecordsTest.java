package io.flotilla.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.checker.ProducedBatch;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** No file of an idle node keeps the bytes of deleted or expired records. */
@ParameterizedClass(name = "seed={0}")
@ValueSource(longs = {1, 2, 3, 4})
final class DeletedRecordsTest {
  /** The checksum and the following fields of a batch, which the server does not change. */
  private static final int SIGNATURE_POSITION = 17;

  private static final int SIGNATURE_BYTES = 44;

  @Parameter long seed;
  private final List<String> signatures = new ArrayList<>();
  private ScenarioCluster cluster;

  @BeforeEach
  void appendBatches() throws IOException {
    cluster = ScenarioCluster.createWithTopic(seed, 3, 1);
    ScenarioClient client = cluster.getClient(0);
    for (int index = 0; index < 100; index++) {
      ProducedBatch batch = client.createBatch();
      client.appendBatch(batch);
      signatures.add(new String(batch.bytes(), SIGNATURE_POSITION, SIGNATURE_BYTES, ISO_8859_1));
      if (index % 20 == 0) {
        cluster.runFor(ofSeconds(10));
      }
    }
    assertThat(listFilesWithRecords()).anyMatch(path -> path.startsWith("wal/"));
  }

  @Test
  void removesDeletedTopic() throws IOException {
    cluster.deleteTopic(ScenarioCluster.TOPIC_NAME);

    assertNoFileHasRecords();
  }

  @Test
  void removesExpiredRecords() throws IOException {
    cluster.executeAdminRequest(
        new AdminRequest.AlterTopic(ScenarioCluster.TOPIC_NAME, 5000L, null),
        AdminResponse.TopicDescription.class);

    assertNoFileHasRecords();
  }

  @Test
  void continuesAfterPowerLoss() throws IOException {
    cluster.deleteTopic(ScenarioCluster.TOPIC_NAME);
    cluster.waitUntil(
        () -> cluster.getNode(1).findNode().getSegmentStore().listSegments().isEmpty());

    cluster.restartAfterPowerLoss(cluster.listNodes());

    assertNoFileHasRecords();
  }

  @Test
  void removesReplacedLogOnlyAfterRebuild() throws IOException {
    cluster.listNodes().forEach(node -> node.getMachine().crashProcess());
    SimulatedDisk disk = cluster.getNode(1).getMachine().getDataDisk();
    disk.loseFile("replicas/registry");
    disk.loseFile("replicas/registry-copy");
    cluster.startNode(cluster.getNode(1));
    cluster.runFor(ofSeconds(60));
    assertThat(listFilesWithRecords()).anyMatch(path -> path.contains(".replaced-by-"));

    cluster.startNode(cluster.getNode(2));
    cluster.startNode(cluster.getNode(3));
    cluster.runFor(ofSeconds(30));
    cluster.deleteTopic(ScenarioCluster.TOPIC_NAME);

    assertNoFileHasRecords();
  }

  private void assertNoFileHasRecords() throws IOException {
    cluster.runFor(ofSeconds(60));
    assertThat(listFilesWithRecords()).isEmpty();
  }

  private List<String> listFilesWithRecords() throws IOException {
    List<String> paths = new ArrayList<>();
    for (SimulatedNode node : cluster.listNodes()) {
      SimulatedDisk disk = node.getMachine().getDataDisk();
      for (String path : disk.listAllFiles()) {
        var contents =
            new String(disk.copyRange(path, 0, (int) disk.getFileSize(path)), ISO_8859_1);
        if (signatures.stream().anyMatch(contents::contains)) {
          paths.add(path);
        }
      }
    }
    return paths;
  }
}
