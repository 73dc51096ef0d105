package io.flotilla.node.rollback;

import java.util.ArrayList;
import java.util.List;

/**
 * The latest runs of a data directory, which tell an outdated marker from one that is ahead.
 *
 * @param runs the oldest first
 * @param attestableReplicaIds empty; part of the layout that release 0.3 reads
 * @param obsoleteStartIds the starts that were dropped from {@code runs} for their age
 */
record RunHistory(List<Run> runs, List<Long> attestableReplicaIds, List<Long> obsoleteStartIds) {
  static final long NO_START_ID = 0;
  static final RunHistory EMPTY = new RunHistory(List.of(), List.of(), List.of());

  private static final int MAX_RUN_COUNT = 64;
  private static final int MAX_OBSOLETE_START_COUNT = 4096;

  /**
   * The lifetime of one process. The last three components are unused, and part of the layout that
   * release 0.3 reads.
   *
   * @param lastSequence the end of the WAL at the next start
   */
  record Run(
      long startId,
      long lastSequence,
      List<Integer> contactNodeIds,
      boolean unconfirmed,
      List<Integer> excludedNodeIds) {
    Run(long startId, long lastSequence) {
      this(startId, lastSequence, List.of(), /* unconfirmed= */ false, List.of());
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

  /** Ends the history with the run at {@code index}. Later starts were interrupted. */
  RunHistory endRun(int index, long lastSequence) {
    List<Run> updated = new ArrayList<>(runs.subList(0, index));
    updated.add(new Run(runs.get(index).startId, lastSequence));
    return new RunHistory(updated, List.of(), obsoleteStartIds);
  }

  RunHistory beginRun(long startId) {
    List<Run> updated = new ArrayList<>(runs);
    updated.add(new Run(startId, Long.MAX_VALUE));
    List<Long> obsoleteIds = new ArrayList<>(obsoleteStartIds);
    if (updated.size() > MAX_RUN_COUNT) {
      obsoleteIds.add(updated.removeFirst().startId);
    }
    if (obsoleteIds.size() > MAX_OBSOLETE_START_COUNT) {
      obsoleteIds.removeFirst();
    }
    return new RunHistory(updated, List.of(), obsoleteIds);
  }
}
