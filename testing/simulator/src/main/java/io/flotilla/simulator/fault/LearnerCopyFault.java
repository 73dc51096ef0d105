package io.flotilla.simulator.fault;

import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Member;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Drops segment bytes on their way to a learner that has installed its snapshot. The learner keeps
 * up with the log, but lacks the history that the voters adopt meanwhile.
 */
final class LearnerCopyFault implements Fault {
  /** Several promotion intervals. */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final SimulatedCluster cluster;
  private final MessageFaults messageFaults;
  private final Map<Member, Long> stallEndNanos = new HashMap<>();

  LearnerCopyFault(SimulatedCluster cluster, MessageFaults messageFaults) {
    this.cluster = cluster;
    this.messageFaults = messageFaults;
  }

  @Override
  public Runnable inject() {
    return messageFaults.dropFrames(
        (_, recipientAddress, _, frame) ->
            MessageFaults.isResponseOf("transfer.ranges", frame)
                && cluster.getNode(recipientAddress).listReplicas().stream()
                    .anyMatch(this::isStalledLearner));
  }

  private boolean isStalledLearner(Replica replica) {
    return replica.getAppliedIndex() > 0
        && replica.getAppliedConfiguration().isLearner(replica.getMember())
        && cluster.getNanoTime()
            < stallEndNanos.computeIfAbsent(replica.getMember(), this::beginStall);
  }

  /** Returns the end time of the stall. */
  private long beginStall(Member learner) {
    cluster.getLog().recordEvent("Fault stalled copy to a learner: {}", learner);
    return cluster.getNanoTime() + cluster.getRandom().nextLong(MAX_STALL_NANOS);
  }
}
