package io.flotilla.node.move;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.Recovery;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.data.DataEndpoints;
import io.flotilla.node.data.DataEndpoints.HistoryProgress;
import io.flotilla.node.data.GroupCommandClient;
import io.flotilla.node.replica.Replica;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.GroupState;
import io.flotilla.partition.OwnedPartition;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.partition.Release;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adopts remote history once every voter has it, then has the former holders release their copies.
 * It lasts for one leadership and resumes from the replicated state alone.
 */
public final class AdoptionDriver {
  private static final long QUERY_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final GroupCommandClient commandClient;
  private final Replica replica;
  private final GroupState state;

  /** The latest report of each voter of {@code reportConfiguration}, by replica ID. */
  private final Map<Long, HistoryProgress> reports = new TreeMap<>();

  private final Set<Long> queriedReplicaIds = new TreeSet<>();
  private final Set<Long> silentReplicaIds = new TreeSet<>();
  private final Set<Integer> releasingGroupIds = new TreeSet<>();
  private final AdoptionLimiter limiter = new AdoptionLimiter();
  private Configuration reportConfiguration;
  private List<Member> reportVoters;
  private long lastAdoptionIndex;
  private long lastHistoryReplacementIndex;

  /** The partitions with remote history, or null after a change of the state. */
  private @Nullable List<OwnedPartition> unadoptedPartitions;

  private boolean stopped;

  public AdoptionDriver(
      Scheduler scheduler,
      Messenger messenger,
      GroupCommandClient commandClient,
      Replica replica,
      GroupState state) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.commandClient = commandClient;
    this.replica = replica;
    this.state = state;
    reportConfiguration = replica.getAppliedConfiguration();
    reportVoters = reportConfiguration.listVoters();
    lastAdoptionIndex = replica.getAppliedIndex();
    lastHistoryReplacementIndex = lastAdoptionIndex;
  }

  public long getLastAdoptionIndex() {
    return lastAdoptionIndex;
  }

  /** Like an adoption, a proposed replacement of a history can add to the stored segments. */
  public void handleHistoryReplacement() {
    lastAdoptionIndex = replica.getStatus().lastIndex();
    lastHistoryReplacementIndex = lastAdoptionIndex;
  }

  /**
   * Returns whether another replacement can have followed the plan of {@code replacement}, or the
   * removal of a surveyed voter has begun. A later promotion waits for the added segments.
   */
  public boolean isOutdated(Recovery.Step.ReplaceHistories replacement) {
    return replacement.inventoryIndex() < lastHistoryReplacementIndex
        || !replica.getStatus().configuration().voters().containsAll(replacement.surveyedVoters());
  }

  /**
   * Must precede a new fence, which would validate the undelivered releases. Their copies can be
   * the last ones, if the history has since moved to a lost group. The reconciliation drops the
   * others.
   */
  public void discardReleases() {
    List<Release> releases = List.copyOf(state.getMoveTable().getUndeliveredReleases());
    if (!releases.isEmpty()) {
      replica.propose(new GroupCommand.ConfirmRelease(releases).encode(), _ -> {});
    }
  }

  /** Called after each command other than an append. */
  public void handleStateChange() {
    unadoptedPartitions = null;
  }

  public void handleLearnerReport(Member learner, long missingBytes) {
    limiter.recordMissingBytes(learner, missingBytes, scheduler.getNanoTime());
  }

  public void stop() {
    stopped = true;
  }

  public void advanceAdoption() {
    limiter.setLearners(replica.getAppliedConfiguration().learners(), scheduler.getNanoTime());

    deliverReleases();

    if (listUnadopted().isEmpty()) {

      return;
    }
    if (reportConfiguration.index() != replica.getAppliedConfiguration().index()) {
      reportConfiguration = replica.getAppliedConfiguration();
      reportVoters = reportConfiguration.listVoters();
      reports.clear();
    }
    reportVoters.forEach(this::queryVoter);
  }

  /** Returns the bytes of remote history that the slowest voter lacks, as far as is known. */
  public long getUncopiedBytes(OwnedPartition partition) {
    if (partition.getRemoteHistory().isEmpty()) {
      return 0;
    }
    return reportVoters.stream()
        .mapToLong(voter -> getUncopiedBytes(voter, partition))
        .max()
        .orElseThrow();
  }

  public boolean isCopyingSalvagedHistory() {
    return listUnadopted().stream().anyMatch(this::isCopyingSalvagedHistory);
  }

  /**
   * Returns whether {@code partition} has history that a recovery has found on this group's voters,
   * that no quorum has copied yet, and whose source can be running.
   */
  private boolean isCopyingSalvagedHistory(OwnedPartition partition) {
    Predicate<Member> responds = voter -> !silentReplicaIds.contains(voter.replicaId());
    Predicate<Member> hasHistory = voter -> getUncopiedBytes(voter, partition) == 0;
    return hasSalvagedHistory(partition)
        && !reportConfiguration.hasQuorum(hasHistory)
        && (reportVoters.stream().allMatch(responds)
            || reportVoters.stream().anyMatch(responds.and(hasHistory)));
  }

  /** Returns the nodes of the voters that have not reported all remote history as durable. */
  public List<Integer> listBlockingNodes() {
    List<OwnedPartition> unadopted = listUnadopted();
    return reportVoters.stream()
        .filter(
            voter ->
                unadopted.stream().anyMatch(partition -> getUncopiedBytes(voter, partition) > 0))
        .map(Member::nodeId)
        .toList();
  }

  private long getUncopiedBytes(Member voter, OwnedPartition partition) {
    HistoryProgress report = reports.get(voter.replicaId());
    Long reported =
        report == null || report.historyVersion() != state.getRecovery().getHistoryVersion()
            ? null
            : report.uncopiedBytes().get(partition.getOwnership());
    return reported == null ? partition.getRemoteBytes() : reported;
  }

  private List<OwnedPartition> listUnadopted() {
    if (unadoptedPartitions == null) {
      unadoptedPartitions =
          state.getPartitions().stream()
              .filter(partition -> !partition.getRemoteHistory().isEmpty())
              .toList();
    }
    return unadoptedPartitions;
  }

  private void queryVoter(Member voter) {
    if (!queriedReplicaIds.add(voter.replicaId())) {
      return;
    }
    long configurationIndex = reportConfiguration.index();
    messenger.call(
        voter.nodeId(),
        DataEndpoints.HISTORY_PROGRESS,
        new DataEndpoints.HistoryQuery(replica.getGroupId(), voter.replicaId()),
        QUERY_TIMEOUT_NANOS,
        report -> {
          queriedReplicaIds.remove(voter.replicaId());
          if (report == null) {
            silentReplicaIds.add(voter.replicaId());
          } else {
            silentReplicaIds.remove(voter.replicaId());
          }
          if (report != null && !stopped && configurationIndex == reportConfiguration.index()) {
            reports.put(voter.replicaId(), report);
            proposeAdoption();
          }
        });
  }

  private void proposeAdoption() {
    if (lastAdoptionIndex > replica.getAppliedIndex() || !replica.canPropose()) {
      return;
    }
    List<PartitionEpoch> ownerships =
        listUnadopted().stream()
            .filter(partition -> getUncopiedBytes(partition) == 0 && tryAdmitHistory(partition))
            .map(OwnedPartition::getOwnership)
            .toList();
    if (!ownerships.isEmpty()) {
      lastAdoptionIndex =
          replica.proposeEntry(
              new GroupCommand.AdoptRange(
                      reportConfiguration.index(),
                      ownerships,
                      state.getRecovery().getHistoryVersion())
                  .encode());
    }
  }

  /** No other group holds salvaged history, so a learner must not be promoted without it. */
  private boolean tryAdmitHistory(OwnedPartition partition) {
    return hasSalvagedHistory(partition)
        || limiter.tryAdmitHistory(partition.getRemoteBytes(), scheduler.getNanoTime());
  }

  private boolean hasSalvagedHistory(OwnedPartition partition) {
    return partition.getRemoteHistory().stream()
        .anyMatch(range -> range.holderGroupId() == replica.getGroupId());
  }

  private void deliverReleases() {
    Map<Integer, List<Release>> releasesByHolder =
        state.getMoveTable().getUndeliveredReleases().stream()
            .collect(
                Collectors.groupingBy(Release::holderGroupId, TreeMap::new, Collectors.toList()));
    releasesByHolder.forEach(
        (holderGroupId, releases) -> {
          if (releasingGroupIds.add(holderGroupId)) {
            sendReleases(holderGroupId, releases);
          }
        });
  }

  private void sendReleases(int holderGroupId, List<Release> releases) {
    commandClient.deliverCommand(
        holderGroupId,
        createReleaseCommand(releases.stream().map(Release::copy).toList()),
        result -> {
          if (result == null) {
            releasingGroupIds.remove(holderGroupId);
          } else {
            replica.propose(
                new GroupCommand.ConfirmRelease(releases).encode(),
                _ -> releasingGroupIds.remove(holderGroupId));
          }
        });
  }

  private GroupCommand createReleaseCommand(List<PartitionEpoch> copies) {
    return new GroupCommand.ReleaseRange(
        copies, state.getHighestKnownEpoch(copies), state.getRecovery().getFenceEpoch());
  }
}
