package io.flotilla.node.replica;

import io.flotilla.node.replica.PeerProgressTable.Observation;
import io.flotilla.node.replica.PeerProgressTable.Observations;
import io.flotilla.node.replica.RunHistory.Run;
import java.util.List;
import java.util.Map;

/**
 * Compares the earlier runs that a data directory knows with what its witnesses have observed.
 *
 * @param history ends with the present run
 * @param observationsByWitness the answers of one query, by node ID
 */
record RollbackCheck(RunHistory history, Map<Integer, Observations> observationsByWitness) {
  /** Returns whether a witness knows of a run or of a write that the directory lacks. */
  boolean exposesRollback() {
    return observationsByWitness.values().stream().anyMatch(this::contradictsHistory);
  }

  /** Returns whether a witness knows a start that can have followed the present one. */
  boolean hasUnknownStart() {
    return !listObservedStartIds().stream().allMatch(history::containsStart);
  }

  /**
   * Returns whether {@code nodeId} cannot rely on any write that the directory may have lost.
   * Requires that no rollback is exposed.
   */
  boolean excludesNode(int nodeId) {
    List<Run> runs = history.listUnconfirmedRuns();
    return !runs.isEmpty()
        && runs.stream()
            .allMatch(
                run -> run.excludedNodeIds().contains(nodeId) || isAbsenceConfirmed(run, nodeId));
  }

  List<Long> listObservedStartIds() {
    return observationsByWitness.values().stream()
        .flatMap(observations -> observations.runs().stream())
        .map(observation -> observation.lastReport().startId())
        .toList();
  }

  /** A rollback before the previous run, or the first unconfirmed one, has been handled. */
  private boolean contradictsHistory(Observations observations) {
    List<Run> unconfirmedRuns = history.listUnconfirmedRuns();
    int firstIndex =
        unconfirmedRuns.isEmpty()
            ? history.runs().size() - 2
            : history.findRunIndex(unconfirmedRuns.getFirst().startId());
    for (Observation observation : observations.runs()) {
      long startId = observation.lastReport().startId();
      if (history.obsoleteStartIds().contains(startId)) {
        continue;
      }
      int index = history.findRunIndex(startId);
      if (index < 0
          || (index >= firstIndex
              && observation.lastReport().durableSequence()
                  > history.runs().get(index).lastSequence())) {
        return true;
      }
      if (index <= firstIndex) {
        break;
      }
    }
    return false;
  }

  /**
   * Only the latest report counts, and only from a witness that the directory lists as a contact:
   * any other one had stopped getting the reports. A node without any contact acknowledged nothing.
   */
  private boolean isAbsenceConfirmed(Run run, int nodeId) {
    List<Observation> observations =
        listObservations(run, List.copyOf(observationsByWitness.keySet()));
    long lastReportNumber =
        observations.stream()
            .mapToLong(observation -> observation.lastReport().reportNumber())
            .max()
            .orElse(0);
    return lastReportNumber > 0
        && (run.contactNodeIds().isEmpty()
                ? observations
                : listObservations(run, run.contactNodeIds()))
            .stream()
                .filter(observation -> observation.lastReport().reportNumber() == lastReportNumber)
                .anyMatch(
                    observation ->
                        observation.exitedNodeIds().contains(nodeId)
                            || !(observation.lastReport().contactNodeIds().contains(nodeId)
                                || run.contactNodeIds().contains(nodeId)));
  }

  private List<Observation> listObservations(Run run, List<Integer> witnessIds) {
    return observationsByWitness.entrySet().stream()
        .filter(entry -> witnessIds.contains(entry.getKey()))
        .flatMap(entry -> entry.getValue().runs().stream())
        .filter(observation -> observation.lastReport().startId() == run.startId())
        .toList();
  }
}
