package io.flotilla.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.Transport;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each scenario ends with an append to the group, and a read of its whole log. */
final class OversizedFrameScenarioTest extends ScenarioBase {
  private final byte[] command =
      new GroupCommand.ExpireProducers(0, 0, new int[Transport.MAX_FRAME_BYTES / Integer.BYTES], 0)
          .encode();

  @Test
  void commandAboveFrameLimitIsRefused() {
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    Replica replica = ScenarioCluster.findReplica(leader, SOURCE);
    var applied = new CompletableFuture<Boolean>();

    ScenarioClient.sendRequest(leader, _ -> replica.propose(command, applied::complete));
    cluster.runFor(ofMillis(1));

    assertThat(applied).isCompletedWithValue(false);
    assertThat(replica.isLeading()).isTrue();
  }

  @Test
  void storedEntryAboveFrameLimitIsDiscardedAtRestart() {
    SimulatedNode leader = cluster.waitForLeader(SOURCE);
    Replica replica = ScenarioCluster.findReplica(leader, SOURCE);
    List<SimulatedNode> voters = cluster.listVoters(SOURCE);
    var durable = new CompletableFuture<Void>();
    var entryIndex = new CompletableFuture<Long>();
    ScenarioClient.sendRequest(leader, _ -> entryIndex.complete(replica.proposeEntry(command)));
    cluster.runFor(ofMillis(1));
    ScenarioClient.sendRequest(leader, _ -> replica.awaitDurableLog(() -> durable.complete(null)));
    cluster.waitForResult(durable);

    voters.forEach(node -> node.getMachine().crashProcess());
    cluster.startNode(leader);
    cluster.waitUntil(() -> ScenarioCluster.findReplica(leader, SOURCE) != null);

    assertThat(ScenarioCluster.findReplica(leader, SOURCE).findLastEntry().index())
        .isEqualTo(entryIndex.join() - 1);
    voters.stream().filter(node -> !node.equals(leader)).forEach(cluster::startNode);
  }
}
