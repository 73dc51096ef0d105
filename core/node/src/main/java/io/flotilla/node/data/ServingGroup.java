package io.flotilla.node.data;

import io.flotilla.common.log.Route;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;

/** A local replica of a data group, as the requests for its partitions see it. */
public interface ServingGroup {
  Replica getReplica();

  /** A snapshot replaces the returned object. */
  GroupState getState();

  /** Returns the offset below which all records are older than {@code ageMillis}. */
  long getExpiredEndOffset(OwnedPartition partition, long ageMillis);

  /** On the leader: returns the route of an owned partition. */
  Route getRoute(int partitionId);
}
