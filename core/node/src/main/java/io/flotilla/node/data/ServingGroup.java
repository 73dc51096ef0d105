package io.flotilla.node.data;

import io.flotilla.common.log.Route;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupState;

/** A local replica of a data group, as the requests for its partitions see it. */
public interface ServingGroup {
  Replica getReplica();

  /** A snapshot replaces the returned object. */
  GroupState getState();

  /** On the leader: returns the route of an owned partition. */
  Route getRoute(int partitionId);
}
