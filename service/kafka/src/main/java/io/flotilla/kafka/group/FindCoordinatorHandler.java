package io.flotilla.kafka.group;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.OffsetsTopic;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.log.ClusterView.Broker;
import io.flotilla.common.log.Route;
import io.flotilla.common.log.Topic;
import io.flotilla.common.security.Permission;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Brokers;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.Transactions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.Errors;

/**
 * FindCoordinator. A group's coordinator leads its partition of the offsets topic, which the first
 * such request creates. Transactions are refused with a code that clients do not retry.
 */
public final class FindCoordinatorHandler implements ApiHandler {
  private static final byte GROUP_KEY_TYPE = 0;
  private static final byte TRANSACTION_KEY_TYPE = 1;
  private static final int FIRST_BATCHED_VERSION = 4;

  /** Short, because the later requests of the connection wait too and do not need the catalog. */
  private static final long CREATION_WAIT_MILLIS = 500;

  private final Backend backend;

  public FindCoordinatorHandler(Backend backend) {
    this.backend = backend;
  }

  @Override
  public void handleRequest(Request request) {
    FindCoordinatorRequestData body = request.parseBody(FindCoordinatorRequestData::new);
    if (body.keyType() == GROUP_KEY_TYPE) {
      request.client().profile.recordGroupLookup();
    }
    List<String> keys =
        request.version() < FIRST_BATCHED_VERSION ? List.of(body.key()) : body.coordinatorKeys();
    if (body.keyType() != GROUP_KEY_TYPE
        || backend.getView().getTopics().containsKey(OffsetsTopic.NAME)
        || keys.stream().noneMatch(key -> request.isGroupAllowed(Permission.DESCRIBE, key))) {
      sendResponse(request, body.keyType(), keys);
      return;
    }
    ConsumerGroupService service = backend.requireConsumerGroups();
    var creation = new CompletableFuture<Boolean>();
    request
        .getConnection()
        .submitToNodeThread(() -> service.createOffsetsTopic(() -> creation.complete(true)));
    Runnable respond = () -> request.runIfOpen(() -> sendResponse(request, body.keyType(), keys));
    var _ =
        creation
            .completeOnTimeout(false, CREATION_WAIT_MILLIS, TimeUnit.MILLISECONDS)
            .thenRun(() -> request.getConnection().submitFromOtherThread(respond));
  }

  private void sendResponse(Request request, byte keyType, List<String> keys) {
    List<Coordinator> coordinators =
        keys.stream().map(key -> findCoordinator(request, keyType, key).setKey(key)).toList();
    var response = new FindCoordinatorResponseData();
    if (request.version() < FIRST_BATCHED_VERSION) {
      Coordinator coordinator = coordinators.getFirst();
      response
          .setErrorCode(coordinator.errorCode())
          .setErrorMessage(coordinator.errorMessage())
          .setNodeId(coordinator.nodeId())
          .setHost(coordinator.host())
          .setPort(coordinator.port());
    } else {
      response.setCoordinators(coordinators);
    }
    request.sendResponse(response);
    if (backend.getView().getConnectivity().isolated()) {
      request.client().recordFailedDiscovery();
    }
  }

  private Coordinator findCoordinator(Request request, byte keyType, String groupId) {
    if (keyType == TRANSACTION_KEY_TYPE) {
      return createRefusal(
          request.client().profile.hidesAuthorizationMessage()
              ? Errors.UNSUPPORTED_VERSION
              : Transactions.ERROR,
          Transactions.MESSAGE);
    }
    if (keyType != GROUP_KEY_TYPE) {
      return createRefusal(
          Errors.INVALID_REQUEST,
          "keyType=%d is not supported; use a classic consumer group".formatted(keyType));
    }
    if (!request.isGroupAllowed(Permission.DESCRIBE, groupId)) {
      return createRefusal(Errors.GROUP_AUTHORIZATION_FAILED, "No ACL allows this consumer group");
    }
    ClusterView view = backend.getView();
    Topic topic = view.getTopics().get(OffsetsTopic.NAME);
    Route route =
        topic == null
            ? null
            : view.findRoute(topic.partitionIds()[OffsetsTopic.getPartitionIndex(groupId)]);
    Broker broker = Brokers.findBroker(view, Brokers.getLeaderId(view, route));
    return broker == null
        ? createRefusal(
            Errors.COORDINATOR_NOT_AVAILABLE,
            "The group's partition of %s has no leader yet".formatted(OffsetsTopic.NAME))
        : new Coordinator()
            .setNodeId(broker.nodeId())
            .setHost(broker.host())
            .setPort(broker.port());
  }

  private static Coordinator createRefusal(Errors error, String message) {
    return new Coordinator()
        .setErrorCode(error.code())
        .setErrorMessage(message)
        .setNodeId(Brokers.NO_NODE)
        .setPort(-1);
  }
}
