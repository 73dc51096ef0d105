package io.flotilla.simulator.invariant;

import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Member;
import io.flotilla.simulator.cluster.SendListener;
import io.flotilla.simulator.cluster.SentMessage;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Passes the state and the messages of each sending node to all invariants. */
public final class InvariantMonitor implements SendListener {
  private record Version(long startNanos, long term, int leaderNodeId, long appliedIndex) {}

  private final List<Invariant> invariants;
  private final Map<Member, Version> inspectedVersions = new HashMap<>();

  private InvariantMonitor(SimulatedCluster cluster) {
    invariants =
        List.of(
            new RestartKeepsResponses(),
            new AcknowledgmentFollowsFsync(cluster::getNanoTime),
            new ManifestFollowsSegments(),
            new CommitIsDurable(),
            new AppliedEntriesAgree(),
            new VotersHoldHistory(cluster),
            new HoldersKeepHistory(cluster),
            new CancelledMovesStayUnsealed(),
            new RouteEpochsNeverDecrease(),
            RareStateCounter.create(cluster));
  }

  public static void install(SimulatedCluster cluster) {
    cluster.addSendListener(new InvariantMonitor(cluster));
  }

  @Override
  public void handleSend(SimulatedNode sender, List<SentMessage> messages) {
    for (Replica replica : sender.listReplicas()) {
      var version =
          new Version(
              sender.getStartNanos(),
              replica.getTerm(),
              replica.getLeaderNodeId(),
              replica.getAppliedIndex());
      if (!version.equals(inspectedVersions.put(replica.getMember(), version))) {
        invariants.forEach(invariant -> invariant.inspectReplica(sender, replica));
      }
    }
    for (SentMessage message : messages) {
      invariants.forEach(invariant -> invariant.inspectMessage(sender, message));
    }
  }
}
