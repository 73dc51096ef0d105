package io.flotilla.cluster.protocol;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import java.util.List;

/** Asks a data group's leader which of {@code partitionIds} it owns after a ReadIndex check. */
public record OwnershipQuery(int groupId, List<Integer> partitionIds) {
  /** Served by every node. Answers NotLeader, or Encoded {@link Result}. */
  public static final Endpoint<OwnershipQuery, GroupResponse> ENDPOINT =
      Endpoint.create(
          "query-ownership", Lane.REPLICATION, OwnershipQuery.class, GroupResponse.class);

  /** The queried partitions that the group owns. */
  public record Result(List<Integer> ownedPartitionIds) {
    public static final Codec<Result> CODEC = Codec.create(Result.class);
  }
}
