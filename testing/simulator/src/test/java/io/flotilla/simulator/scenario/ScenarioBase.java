package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.runtime.Lane;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nine production nodes: the catalog, a source group and a destination group, each on three nodes
 * of its own. The source owns the partition of {@link #client}. Every scenario ends by reading that
 * partition back. {@code -Dscenario.seedCount=N} runs more seeds, and {@code -Dscenario.printLog}
 * prints the nodes' logs.
 */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
abstract class ScenarioBase {
  static final int CATALOG = Topology.CATALOG_GROUP_ID;
  static final int SOURCE = 2;
  static final int DESTINATION = 3;

  /** The limit on the pause of a partition, and on the wait for an error. */
  static final Duration MAX_PAUSE = ofSeconds(2);

  @Parameter long seed;
  ScenarioCluster cluster;
  PeerFrames frames;
  ScenarioClient client;
  private int partitionIndex;
  private int partitionId;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("scenario.seedCount", 2));
  }

  @BeforeEach
  void createCluster() {
    cluster = new ScenarioCluster(seed, getFormatVersion());
    frames = PeerFrames.install(cluster.getNetwork());
    cluster.initializeNodes(3, 1);
    cluster.addNodes(6);
    cluster.waitForSuccess(cluster.submitOperation(new OperationSpec.Resize(3, List.of())));
    List<ScenarioClient> clients = cluster.createTopic(TOPIC_NAME, 3);
    client = selectClients(clients, SOURCE).getFirst();
    partitionId = client.getPartitionId();
    partitionIndex = clients.indexOf(client);
    client.appendBatches(20);
  }

  @AfterEach
  void verifyLog() {
    client.stopLoad();
    client.appendBatches(1);
    client.assertCompleteLog(client::findLeader);
  }

  int getFormatVersion() {
    return FormatVersion.LATEST;
  }

  /** Returns the replicated state on the leader of {@code groupId}. */
  <R extends AdminResponse> R setMaintenance(
      SimulatedNode node, boolean enabled, Class<R> expectedType) {
    return cluster.executeAdminRequest(
        new AdminRequest.SetMaintenance(List.of(node.getNodeId()), "", enabled), expectedType);
  }

  GroupState getState(int groupId) {
    return ScenarioCluster.getState(cluster.waitForLeader(groupId), groupId);
  }

  /** Returns those of {@code clients} whose partition {@code groupId} owns. */
  List<ScenarioClient> selectClients(List<ScenarioClient> clients, int groupId) {
    GroupState state = getState(groupId);
    return clients.stream()
        .filter(candidate -> state.findPartition(candidate.getPartitionId()) != null)
        .toList();
  }

  /** Returns the partition as the leader of {@code groupId} has it, or null. */
  OwnedPartition findPartition(int groupId) {
    return getState(groupId).findPartition(partitionId);
  }

  long submitMove(int destinationGroupId) {
    return cluster.submitOperation(
        new OperationSpec.Move(List.of(TOPIC_NAME + ":" + partitionIndex), destinationGroupId));
  }

  /** Moves the partition and its history. */
  void movePartition(int destinationGroupId) {
    cluster.waitForSuccess(submitMove(destinationGroupId));
  }

  /** Starts a move and returns once {@code destinationGroupId} has activated it. */
  long activateMove(int destinationGroupId) {
    long operationId = submitMove(destinationGroupId);
    waitForOwnership(destinationGroupId, true);
    return operationId;
  }

  /** Starts a move to the destination and returns after its seal. Activate is being dropped. */
  long sealMove() {
    frames.dropFrames(frame -> frame.hasCommand(GroupCommand.Activate.class));
    long operationId = submitMove(DESTINATION);
    waitForOwnership(SOURCE, false);
    assertThat(findPartition(DESTINATION)).isNull();
    return operationId;
  }

  /** Holds a move between Prepare and Seal, until the returned frames are replayed. */
  List<PeerFrames.Frame> dropResponsesOfDestinationLeader() {
    SimulatedNode leader = cluster.waitForLeader(DESTINATION);
    return frames.dropFrames(frame -> frame.isCommandResponseOf(leader));
  }

  /**
   * Appends twice the log that a node keeps in memory, so that an absent member needs a snapshot.
   */
  void appendBeyondLogTail() {
    client.appendBytes(2 * cluster.getTuning().logTailBytes());
    cluster.runFor(ofMillis(200));
  }

  /** Makes {@code node} the leader, and reads the whole log from its own disk. */
  void assertLocalCopyIsComplete(SimulatedNode node, int groupId) {
    cluster.transferLeadership(groupId, node);
    frames.dropFrames(frame -> frame.lane() == Lane.BULK && frame.isAddressedTo(node));
    client.assertCompleteLog(() -> node);
    frames.stopDropping();
  }

  private void waitForOwnership(int groupId, boolean expectedOwnership) {
    SimulatedNode leader = cluster.waitForLeader(groupId);
    cluster.waitUntil(
        () ->
            (ScenarioCluster.getState(leader, groupId).findPartition(partitionId) != null)
                == expectedOwnership);
  }
}
