package io.flotilla.node.replica;

import java.util.ArrayList;
import java.util.List;

/**
 * The latest runs of a data directory, which a {@link Witness} can confirm or contradict.
 *
 * @param runs the oldest first
 * @param attestableReplicaIds the unverified replicas that can have lost writes only at the end of
 *     an unconfirmed run
 */
record RunHistory(List<Run> runs, List<Long> attestableReplicaIds) {
  static final long NO_START_ID = 0;
  static final RunHistory EMPTY = new RunHistory(List.of(), List.of());

  /** Above {@link Witness#MAX_RUN_COUNT}, so that a witness names no run that was dropped here. */
  private static final int MAX_RUN_COUNT = 64;

  /**
   * The lifetime of one process.
   *
   * @param lastSequence the end of the WAL at the next start
   * @param contactNodeIds the nodes that the process was in contact with last
   * @param unconfirmed whether the next start found no {@link VolatileMarker} for this run
   */
  record Run(long startId, long lastSequence, List<Integer> contactNodeIds, boolean unconfirmed) {}

  long getLastStartId() {
    return runs.isEmpty() ? NO_START_ID : runs.getLast().startId;
  }

  /** Returns the index of the run with {@code startId}, or -1. */
  int findRunIndex(long startId) {
    return runs.stream().map(Run::startId).toList().indexOf(startId);
  }

  List<Run> listUnconfirmedRuns() {
    return runs.stream().filter(Run::unconfirmed).toList();
  }

  /** Ends the history with the run at {@code index}. Later starts were interrupted. */
  RunHistory endRun(int index, long lastSequence, boolean unconfirmed) {
    List<Run> updated = new ArrayList<>(runs.subList(0, index + 1));
    Run run = updated.removeLast();
    updated.add(
        new Run(run.startId, lastSequence, run.contactNodeIds, run.unconfirmed || unconfirmed));
    return new RunHistory(updated, attestableReplicaIds);
  }

  RunHistory beginRun(long startId) {
    List<Run> updated = new ArrayList<>(runs);
    updated.add(new Run(startId, Long.MAX_VALUE, List.of(), /* unconfirmed= */ false));
    boolean unconfirmedRunDropped =
        updated.size() > MAX_RUN_COUNT && updated.removeFirst().unconfirmed;
    return new RunHistory(updated, attestableReplicaIds)
        .withAttestableReplicas(unconfirmedRunDropped ? List.of() : attestableReplicaIds);
  }

  /** Without {@code replicaIds}, no run needs a confirmation any more. */
  RunHistory withAttestableReplicas(List<Long> replicaIds) {
    return new RunHistory(
        runs.stream()
            .map(
                run ->
                    new Run(
                        run.startId,
                        run.lastSequence,
                        run.contactNodeIds,
                        run.unconfirmed && !replicaIds.isEmpty()))
            .toList(),
        replicaIds);
  }

  /** Sets the contacts of the last run. */
  RunHistory withContacts(List<Integer> nodeIds) {
    List<Run> updated = new ArrayList<>(runs);
    Run run = updated.removeLast();
    updated.add(new Run(run.startId, run.lastSequence, nodeIds, run.unconfirmed));
    return new RunHistory(updated, attestableReplicaIds);
  }
}
