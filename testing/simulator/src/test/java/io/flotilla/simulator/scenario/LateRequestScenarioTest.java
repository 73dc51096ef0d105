package io.flotilla.simulator.scenario;

import static io.flotilla.simulator.scenario.ScenarioCluster.TOPIC_NAME;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Role;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.simulator.cluster.SimulatedSender;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request that its sender has given up has no effect after the sender's next one. */
final class LateRequestScenarioTest extends ScenarioBase {
  private static final AdminRequest SHORTEN_RETENTION =
      new AdminRequest.AlterTopic(TOPIC_NAME, 1_000L, null);
  private static final AdminRequest KEEP_FOREVER =
      new AdminRequest.AlterTopic(TOPIC_NAME, -1L, null);
  private static final AdminRequest DESCRIBE_TOPIC = new AdminRequest.DescribeTopic(TOPIC_NAME);
  private static final AdminRequest DELETE_TOPIC = new AdminRequest.DeleteTopic(TOPIC_NAME, null);

  private SimulatedNode slowNode;

  @BeforeEach
  void selectNodes() {
    slowNode = cluster.listVoters(DESTINATION).getLast();
    cluster.setAdminNode(cluster.waitForLeader(SOURCE));
  }

  @Test
  void delayedRetentionChangeDoesNotUndoNextOne() {
    List<PeerFrames.Frame> delayedFrames = abandonRequest(SHORTEN_RETENTION);
    executeRequest(KEEP_FOREVER);

    assertNoEffect(delayedFrames, DESCRIBE_TOPIC);
  }

  @Test
  void delayedGrantDoesNotUndoRevocation() {
    List<Grant> grants = List.of(new Grant(ResourceType.TOPIC, "*", Permission.READ));
    executeRequest(
        new AdminRequest.ChangeAccess(new AccessChange.CreateUser("u", Role.NONE, List.of())));
    var grant = new AdminRequest.ChangeAccess(new AccessChange.AddGrants("u", grants));
    List<PeerFrames.Frame> delayedFrames = abandonRequest(grant);
    executeRequest(grant);
    executeRequest(new AdminRequest.ChangeAccess(new AccessChange.RemoveGrants("u", grants)));

    assertNoEffect(delayedFrames, new AdminRequest.ListUsers());
  }

  @Test
  void delayedSettingDoesNotUndoNextOne() {
    List<PeerFrames.Frame> delayedFrames =
        abandonRequest(new AdminRequest.SetSetting(ClusterSetting.DEAD_NODE_DELAY, 5_000L));
    executeRequest(new AdminRequest.SetSetting(ClusterSetting.DEAD_NODE_DELAY, null));

    assertNoEffect(delayedFrames, new AdminRequest.ListSettings());
  }

  @Test
  void delayedResumptionDoesNotUndoPause() {
    long operationId = sealMove();
    List<PeerFrames.Frame> delayedFrames =
        abandonRequest(new AdminRequest.ControlOperation(operationId, AdminRequest.Action.RESUME));
    executeRequest(new AdminRequest.ControlOperation(operationId, AdminRequest.Action.PAUSE));

    frames.replayFrames(delayedFrames);
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.getOperation(operationId).state()).isEqualTo(OperationState.PAUSED);
  }

  @Test
  void delayedCancellationDoesNotUndoPause() {
    long operationId = sealMove();
    List<PeerFrames.Frame> delayedFrames =
        abandonRequest(new AdminRequest.ControlOperation(operationId, AdminRequest.Action.CANCEL));
    executeRequest(new AdminRequest.ControlOperation(operationId, AdminRequest.Action.PAUSE));

    frames.replayFrames(delayedFrames);
    cluster.runFor(ofSeconds(1));

    assertThat(cluster.getOperation(operationId).state()).isEqualTo(OperationState.PAUSED);
  }

  @Test
  void delayedMaintenanceDoesNotUndoRequestThatChangedNothing() {
    List<Integer> nodeIds = List.of(slowNode.getNodeId());
    List<PeerFrames.Frame> delayedFrames =
        abandonRequest(new AdminRequest.SetMaintenance(nodeIds, "", true));
    executeRequest(new AdminRequest.SetMaintenance(nodeIds, "", false));

    assertNoEffect(delayedFrames, new AdminRequest.ListProblems());
  }

  @Test
  void delayedCreationDoesNotUndoDeletion() {
    var creation = new AdminRequest.CreateTopics("id", List.of("scratch"), 1);
    List<PeerFrames.Frame> delayedFrames = abandonRequest(creation);
    executeRequest(creation);
    executeRequest(new AdminRequest.DeleteTopic("scratch", null));

    assertNoEffect(delayedFrames, new AdminRequest.ListTopics());
  }

  @Test
  void delayedDeletionExpiresWithoutAnotherChange() {
    List<PeerFrames.Frame> delayedFrames = abandonRequest(DELETE_TOPIC);
    cluster.runFor(ofSeconds(2));

    assertNoEffect(delayedFrames, new AdminRequest.ListTopics());
  }

  @Test
  void duplicateOfRefusedOperationExpires() {
    var retirement =
        new AdminRequest.SubmitOperation(
            "id", new OperationSpec.Resize(3, List.of(1, 2, 3, 4, 5, 6, 7)), false);
    List<PeerFrames.Frame> delayedFrames = abandonRequest(retirement);
    cluster.executeAdminRequest(retirement, AdminResponse.Failure.class);
    cluster.addNodes(7);
    cluster.runFor(ofSeconds(10));

    assertNoEffect(delayedFrames, new AdminRequest.ListOperations());
  }

  @Test
  void nextCatalogLeaderRefusesDelayedRequest() {
    List<PeerFrames.Frame> delayedFrames = abandonRequest(DELETE_TOPIC);
    SimulatedNode successor = cluster.listVoters(CATALOG).getLast();
    cluster.transferLeadership(CATALOG, successor);

    assertNoEffect(
        delayedFrames.stream().map(frame -> frame.redirectTo(successor)).toList(),
        new AdminRequest.ListTopics());
  }

  @Test
  void isolatedNodeDropsRequestOfClosedConnection() {
    cluster.isolateNode(slowNode);
    var sender = new SimulatedSender(cluster.getSimulation());
    CompletableFuture<AdminResponse> response = sendRequest(DELETE_TOPIC, sender);
    cluster.runFor(ofMillis(500));
    sender.closeConnection();
    cluster.getNetwork().heal();

    assertUnavailable(response, "given it up");
    executeRequest(DESCRIBE_TOPIC);
  }

  @Test
  void requestOfSilentSenderDoesNotUndoChangeOfEarlierLeader() {
    cluster.isolateNode(slowNode);
    CompletableFuture<AdminResponse> response =
        sendRequest(SHORTEN_RETENTION, new SimulatedSender(cluster.getSimulation()));
    cluster.runFor(ofSeconds(2));
    executeRequest(KEEP_FOREVER);
    cluster.transferLeadership(CATALOG, cluster.listVoters(CATALOG).getLast());
    cluster.getNetwork().heal();

    assertUnavailable(response, "topic '" + TOPIC_NAME + "'");
    assertThat(
            cluster
                .executeAdminRequest(DESCRIBE_TOPIC, AdminResponse.TopicDescription.class)
                .retentionMs())
        .isEqualTo(-1);
  }

  @Test
  void waitingRequestOutlastsOutageAndChangesOfOtherTopics() {
    cluster.isolateNode(slowNode);
    CompletableFuture<AdminResponse> response =
        sendRequest(KEEP_FOREVER, new SimulatedSender(cluster.getSimulation()));
    cluster.runFor(ofSeconds(2));
    cluster.createTopic("other", 1);
    cluster.transferLeadership(CATALOG, cluster.listVoters(CATALOG).getLast());
    cluster.getNetwork().heal();

    assertThat(cluster.waitForResult(response)).isInstanceOf(AdminResponse.TopicDescription.class);
  }

  @Test
  void concurrentChangesOfOneTopicAllSucceed() {
    List<CompletableFuture<AdminResponse>> responses =
        LongStream.range(0, 20)
            .mapToObj(
                index ->
                    sendRequest(
                        new AdminRequest.AlterTopic(TOPIC_NAME, null, (1L << 40) + index),
                        new SimulatedSender(cluster.getSimulation())))
            .toList();

    assertThat(responses.stream().map(cluster::waitForResult))
        .hasOnlyElementsOfType(AdminResponse.TopicDescription.class);
  }

  /** Returns the frames that would have carried {@code request} to the catalog's leader. */
  private List<PeerFrames.Frame> abandonRequest(AdminRequest request) {
    List<PeerFrames.Frame> droppedFrames = frames.dropFrames(PeerFrames.Frame::isCatalogRequest);
    var sender = new SimulatedSender(cluster.getSimulation());
    var _ = sendRequest(request, sender);
    cluster.waitUntil(() -> !droppedFrames.isEmpty());
    sender.closeConnection();
    // The node's own retransmissions must not deliver the request before the test does.
    frames.stopDropping();
    frames.dropFrames(
        frame ->
            frame.isCatalogRequest()
                && frame.senderAddress().equals(slowNode.getMachine().getAddress())
                && droppedFrames.stream().noneMatch(dropped -> dropped.hasSameCall(frame)));
    return droppedFrames;
  }

  private CompletableFuture<AdminResponse> sendRequest(
      AdminRequest request, SimulatedSender sender) {
    CompletableFuture<AdminResponse> response = new CompletableFuture<>();
    slowNode.findNode().getAdminClient().bindSender(sender).execute(request, response::complete);
    return response;
  }

  private AdminResponse executeRequest(AdminRequest request) {
    AdminResponse response = cluster.executeAdminRequest(request, AdminResponse.class);
    assertThat(response).isNotInstanceOf(AdminResponse.Failure.class);
    return response;
  }

  private void assertNoEffect(List<PeerFrames.Frame> delayedFrames, AdminRequest query) {
    AdminResponse expected = executeRequest(query);
    frames.replayFrames(delayedFrames);
    cluster.runFor(ofSeconds(2));
    assertThat(executeRequest(query)).isEqualTo(expected);
  }

  private void assertUnavailable(CompletableFuture<AdminResponse> response, String expectedText) {
    assertThat(cluster.waitForResult(response))
        .isInstanceOfSatisfying(
            AdminResponse.Failure.class,
            failure -> {
              assertThat(failure.kind()).isEqualTo(AdminResponse.FailureKind.UNAVAILABLE);
              assertThat(failure.message()).contains(expectedText);
            });
  }
}
