package io.flotilla.node.divergence;

import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.node.replica.ReplicaTable;

/** The operations of a node's host that end a replica. */
public interface ReplicaRemover extends ReplicaTable {
  /** Ends the catch-up of the replica of {@code groupId}, if it has one. */
  void cancelCatchUp(int groupId);

  /** See {@link ControlEndpoints.DeleteReplica}. */
  void deleteReplica(int groupId, long replicaId, Runnable callback);
}
