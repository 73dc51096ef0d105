package io.flotilla.node.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest runs of a data directory, which a {@link PeerProgressTable} can confirm or contradict.
 *
 * @param runs the oldest first
 * @param attestableReplicaIds the unverified replicas that can have lost writes only at the end of
 *     an unconfirmed run
 * @param obsoleteStartIds the starts outside {@code runs} that expose no new rollback: those that
 *     were dropped for their age, and those that a handled rollback has lost
 */
record RunHistory(List<Run> runs, List<Long> attestableReplicaIds, List<Long> obsoleteStartIds) {
  static final long NO_START_ID = 0;
  static final RunHistory EMPTY = new RunHistory(List.of(), List.of(), List.of());

  private static final int MAX_RUN_COUNT = 64;
  private static final int MAX_OBSOLETE_START_COUNT = 4096;

  /**
   * The lifetime of one process.
   *
   * @param lastSequence the end of the WAL at the next start
   * @param contactNodeIds the nodes that the process was in contact with last
   * @param unconfirmed whether the next start found no {@link VolatileMarker} for this run
   * @param excludedNodeIds the nodes that rely on no lost write of this run, as a witness confirmed
   */
  record Run(
      long startId,
      long lastSequence,
      List<Integer> contactNodeIds,
      boolean unconfirmed,
      List<Integer> excludedNodeIds) {
    private Run excludeNode(int nodeId) {
      return new Run(
          startId,
          lastSequence,
          contactNodeIds,
          unconfirmed,
          Stream.concat(excludedNodeIds.stream(), Stream.of(nodeId)).distinct().toList());
    }
  }

  long getLastStartId() {
    return runs.isEmpty() ? NO_START_ID : runs.getLast().startId;
  }

  /** Returns the index of the run with {@code startId}, or -1. */
  int findRunIndex(long startId) {
    return runs.stream().map(Run::startId).toList().indexOf(startId);
  }

  /** Returns whether {@code startId} is that of a run or is obsolete. */
  boolean containsStart(long startId) {
    return findRunIndex(startId) >= 0 || obsoleteStartIds.contains(startId);
  }

  List<Run> listUnconfirmedRuns() {
    return runs.stream().filter(Run::unconfirmed).toList();
  }

  /** Ends the history with the run at {@code index}. Later starts were interrupted. */
  RunHistory endRun(int index, long lastSequence, boolean unconfirmed) {
    List<Run> updated = new ArrayList<>(runs.subList(0, index + 1));
    Run run = updated.removeLast();
    updated.add(
        new Run(
            run.startId,
            lastSequence,
            run.contactNodeIds,
            run.unconfirmed || unconfirmed,
            List.of()));
    return withRuns(updated);
  }

  RunHistory beginRun(long startId) {
    List<Run> updated = new ArrayList<>(runs);
    updated.add(new Run(startId, Long.MAX_VALUE, List.of(), /* unconfirmed= */ false, List.of()));
    if (updated.size() <= MAX_RUN_COUNT) {
      return withRuns(updated).withAttestableReplicas(attestableReplicaIds);
    }
    Run dropped = updated.removeFirst();
    return withRuns(updated)
        .addObsoleteStarts(List.of(dropped.startId))
        .withAttestableReplicas(dropped.unconfirmed ? List.of() : attestableReplicaIds);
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
                        run.unconfirmed && !replicaIds.isEmpty(),
                        run.excludedNodeIds))
            .toList(),
        replicaIds,
        obsoleteStartIds);
  }

  /** Sets the contacts of the last run. */
  RunHistory withContacts(List<Integer> nodeIds) {
    List<Run> updated = new ArrayList<>(runs);
    Run run = updated.removeLast();
    updated.add(
        new Run(run.startId, run.lastSequence, nodeIds, run.unconfirmed, run.excludedNodeIds));
    return withRuns(updated);
  }

  /** Adds {@code nodeId} to the excluded nodes of each unconfirmed run. */
  RunHistory excludeNode(int nodeId) {
    return withRuns(
        runs.stream().map(run -> run.unconfirmed ? run.excludeNode(nodeId) : run).toList());
  }

  /** Adds those of {@code startIds} that {@link #runs} lacks. */
  RunHistory addObsoleteStarts(List<Long> startIds) {
    List<Long> updated =
        Stream.concat(
                obsoleteStartIds.stream(), startIds.stream().filter(id -> findRunIndex(id) < 0))
            .distinct()
            .toList();
    return new RunHistory(
        runs,
        attestableReplicaIds,
        updated.subList(Math.max(0, updated.size() - MAX_OBSOLETE_START_COUNT), updated.size()));
  }

  private RunHistory withRuns(List<Run> updated) {
    return new RunHistory(updated, attestableReplicaIds, obsoleteStartIds);
  }
}
