package io.flotilla.simulator.invariant;

import io.flotilla.node.replica.Replica;
import io.flotilla.simulator.cluster.SentMessage;
import io.flotilla.simulator.cluster.SimulatedNode;

/** Observes the replicas of a run and throws {@link PromiseViolation}. */
interface Invariant {
  /**
   * Called before the node sends a frame, if the applied index, term or leader of {@code replica}
   * has changed or the node has restarted. So every state that affects another node is seen first.
   */
  default void inspectReplica(SimulatedNode node, Replica replica) {}

  default void inspectMessage(SimulatedNode node, SentMessage message) {}
}
