package io.flotilla.raft;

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
 * each start the replica asks the voters for their positions, and stays passive until {@link
 * #hasEnoughAnswers}. It then casts no vote in a term that it heard of, and none for a log behind
 * one that it heard of.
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

  /** Leaders, candidates and starting replicas, which can be voters of a later configuration. */
  private final Set<Member> requesters = new LinkedHashSet<>();

  private DiskStatus diskStatus;
  private long startNanos;
  private long nextRequestNanos;
  private long highestTerm;
  private EntryId highestCommittedEntry = EntryId.NONE;
  private boolean active;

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

  /**
   * A majority of restored disks must not verify each other, so each is silent until a quorum of
   * other replicas has answered it.
   */
  boolean canReportPosition() {
    return active
        || diskStatus != DiskStatus.UNKNOWN_AGE
        || findLatestConfiguration().hasQuorum(answers::containsKey);
  }

  /** Returns whether the durable log has every entry that this replica has ever acknowledged. */
  boolean isVerified() {
    return caughtUp || diskStatus == DiskStatus.CURRENT;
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

  /** Returns whether the replica has caught up without presuming that its disk is current. */
  boolean isVerifiedByVoters() {
    return caughtUp && diskStatus != DiskStatus.CURRENT;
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
    if (caughtUp || response.startId() != startId) {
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
    return isVerified()
        ? List.of()
        : Stream.concat(findLatestConfiguration().listVoters().stream(), answers.keySet().stream())
            .distinct()
            .filter(voter -> !voter.equals(context.self()) && !hasRecentAnswer(voter))
            .toList();
  }

  /** Asks {@code member} for its position too. */
  void addRequester(Member member) {
    if (!caughtUp) {
      requesters.add(member);
    }
  }

  void handleDiskConfirmation() {
    if (!caughtUp) {
      diskStatus = DiskStatus.CURRENT;
    }
  }

  void advance() {
    if (caughtUp) {
      return;
    }
    long nowNanos = context.getNowNanos();
    if (context.log().isEmpty()) {
      startNanos = nowNanos;
      return;
    }
    long timeoutNanos = context.options().minElectionTimeoutNanos();
    active = active || hasEnoughAnswers(nowNanos - startNanos >= timeoutNanos);
    if (active && diskStatus == DiskStatus.CURRENT) {
      // The uncommitted tail of a voter that has since failed must not block every election.
      answers.keySet().removeIf(voter -> !hasRecentAnswer(voter));
    }
    EntryId durableEntry = context.log().getEntryId(context.writer().getDurableIndex());
    caughtUp =
        active
            && context.writer().isHardStateDurable()
            && !durableEntry.isBehind(findHighestEntry());
    if (!caughtUp && nowNanos >= nextRequestNanos) {
      nextRequestNanos = nowNanos + context.options().heartbeatIntervalNanos();
      sendRequests();
    }
  }

  private void sendRequests() {
    Set<Member> recipients = new LinkedHashSet<>(findLatestConfiguration().listVoters());
    recipients.addAll(requesters);
    recipients.remove(context.self());
    for (Member member : recipients) {
      context.outbox().addMessage(member, new StateRequest(startId));
    }
  }

  /**
   * A disk that can be old needs the answers of all other voters, and of at least one. Each commit,
   * also the one that ended a configuration, is on a majority of that configuration. Unless that
   * whole majority was rolled back, one of its members either answers, and so names the next
   * configuration, or has lost its replica and never answers.
   */
  private boolean hasEnoughAnswers(boolean timedOut) {
    Configuration configuration = findLatestConfiguration();
    List<Member> otherVoters =
        configuration.listVoters().stream().filter(voter -> !voter.equals(context.self())).toList();
    boolean allAnswered = answers.keySet().containsAll(otherVoters);
    if (diskStatus == DiskStatus.CURRENT) {
      // A silent voter may be a leader or candidate that still counts a lost response of this
      // replica. Unless it is paused, it gives up within the timeout.
      return allAnswered
          || timedOut
          || !(hasSilentMajority(configuration.voters())
              || hasSilentMajority(configuration.outgoingVoters()));
    }
    boolean neededForElection = configuration.isVoter(context.self()) || context.isElectable();
    return (neededForElection && allAnswered && !otherVoters.isEmpty())
        || isConfirmedNonVoter(configuration);
  }

  /**
   * A learner must be able to replace a dead voter. If a verified quorum has no promotion of it,
   * none has committed, so no commit or election has depended on a write that it can have lost.
   */
  private boolean isConfirmedNonVoter(Configuration configuration) {
    return !configuration.isVoter(context.self())
        && configuration.hasQuorum(
            voter -> {
              Answer answer = answers.get(voter);
              return answer != null && !answer.response.unverified();
            });
  }

  private boolean hasRecentAnswer(Member voter) {
    Answer answer = answers.get(voter);
    return answer != null
        && context.getNowNanos() - answer.arrivalNanos
            <= context.options().minElectionTimeoutNanos();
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
