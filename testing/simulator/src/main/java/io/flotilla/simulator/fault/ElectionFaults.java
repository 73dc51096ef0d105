package io.flotilla.simulator.fault;

import io.flotilla.raft.RaftMessage;
import io.flotilla.simulator.cluster.SendListener;
import io.flotilla.simulator.cluster.SentMessage;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Faults in the middle of an election, which is too short to be hit by chance. Each stops a leader
 * and then reacts to the votes that follow.
 */
final class ElectionFaults {
  private final SimulatedCluster cluster;
  private final Targets targets;
  private final NetworkFaults network;

  ElectionFaults(SimulatedCluster cluster, Targets targets, NetworkFaults network) {
    this.cluster = cluster;
    this.targets = targets;
    this.network = network;
  }

  List<Fault> listFaults() {
    return List.of(
        () ->
            disturbElections(
                "Fault power loss after a vote", SentMessage::isGrantedVote, this::cyclePower),
        () ->
            disturbElections(
                "Fault isolation of candidates",
                ElectionFaults::isVoteRequest,
                this::isolateBriefly));
  }

  private static boolean isVoteRequest(SentMessage sent) {
    return sent.message() instanceof RaftMessage.VoteRequest request
        && request.kind() != RaftMessage.VoteKind.PRE_VOTE;
  }

  private Runnable disturbElections(
      String name, Predicate<SentMessage> trigger, Consumer<SimulatedNode> action) {
    cluster.getLog().recordEvent(name);
    SendListener listener =
        (sender, messages) -> {
          if (messages.stream().anyMatch(trigger) && cluster.getRandom().nextBoolean()) {
            action.accept(sender);
          }
        };
    cluster.addSendListener(listener);
    isolateBriefly(targets.pickNode());
    return () -> cluster.removeSendListener(listener);
  }

  private void cyclePower(SimulatedNode node) {
    cluster.getSimulation().schedule(0, node.getMachine()::losePower);
    cluster.scheduleWithin(1, 100, node::start);
  }

  /** The delay lets a candidate win and replicate some entries first, or not. */
  private void isolateBriefly(SimulatedNode node) {
    cluster.scheduleWithin(
        0, 5, () -> cluster.scheduleWithin(400, 1_200, network.isolateNodes(List.of(node))));
  }
}
