package io.flotilla.node.read;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.OwnershipQuery;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.replica.Replica;
import java.util.List;
import java.util.function.Consumer;

/** Serves {@link OwnershipQuery}. */
public record OwnershipQueryHandler(
    PartitionRouter.ReplicaLookup replicas, PartitionRouter router) {
  public void serveEndpoint(Messenger messenger) {
    messenger.serve(
        OwnershipQuery.ENDPOINT, (_, query, responder) -> handleQuery(query, responder));
  }

  private void handleQuery(OwnershipQuery query, Consumer<GroupResponse> responder) {
    Replica replica = replicas.findReplica(query.groupId());
    if (replica == null) {
      responder.accept(new GroupResponse.NotLeader(GroupResponse.NO_LEADER));
    } else if (!replica.isLeading()) {
      responder.accept(replica.createRedirect());
    } else {
      replica.confirmRead(
          confirmed ->
              responder.accept(
                  confirmed ? createResult(replica, query) : replica.createRedirect()));
    }
  }

  private GroupResponse createResult(Replica replica, OwnershipQuery query) {
    List<Integer> ownedIds =
        query.partitionIds().stream()
            .filter(partitionId -> replica.getGroup().equals(router.findServingGroup(partitionId)))
            .toList();
    return new GroupResponse.Encoded(
        OwnershipQuery.Result.CODEC.encode(new OwnershipQuery.Result(ownedIds)));
  }
}
