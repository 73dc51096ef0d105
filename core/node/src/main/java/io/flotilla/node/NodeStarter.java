package io.flotilla.node;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.FullStopBarrier;
import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.storage.reserve.ReservingRuntime;
import java.io.IOException;
import java.util.List;

/**
 * A node that has read its identity, but has not opened its storage. Confined to the node thread.
 */
public final class NodeStarter {
  private final NodeTuning tuning;
  private final ReservingRuntime runtime;
  private final Messenger messenger;
  private final Cluster cluster;

  /**
   * Blocks.
   *
   * @throws IOException with a message for the operator
   */
  public NodeStarter(NodeOptions options, NodeRuntime processRuntime) throws IOException {
    tuning = options.tuning();
    runtime = new ReservingRuntime(processRuntime, tuning.reservedDiskBytes());
    messenger = Messenger.create(options.nodeId(), options.peerAddress(), runtime);
    cluster = Cluster.recover(options.createClusterOptions(), runtime, messenger);
  }

  /** See {@link FullStopBarrier#waitUntilOpen}. */
  public void waitUntilStartable(List<Integer> lostNodeIds, Runnable onStartable) {
    cluster.getFullStopBarrier().waitUntilOpen(lostNodeIds, onStartable);
  }

  /**
   * Recovers the node from its disks, which blocks, and starts it. If the cluster later refuses the
   * node, a task of the node thread throws {@link NodeRefusedException}.
   *
   * @throws IOException with a message for the operator
   */
  public Node startNode() throws IOException {
    if (!cluster.getFullStopBarrier().isOpen()) {
      throw new InvariantViolationError(
          "startNode before waitUntilStartable: nodeId=" + messenger.getLocalNodeId());
    }
    return Node.start(tuning, runtime, messenger, cluster);
  }
}
