package io.flotilla.simulator.invariant;

import io.flotilla.node.replica.Replica;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** All replicas of a group apply the same entry at an index. */
final class AppliedEntriesAgree implements Invariant {
  /** By group ID: the terms of the applied entries that were seen, by index. */
  private final Map<Integer, NavigableMap<Long, Long>> appliedTerms = new HashMap<>();

  @Override
  public void inspectReplica(SimulatedNode node, Replica replica) {
    NavigableMap<Long, Long> terms =
        appliedTerms.computeIfAbsent(replica.getGroupId(), _ -> new TreeMap<>());
    long index = replica.getAppliedIndex();
    long term = replica.getAppliedTerm();
    // Terms never decrease along a log, so the neighbors bound an index that was not seen.
    Map.Entry<Long, Long> floor = terms.floorEntry(index);
    Map.Entry<Long, Long> ceiling = terms.ceilingEntry(index);
    if ((floor != null && floor.getValue() > term)
        || (ceiling != null && ceiling.getValue() < term)) {
      throw new PromiseViolation(
          "Replicas apply different entries",
          "groupId=%d index=%d term=%d floor=%s ceiling=%s"
              .formatted(replica.getGroupId(), index, term, floor, ceiling));
    }
    terms.put(index, term);
  }
}
