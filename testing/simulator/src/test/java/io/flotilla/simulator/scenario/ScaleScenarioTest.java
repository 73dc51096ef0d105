package io.flotilla.simulator.scenario;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.common.runtime.OpenFileLimits;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Production nodes with the default tuning, one group per three nodes, and 100 partitions per node.
 * Tasks take no simulated time, so the limits are on frames and bytes. {@code -Dscale.nodeCount=N}
 * sets the size.
 */
class ScaleScenarioTest {
  private static final int NODE_COUNT = Integer.getInteger("scale.nodeCount", 60);
  private static final int TOTAL_NODE_COUNT = NODE_COUNT * 11 / 10;

  /** What a relay sends in constant change, and what each node asks for in any case. */
  private static final long MAX_FRAMES_PER_SECOND = 6_000 + 12L * TOTAL_NODE_COUNT;

  private static final long MAX_BYTES_PER_SECOND = 60_000_000;

  private record SenderSecond(String address, long second) {}

  private final ScenarioCluster cluster =
      new ScenarioCluster(1, FormatVersion.LATEST, ScaleScenarioTest::createTuning);
  private final Map<SenderSecond, Long> frameCounts = new HashMap<>();
  private final Map<SenderSecond, Long> byteCounts = new HashMap<>();

  @Test
  void growsWithoutCatalogElectionAndSurvivesLossOfTenth() {
    cluster.initializeNodes(NODE_COUNT, NODE_COUNT / 3);
    List<ScenarioClient> clients = cluster.createTopic("events", 100 * NODE_COUNT);
    cluster.runFor(ofSeconds(8));
    assertThat(getStatus().catalog().voters()).hasSize(5);
    cluster.getNetwork().setFrameFilter((address, _, _, frame) -> countFrame(address, frame));
    long term = getStatus().catalog().term();
    cluster.runFor(ofSeconds(2));
    checkTraffic("idle");

    for (int index = NODE_COUNT; index < TOTAL_NODE_COUNT; index++) {
      cluster.startNewNodes(1);
      cluster.runFor(ofMillis(50));
    }
    cluster.runFor(ofSeconds(2));
    assertThat(getStatus().nodes()).hasSize(TOTAL_NODE_COUNT);
    checkTraffic("join");
    cluster.waitForSuccess(
        cluster.submitOperation(new OperationSpec.Resize(TOTAL_NODE_COUNT / 3, List.of())));
    checkTraffic("resize");
    AdminResponse.Status status = getStatus();
    assertThat(status.catalog().term()).isEqualTo(term);

    List<Integer> failedIds = chooseFailedNodeIds(status);
    List<ScenarioClient> survivors = selectClientPerSurvivingGroup(clients, failedIds);
    failedIds.forEach(nodeId -> cluster.getNode(nodeId).getMachine().losePower());
    Duration stall = cluster.measureDuration(() -> appendToAll(survivors));
    Duration statusDelay = cluster.measureDuration(this::getStatus);
    System.out.printf("Cost: failure: stall=%s statusDelay=%s%n", stall, statusDelay);
    cluster.runFor(ofSeconds(3));

    assertThat(survivors).hasSizeGreaterThan(status.groups().size() * 8 / 10);
    assertThat(stall).isLessThan(ofSeconds(2));
    assertThat(statusDelay).isLessThan(ofSeconds(1));
    assertThat(getStatus().catalog().term()).isGreaterThan(term);
    checkTraffic("failure");
  }

  @Test
  void keepsLeaderOfLargeCatalogThroughShortSilence() {
    cluster.initializeNodes(250, 1);
    cluster.runFor(ofSeconds(3));
    long term = getStatus().catalog().term();

    cluster.isolateNode(cluster.waitForLeader(CATALOG_GROUP_ID));
    cluster.runFor(ofMillis(650));
    cluster.getNetwork().heal();
    cluster.runFor(ofSeconds(2));

    assertThat(getStatus().catalog().term()).isEqualTo(term);
  }

  /** Has the default tuning, apart from the memory and the disk space that a node preallocates. */
  private static NodeTuning createTuning(RandomGenerator random) {
    NodeTuning defaults = NodeTuning.createDefault(1L << 30, new OpenFileLimits(65_536));
    NodeTuning small = NodeTuning.createSmall(random);
    Set<String> smallNames = Set.of("wal", "store", "logTailBytes", "reservedDiskBytes");
    List<Object> values = new ArrayList<>();
    try {
      for (RecordComponent component : NodeTuning.class.getRecordComponents()) {
        values.add(
            component
                .getAccessor()
                .invoke(smallNames.contains(component.getName()) ? small : defaults));
      }
      return (NodeTuning) NodeTuning.class.getConstructors()[0].newInstance(values.toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot create a NodeTuning", e);
    }
  }

  private AdminResponse.Status getStatus() {
    cluster.setAdminNode(
        cluster.listNodes().reversed().stream()
            .filter(node -> node.findNode() != null)
            .findFirst()
            .orElseThrow());
    return cluster.executeAdminRequest(new AdminRequest.GetStatus(), AdminResponse.Status.class);
  }

  /** Returns the catalog's leader, and random nodes without a catalog replica. */
  private List<Integer> chooseFailedNodeIds(AdminResponse.Status status) {
    List<Integer> nodeIds =
        new ArrayList<>(cluster.listNodes().stream().map(SimulatedNode::getNodeId).toList());
    nodeIds.removeAll(status.catalog().voters());
    Collections.shuffle(nodeIds, new Random(1));
    nodeIds.addFirst(cluster.waitForLeader(CATALOG_GROUP_ID).getNodeId());
    return nodeIds.subList(0, TOTAL_NODE_COUNT / 10);
  }

  private List<ScenarioClient> selectClientPerSurvivingGroup(
      List<ScenarioClient> clients, List<Integer> failedIds) {
    var view = cluster.getNode(1).findNode().getClusterView();
    Set<Integer> failed = Set.copyOf(failedIds);
    Map<Integer, ScenarioClient> clientsByGroup = new TreeMap<>();
    clients.forEach(
        client -> clientsByGroup.put(view.findRoute(client.getPartitionId()).groupId(), client));
    clientsByGroup
        .keySet()
        .removeIf(id -> view.getVoterNodeIds(id).stream().filter(failed::contains).count() > 1);
    return List.copyOf(clientsByGroup.values());
  }

  /** Also waits until every running node routes each of the partitions to a running node. */
  private void appendToAll(List<ScenarioClient> clients) {
    cluster.waitForResult(
        CompletableFuture.allOf(
            clients.stream()
                .map(client -> client.sendWithRetries(client.createBatch()))
                .toArray(CompletableFuture[]::new)));
    for (SimulatedNode node : cluster.listNodes()) {
      for (ScenarioClient client : clients) {
        cluster.waitUntil(() -> node.findNode() == null || hasRunningLeader(node, client));
      }
    }
  }

  private boolean hasRunningLeader(SimulatedNode node, ScenarioClient client) {
    int leaderNodeId =
        node.findNode().getClusterView().findRoute(client.getPartitionId()).leaderNodeId();
    return cluster.getNode(leaderNodeId).findNode() != null;
  }

  private boolean countFrame(String senderAddress, byte[] frame) {
    long second = Duration.ofNanos(cluster.getSimulation().getNanoTime()).toSeconds();
    var key = new SenderSecond(senderAddress, second);
    frameCounts.merge(key, 1L, Long::sum);
    byteCounts.merge(key, (long) frame.length, Long::sum);
    return true;
  }

  private void checkTraffic(String phase) {
    long maxFrameCount = Collections.max(frameCounts.values());
    long maxByteCount = Collections.max(byteCounts.values());
    System.out.printf(
        "Cost: %s: busiest second of a node: frameCount=%d byteCount=%d%n",
        phase, maxFrameCount, maxByteCount);
    assertThat(maxFrameCount).as(phase).isLessThan(MAX_FRAMES_PER_SECOND);
    assertThat(maxByteCount).as(phase).isLessThan(MAX_BYTES_PER_SECOND);
    frameCounts.clear();
    byteCounts.clear();
  }
}
