package io.flotilla.catalog.controller;

import static io.flotilla.catalog.planner.NameFormatter.formatList;
import static java.util.stream.Collectors.joining;

import io.flotilla.catalog.planner.NameFormatter;
import io.flotilla.cluster.protocol.DiskConfirmation.WaitCause;
import java.util.List;
import java.util.Set;

/**
 * Why a group has no leader. {@code nextCommand} is a recovery only if the running voters cannot
 * form a majority without a loss.
 */
record OutageDiagnosis(String cause, String nextCommand) {
  private static final String STATUS_COMMAND = "flotilla status --problems";
  static final Set<WaitCause> CONFIRMABLE_CAUSES =
      Set.of(WaitCause.REBOOT, WaitCause.POSSIBLE_COPY);

  /** {@code remainingBytes} are those that the running voters have yet to copy. */
  static OutageDiagnosis diagnoseGroup(
      int groupId,
      List<Integer> voterIds,
      List<Integer> downIds,
      long remainingBytes,
      DiskSurvey disks) {
    String recoveryCommand = NameFormatter.formatRecoveryDryRun(groupId);
    if (2 * downIds.size() >= voterIds.size()) {
      return new OutageDiagnosis(
          "nodes %s are down. Start them; recover only if their disks are lost permanently"
              .formatted(formatList(downIds)),
          recoveryCommand);
    }
    List<Integer> closedIds =
        voterIds.stream().filter(disks.listClosedNodeIds(groupId)::contains).toList();
    if (2 * (downIds.size() + closedIds.size()) >= voterIds.size()) {
      return new OutageDiagnosis(
          "it has lost committed entries, as in a rollback, so its replicas on nodes %s have stopped. Start all nodes; only a recovery ends it"
              .formatted(formatList(closedIds)),
          recoveryCommand);
    }
    List<Integer> rolledBackIds =
        disks.listWaitingNodeIds(groupId, Set.of(WaitCause.PROVEN_ROLLBACK)).stream()
            .filter(voterIds::contains)
            .toList();
    if (2 * rolledBackIds.size() > voterIds.size()) {
      return new OutageDiagnosis(
          "the disks of nodes %s were rolled back, and restored disks do not verify each other. Put the current disks back if they exist. Otherwise only a recovery ends it"
              .formatted(formatList(rolledBackIds)),
          recoveryCommand);
    }
    if (!downIds.isEmpty() && 2 * (downIds.size() + rolledBackIds.size()) >= voterIds.size()) {
      return new OutageDiagnosis(
          "the disks of nodes %s were rolled back, so each of those voters waits without a timeout for nodes %s. Start them; recover only if their disks are lost permanently"
              .formatted(formatList(rolledBackIds), formatList(downIds)),
          recoveryCommand);
    }
    List<Integer> confirmableIds = disks.listWaitingNodeIds(groupId, CONFIRMABLE_CAUSES);
    if (!confirmableIds.isEmpty()) {
      return diagnoseUnverifiedDisks(groupId, confirmableIds, downIds, disks);
    }
    String cause =
        "an election is running, or most of nodes %s are down, unreachable or have lost their data. If they all run and reach each other and this lasts, only a recovery ends it ('flotilla group recover')"
            .formatted(formatList(voterIds));
    return new OutageDiagnosis(
        remainingBytes == 0
            ? cause
            : "its quorum can need a voter that is copying segments: remaining_bytes=%d. Wait while that number falls. Otherwise %s"
                .formatted(remainingBytes, cause),
        STATUS_COMMAND);
  }

  /** The replicas on {@code nodeIds} wait for one of {@link #CONFIRMABLE_CAUSES}. */
  static OutageDiagnosis diagnoseUnverifiedDisks(
      int groupId, List<Integer> nodeIds, List<Integer> downIds, DiskSurvey disks) {
    String cause =
        "the disks of nodes %s are not verified since their start, %s each disk that was not restored from a backup or snapshot, which discards nothing"
            .formatted(
                formatList(nodeIds), describeWait(disks.listAwaitedNodeIds(groupId), downIds));
    List<Integer> copyIds = disks.listWaitingNodeIds(groupId, Set.of(WaitCause.POSSIBLE_COPY));
    return new OutageDiagnosis(
        copyIds.isEmpty()
            ? cause
            : "%s. The files of nodes %s were copied, have a new owner or mode, or lack their state directory. If most voters were restored from backups, confirm none of those: only a recovery ends it ('flotilla group recover')"
                .formatted(cause, formatList(copyIds)),
        nodeIds.stream()
            .map(String::valueOf)
            .collect(joining(" ", "flotilla node confirm-disk ", "")));
  }

  private static String describeWait(List<Integer> awaitedIds, List<Integer> downIds) {
    if (awaitedIds.isEmpty() && downIds.isEmpty()) {
      return "and no other voter can verify them: an only voter cannot tell a reboot from a snapshot that predates further voters. Confirm";
    }
    String wait = "so each of those voters waits without a timeout for nodes %s";
    return downIds.isEmpty()
        ? (wait
                + ", which run but report no log. If they have started with empty directories or have lost their replica, only a confirmation ends the wait. Check that they reach each other, or confirm")
            .formatted(formatList(awaitedIds))
        : (wait + ". Start them with their directories, or confirm").formatted(formatList(downIds));
  }
}
