package io.flotilla.catalog.state;

import io.flotilla.cluster.protocol.GroupRequest;

/** A handoff that the catalog has begun and whose outcome it has not recorded. */
public record OpenMove(
    int partitionId, int epoch, int sourceGroupId, int destinationGroupId, long operationId) {
  public GroupRequest.Move toRequest() {
    return new GroupRequest.Move(partitionId, epoch);
  }
}
