package io.flotilla.node.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to the replicas of a node. */
public interface ReplicaTable {
  @Nullable Replica findReplica(int groupId);

  /** Returns a copy, so the caller may create or delete replicas while it iterates. */
  List<Replica> listReplicas();
}
