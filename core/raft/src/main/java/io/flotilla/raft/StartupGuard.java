package io.flotilla.raft;

import io.flotilla.raft.RaftMessage.StaleTermNotice;
import io.flotilla.raft.RaftMessage.StateRequest;
import io.flotilla.raft.RaftMessage.StateResponse;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Protects against a disk that has lost votes or entries, which the disk itself cannot show. After
 * each start the replica asks the voters for their positions. It stays passive until their answers
 * cover every quorum that it could have been part of, or, if its disk is current, for one election
 * timeout. It then casts no vote in a term that it heard of, and none for a log behind one that it
 * heard of.
 */
final class StartupGuard {
  /**
   * @param requiredEntry the lowest position that the voter has reported. Its later entries cannot
   *     depend on a write from before this start.
   */
  private record Answer(StateResponse response, EntryId requiredEntry, long arrivalNanos) {}

  private final ReplicaContext context;
  private final long startId;
  private final Map<Member, Answer> answers = new LinkedHashMap<>();

  /** The voters that the replica does not wait for. */
  private final Set<Member> excusedVoters = new LinkedHashSet<>();

  /** Candidates and starting replicas, which can be voters of a later configuration. */
  private final Set<Member> requesters = new LinkedHashSet<>();

  private DiskStatus diskStatus;
  private long startNanos;
  private long nextRequestNanos;
  private long highestTerm;
  private EntryId highestCommittedEntry = EntryId.NONE;
  private boolean active;

  /** Answers of a lower term are ignored; see {@link #fenceSilentLeader}. */
  private long fenceTerm;

  /**
   * Whether the own log has reached every position that was heard, so that it is the only floor.
   */
  private boolean caughtUp;

  StartupGuard(ReplicaContext context, DiskStatus diskStatus) {
    this.context = context;
    this.diskStatus = diskStatus;
    this.startId = context.random().nextLong();
    this.startNanos = context.getNowNanos();
    // An earlier start can have learned this term from an answer, after its vote was lost.
    this.highestTerm = context.getTerm();
  }

  boolean isActive() {
    return active;
  }

  /** Restored disks must not verify each other, so each is silent until others have verified it. */
  boolean canReportPosition() {
    return active || diskStatus != DiskStatus.UNKNOWN_AGE;
  }

  /**
   * Returns the committed entry to report. A restored replica that is still catching up passes on
   * what it has heard, because the voter that it heard it from can be restored next.
   */
  EntryId getReportedCommit(EntryId localEntry) {
    return !caughtUp
            && diskStatus == DiskStatus.UNKNOWN_AGE
            && localEntry.isBehind(highestCommittedEntry)
        ? highestCommittedEntry
        : localEntry;
  }

  /** Returns whether the replica is still passive after the timeout that ends a normal start. */
  boolean isOverdue() {
    return !active
        && diskStatus != DiskStatus.CURRENT
        && context.getNowNanos() - startNanos > context.options().maxElectionTimeoutNanos();
  }

  boolean isCaughtUp() {
    return caughtUp;
  }

  /** Returns whether the replica has caught up as {@link DiskStatus#UNKNOWN_AGE} requires. */
  boolean isCaughtUpWithoutExcusedVoters() {
    return caughtUp && diskStatus != DiskStatus.CURRENT && excusedVoters.isEmpty();
  }

  /**
   * Returns whether a log that ends at {@code lastEntry} can get this replica's vote in {@code
   * term}.
   */
  boolean permitsVote(long term, EntryId lastEntry) {
    return active && term > highestTerm && (caughtUp || !lastEntry.isBehind(findHighestEntry()));
  }

  /** Records {@code response}, and returns false if it is obsolete. */
  boolean handleResponse(Member sender, StateResponse response) {
    if (caughtUp || response.startId() != startId || response.term() < fenceTerm) {
      return false;
    }
    // A learner is never elected, so its uncommitted entries would block every election.
    if (!response.configuration().isVoter(sender) && !findLatestConfiguration().isVoter(sender)) {
      return false;
    }
    // A later answer can name a term that began after this start, in which no vote was lost.
    if (!active) {
      highestTerm = Math.max(highestTerm, response.term());
    }
    if (highestCommittedEntry.isBehind(response.committedEntry())) {
      highestCommittedEntry = response.committedEntry();
    }
    Answer previous = answers.get(sender);
    EntryId requiredEntry =
        previous != null && previous.requiredEntry.isBehind(response.lastEntry())
            ? previous.requiredEntry
            : response.lastEntry();
    answers.put(sender, new Answer(response, requiredEntry, context.getNowNanos()));
    return true;
  }

  /** Returns the silent voters that can keep this replica from voting. */
  List<Member> listAwaitedVoters() {
    return caughtUp
        ? List.of()
        : Stream.concat(findLatestConfiguration().listVoters().stream(), answers.keySet().stream())
            .distinct()
            .filter(
                voter ->
                    !voter.equals(context.self()) && !isExcused(voter) && !hasRecentAnswer(voter))
            .toList();
  }

  /** Asks {@code member} for its position too. */
  void addRequester(Member member) {
    if (!caughtUp) {
      requesters.add(member);
    }
  }

  void handleVoterLoss(Member voter) {
    if (diskStatus == DiskStatus.REBOOTED) {
      excusedVoters.add(voter);
    }
  }

  void handleDiskConfirmation() {
    if (!caughtUp) {
      diskStatus = DiskStatus.CURRENT;
    }
  }

  void advance(@Nullable Member leader) {
    if (caughtUp) {
      return;
    }
    long nowNanos = context.getNowNanos();
    if (context.log().isEmpty()) {
      startNanos = nowNanos;
      return;
    }
    long timeoutNanos = context.options().minElectionTimeoutNanos();
    active =
        active
            || (hasEnoughAnswers(nowNanos - startNanos >= timeoutNanos)
                && !fenceSilentLeader(leader));
    if (active) {
      // The uncommitted tail of a voter that has since failed must not block every election.
      answers.keySet().removeIf(voter -> isExcused(voter) && !hasRecentAnswer(voter));
    }
    EntryId durableEntry = context.log().getEntryId(context.writer().getDurableIndex());
    caughtUp =
        active
            && context.writer().isHardStateDurable()
            && !durableEntry.isBehind(findHighestEntry());
    if (!caughtUp && nowNanos >= nextRequestNanos) {
      nextRequestNanos = nowNanos + context.options().heartbeatIntervalNanos();
      sendRequests(leader);
    }
  }

  private void sendRequests(@Nullable Member leader) {
    Set<Member> recipients = new LinkedHashSet<>(findLatestConfiguration().listVoters());
    recipients.addAll(requesters);
    if (leader != null) {
      recipients.add(leader);
    }
    recipients.remove(context.self());
    for (Member member : recipients) {
      if (fenceTerm > 0) {
        context.outbox().addMessage(member, new StaleTermNotice(fenceTerm));
      }
      context.outbox().addMessage(member, new StateRequest(startId));
    }
  }

  /**
   * With more than three voters, a silent leader can hold a lost acknowledgment of this replica,
   * and complete a quorum with a voter that has already answered. Unless the leader has answered,
   * this moves the voters to the next term, asks them again, and returns true.
   */
  private boolean fenceSilentLeader(@Nullable Member leader) {
    Configuration configuration = findLatestConfiguration();
    if (fenceTerm > 0
        || !configuration.isVoter(context.self())
        || (leader != null && answers.containsKey(leader))
        || areSilentVotersExcused(configuration)) {
      return false;
    }
    fenceTerm = highestTerm + 1;
    answers.clear();
    return true;
  }

  private boolean hasEnoughAnswers(boolean timedOut) {
    Configuration configuration = findLatestConfiguration();
    if (configuration.listVoters().stream().noneMatch(this::isSilentPeer)) {
      // Nothing can verify the restored disk of an only voter.
      return diskStatus != DiskStatus.UNKNOWN_AGE || !answers.isEmpty();
    }
    boolean intersectsQuorums =
        !hasSilentMajority(configuration.voters())
            && !hasSilentMajority(configuration.outgoingVoters());
    // A silent voter may be a leader or candidate that still counts a lost response of this
    // replica. Unless it is paused, it gives up within the timeout.
    if (diskStatus == DiskStatus.CURRENT) {
      return timedOut || intersectsQuorums;
    }
    return timedOut && (intersectsQuorums || isOnlyExcusedMinoritySilent(configuration));
  }

  /** If a majority is silent, {@code configuration} can be outdated, and its successor intact. */
  private boolean isOnlyExcusedMinoritySilent(Configuration configuration) {
    return areSilentVotersExcused(configuration)
        && configuration.hasQuorum(voter -> !isSilentPeer(voter));
  }

  private boolean areSilentVotersExcused(Configuration configuration) {
    return configuration.listVoters().stream().filter(this::isSilentPeer).allMatch(this::isExcused);
  }

  private boolean isExcused(Member voter) {
    return diskStatus == DiskStatus.CURRENT || excusedVoters.contains(voter);
  }

  private boolean hasRecentAnswer(Member voter) {
    Answer answer = answers.get(voter);
    return answer != null
        && context.getNowNanos() - answer.arrivalNanos
            <= context.options().minElectionTimeoutNanos();
  }

  private boolean isSilentPeer(Member voter) {
    return !voter.equals(context.self()) && !answers.containsKey(voter);
  }

  private boolean hasSilentMajority(List<Member> voters) {
    return voters.stream().filter(voter -> !answers.containsKey(voter)).count() > voters.size() / 2;
  }

  /** Returns the configuration of the most up-to-date log, since the local one can be outdated. */
  private Configuration findLatestConfiguration() {
    StateResponse latest = findLatestResponse();
    return latest != null && context.log().getLastEntryId().isBehind(latest.lastEntry())
        ? latest.configuration()
        : context.getConfiguration();
  }

  private EntryId findHighestEntry() {
    return Stream.concat(
            Stream.of(highestCommittedEntry), answers.values().stream().map(Answer::requiredEntry))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private @Nullable StateResponse findLatestResponse() {
    return answers.values().stream()
        .map(Answer::response)
        .max(Comparator.comparing(StateResponse::lastEntry))
        .orElse(null);
  }
}
