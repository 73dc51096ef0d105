package io.flotilla.catalog.controller;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.catalog.planner.RefusalException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The nodes on which surveys have found a replica during the present outage of its group. They have
 * survived the failure, so a later plan must not list them as lost because they miss its survey.
 */
public final class KnownSurvivors {
  /** A survivor can be lost too, so it is not awaited without a limit. */
  private static final long TIMEOUT_NANOS = MINUTES.toNanos(5);

  private record Outage(long outageId, Map<Integer, Long> silentSinceNanos, Set<Integer> nodeIds) {}

  private final Map<Integer, Outage> outagesByGroup = new TreeMap<>();

  /**
   * Records the replicas of {@code survey}, and the earlier survivors that have not answered it.
   *
   * @param outageId changes when the group has had a leader again
   * @param recordedIds the survivors that the catalog's log has, also from its earlier leaders
   */
  public void recordSurvey(
      ReplicaSurvey survey, long outageId, List<Integer> recordedIds, long nowNanos) {
    Outage outage =
        outagesByGroup.merge(
            survey.getGroupId(),
            new Outage(outageId, new TreeMap<>(), new TreeSet<>()),
            (known, current) -> known.outageId == outageId ? known : current);
    outage.nodeIds.addAll(recordedIds);
    outage.silentSinceNanos.keySet().removeIf(survey::hasAnswered);
    outage.nodeIds.removeIf(survey::hasAnswered);
    outage.nodeIds.forEach(nodeId -> outage.silentSinceNanos.putIfAbsent(nodeId, nowNanos));
    outage.nodeIds.addAll(survey.listReplicaNodeIds());
  }

  List<Integer> listSurvivorIds(int groupId) {
    Outage outage = outagesByGroup.get(groupId);
    return outage == null ? List.of() : List.copyOf(outage.nodeIds);
  }

  /** Throws if a survivor has not answered the last recorded survey of {@code groupId}. */
  public void checkAllAnswered(int groupId, long nowNanos) throws RefusalException {
    Outage outage = outagesByGroup.get(groupId);
    if (outage == null || outage.silentSinceNanos.isEmpty()) {
      return;
    }
    long remainingNanos =
        TIMEOUT_NANOS - (nowNanos - Collections.max(outage.silentSinceNanos.values()));
    if (remainingNanos > 0) {
      throw new RefusalException(
          AdminResponse.FailureKind.UNAVAILABLE,
          "Nodes %s had a replica of %s in an earlier plan, but do not answer now. Start or resume them. If they are lost too, repeat the request in %d s"
              .formatted(
                  NameFormatter.formatList(List.copyOf(outage.silentSinceNanos.keySet())),
                  NameFormatter.formatGroup(groupId),
                  NANOSECONDS.toSeconds(remainingNanos) + 1));
    }
  }
}
