package io.flotilla.raft;

import io.flotilla.raft.RaftMessage.AppendRejection;
import io.flotilla.raft.RaftMessage.AppendRequest;
import io.flotilla.raft.RaftMessage.AppendResponse;
import io.flotilla.raft.RaftMessage.Heartbeat;
import io.flotilla.raft.RaftMessage.HeartbeatResponse;
import io.flotilla.raft.RaftMessage.RegressionNotice;
import io.flotilla.raft.RaftMessage.RelayRefusal;
import io.flotilla.raft.RaftMessage.RelayRequest;
import io.flotilla.raft.RaftMessage.RemovalNotice;
import io.flotilla.raft.RaftMessage.StaleTermNotice;
import io.flotilla.raft.RaftMessage.StateRequest;
import io.flotilla.raft.RaftMessage.StateResponse;
import io.flotilla.raft.RaftMessage.TimeoutNow;
import io.flotilla.raft.RaftMessage.VoteRequest;
import io.flotilla.raft.RaftMessage.VoteResponse;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rules of terms and votes, and passes other messages to the current role.
 *
 * <pre>
 * follower      -> pre-candidate   election timeout, or the leader's process is dead
 * follower      -> candidate       TimeoutNow
 * pre-candidate -> candidate       quorum of pre-votes
 * candidate     -> leader          quorum of votes
 * any           -> follower        higher term, message of a leader, timeout or lost quorum
 * </pre>
 */
final class RoleMachine {
  private final ReplicaContext context;
  private StartupGuard guard;
  private RoleState state;
  private @Nullable Lifecycle finalLifecycle;

  /** Messages that a dead leader sent are still in transit, and must not postpone the election. */
  private long deadLeaderTerm;

  private long ignoreLeaderUntilNanos;

  RoleMachine(ReplicaContext context, DiskStatus diskStatus) {
    this.context = context;
    this.guard = new StartupGuard(context, diskStatus);
    this.state = new FollowerState(context);
  }

  RoleState getState() {
    return state;
  }

  StartupGuard getGuard() {
    return guard;
  }

  void handleDiskRollback() {
    guard = new StartupGuard(context, DiskStatus.UNKNOWN_AGE);
    becomeFollower();
  }

  boolean isStopped() {
    return finalLifecycle != null;
  }

  Lifecycle getLifecycle() {
    if (finalLifecycle != null) {
      return finalLifecycle;
    }
    return guard.isActive() ? Lifecycle.ACTIVE : Lifecycle.STARTING;
  }

  void checkTimeouts() {
    switch (state) {
      case FollowerState follower -> {
        if (follower.isElectionDue()
            && !startCampaign(RaftMessage.VoteKind.PRE_VOTE)
            && follower.getLeader() != null) {
          becomeFollower();
        }
      }
      case CandidateState candidate -> {
        if (candidate.isExpired() && !startCampaign(RaftMessage.VoteKind.PRE_VOTE)) {
          becomeFollower();
        }
      }
      case LeaderState leader -> {
        if (leader.mustStepDown()) {
          becomeFollower();
        }
      }
    }
  }

  void handlePeerDeath(int nodeId) {
    if (state instanceof LeaderState leader) {
      leader.handlePeerDeath(nodeId);
    } else if (state instanceof FollowerState follower && follower.handlePeerDeath(nodeId)) {
      deadLeaderTerm = context.getTerm();
      ignoreLeaderUntilNanos =
          context.getNowNanos() + 2 * context.options().heartbeatIntervalNanos();
      checkTimeouts();
    }
  }

  void handleMessage(Member sender, RaftMessage message) {
    if (isStopped()) {
      if (finalLifecycle == Lifecycle.REGRESSED && message instanceof Heartbeat) {
        context.outbox().addMessage(sender, new RegressionNotice());
      }
      return;
    }
    switch (message) {
      case AppendRequest request -> {
        if (acceptLeader(sender, request.term())) {
          handleAppendRequest(sender, request);
        }
      }
      case RelayRequest request -> relayEntries(sender, request);
      case RelayRefusal(long term, Member learner) ->
          updateStream(learner, term, stream -> stream.handleRelayRefusal(sender));
      case Heartbeat heartbeat -> handleHeartbeat(sender, heartbeat);
      case AppendResponse(long term, EntryId entry, long round) ->
          updateStream(sender, term, stream -> stream.handleAcknowledgment(entry, round));
      case HeartbeatResponse(long term, EntryId entry, long round) ->
          updateStream(sender, term, stream -> stream.handleAcknowledgment(entry, round));
      case AppendRejection rejection ->
          updateStream(sender, rejection.term(), stream -> stream.handleRejection(rejection));
      case RegressionNotice() ->
          updateStream(sender, context.getTerm(), ReplicationStream::handleRegression);
      case VoteRequest request -> handleVoteRequest(sender, request);
      case VoteResponse response -> handleVoteResponse(sender, response);
      case TimeoutNow(long term) -> {
        if (term == context.getTerm()
            && !context.stalls().refusesLeadership(context.getNowNanos())) {
          startCampaign(RaftMessage.VoteKind.TRANSFER);
        }
      }
      case StaleTermNotice(long term) -> observeTerm(term);
      case RemovalNotice() -> stopReplica(Lifecycle.REMOVED);
      case StateRequest request -> handleStateRequest(sender, request);
      case StateResponse response -> {
        if (guard.handleResponse(sender, response)) {
          observeTerm(response.term());
        }
      }
    }
  }

  boolean installSnapshot(EntryId snapshot, Configuration configuration) {
    RaftLog log = context.log();
    if (isStopped() || state instanceof LeaderState || snapshot.index() <= log.getCommitIndex()) {
      return false;
    }
    // Entries that conflict with the snapshot may have been acknowledged to a deposed leader of
    // this term. Leaving the term keeps that leader from relying on them or reporting them as lost.
    boolean discardsEntries =
        snapshot.index() <= log.getLastIndex() && !log.containsEntry(snapshot);
    observeTerm(
        discardsEntries && snapshot.term() < context.getTerm()
            ? context.getTerm() + 1
            : snapshot.term());
    if (state instanceof CandidateState) {
      becomeFollower();
    }
    context.writer().installSnapshot(snapshot, configuration);
    return true;
  }

  void prepareFlush() {
    if (isStopped()) {
      return;
    }
    guard.advance();
    if (state instanceof FollowerState && isOnlyVoter()) {
      startCampaign(RaftMessage.VoteKind.PRE_VOTE);
    }
    while (state instanceof CandidateState candidate && candidate.hasWon()) {
      if (candidate.getRole() == Role.CANDIDATE) {
        state = new LeaderState(context);
      } else if (!startCampaign(RaftMessage.VoteKind.ELECTION)) {
        becomeFollower();
      }
    }
    state.prepareFlush();
  }

  private void handleHeartbeat(Member sender, Heartbeat heartbeat) {
    // Within the sender's term, nothing removes an entry that was acknowledged to it.
    if (heartbeat.term() >= context.getTerm()
        && !context.log().containsEntry(heartbeat.acknowledgedEntry())) {
      stopReplica(Lifecycle.REGRESSED);
      context.outbox().addMessage(sender, new RegressionNotice());
    } else if (acceptLeader(sender, heartbeat.term()) && !guard.isOverdue()) {
      // The responses of an overdue replica would keep a leader in office that can commit nothing.
      getFollower().handleHeartbeat(sender, heartbeat, guard.isActive());
    }
  }

  /**
   * A conflicting entry that is not committed proves nothing: a snapshot can come from a later term
   * than that of a deposed leader.
   */
  private void handleAppendRequest(Member sender, AppendRequest request) {
    EntryId conflict = CommitConflicts.findConflict(context.log(), request);
    if (conflict == null) {
      getFollower().handleAppendRequest(sender, request, guard.isActive());
    } else if (conflict.index() <= request.commitIndex()) {
      stopReplica(Lifecycle.DIVERGED);
    }
  }

  /**
   * A log that has the last entry has the same earlier ones as the leader's, so the result is a
   * request that the leader could have sent itself.
   */
  private void relayEntries(Member leader, RelayRequest request) {
    RaftLog log = context.log();
    long previousIndex = request.previousEntry().index();
    if (!guard.isActive()
        || previousIndex < log.getBaseIndex()
        || !log.containsEntry(request.lastEntry())) {
      context.outbox().addMessage(leader, new RelayRefusal(request.term(), request.learner()));
      return;
    }
    context
        .outbox()
        .addRelayedRequest(
            leader,
            request.learner(),
            new AppendRequest(
                request.term(),
                request.previousEntry(),
                log.listEntries(previousIndex, request.lastEntry().index()),
                request.commitIndex(),
                request.rewindCount(),
                /* readRound= */ 0));
  }

  private void handleStateRequest(Member sender, StateRequest request) {
    guard.addRequester(sender);
    RaftLog log = context.log();
    if (!log.isEmpty() && guard.canReportPosition()) {
      EntryId requiredEntry = findEntryRequiredForVote();
      context
          .outbox()
          .addMessage(
              sender,
              new StateResponse(
                  request.startId(),
                  context.getTerm(),
                  requiredEntry,
                  guard.getReportedCommit(log.getEntryId(log.getCommitIndex())),
                  log.getConfigurationAt(requiredEntry.index()),
                  !guard.isVerified() && context.output().supportsUnverifiedAnswers()));
    }
  }

  /** Answers without consulting the local configuration, which can be behind the candidate's. */
  private void handleVoteRequest(Member sender, VoteRequest request) {
    guard.addRequester(sender);
    Configuration committed = context.log().getConfigurationAt(context.log().getCommitIndex());
    if (committed.index() > request.configurationIndex() && !committed.containsMember(sender)) {
      context.outbox().addMessage(sender, new RemovalNotice());
      return;
    }
    boolean preVote = request.kind() == RaftMessage.VoteKind.PRE_VOTE;
    boolean considered = request.kind() == RaftMessage.VoteKind.TRANSFER || !hasLiveLeader();
    if (considered && !preVote) {
      observeTerm(request.term());
      if (request.term() == context.getTerm() && state instanceof CandidateState candidate) {
        candidate.handleRivalCandidate(sender);
      }
    }
    if (!considered || !canGrantVote(sender, request)) {
      if (considered && state instanceof FollowerState follower) {
        follower.recordRefusedCandidate();
      }
      context
          .outbox()
          .addMessage(sender, new VoteResponse(context.getTerm(), request.kind(), false));
    } else if (preVote) {
      context.outbox().addMessage(sender, new VoteResponse(request.term(), request.kind(), true));
    } else {
      context.writer().setHardState(new HardState(request.term(), sender.replicaId()));
      getFollower().resetElectionDeadline();
      context
          .outbox()
          .addMessageAfterHardState(sender, new VoteResponse(request.term(), request.kind(), true));
    }
  }

  private boolean canGrantVote(Member candidate, VoteRequest request) {
    long votedFor = context.writer().getHardState().votedFor();
    boolean voteAvailable =
        request.kind() == RaftMessage.VoteKind.PRE_VOTE
            ? request.term() > context.getTerm()
            : request.term() == context.getTerm()
                && (votedFor == HardState.NO_VOTE || votedFor == candidate.replicaId());
    return voteAvailable
        && !request.lastEntry().isBehind(findEntryRequiredForVote())
        && !request
            .lastEntry()
            .reusesTermOf(context.log().getEntryId(context.log().getCommitIndex()))
        && guard.permitsVote(request.term(), request.lastEntry());
  }

  /**
   * Returns the entry that a candidate's log must not be behind. A replica that does not campaign
   * omits its uncommitted entries, or they could block every election. No commit depends on its
   * copy of them: until its log has its promotion, each commit needs a majority of the old voters.
   */
  private EntryId findEntryRequiredForVote() {
    RaftLog log = context.log();
    if (context.isElectable()) {
      return log.getLastEntryId();
    }
    // A configuration is appended only after the commit of the previous one.
    Configuration previous = log.getConfigurationAt(log.getConfiguration().index() - 1);
    return log.getEntryId(Math.max(log.getCommitIndex(), previous.index()));
  }

  private void handleVoteResponse(Member sender, VoteResponse response) {
    if (!response.granted()) {
      observeTerm(response.term());
    } else if (state instanceof CandidateState candidate) {
      candidate.handleGrant(sender, response);
    }
  }

  private void updateStream(Member sender, long term, Consumer<ReplicationStream> action) {
    observeTerm(term);
    if (term == context.getTerm() && state instanceof LeaderState leader) {
      ReplicationStream stream = leader.getReplicator().findStream(sender);
      if (stream != null) {
        action.accept(stream);
      }
    }
  }

  private boolean acceptLeader(Member sender, long term) {
    guard.addRequester(sender);
    if (term < context.getTerm()) {
      context.outbox().addMessage(sender, new StaleTermNotice(context.getTerm()));
      return false;
    }
    if (term == deadLeaderTerm && context.getNowNanos() < ignoreLeaderUntilNanos) {
      return false;
    }
    observeTerm(term);
    Member leader = state.getLeader();
    if (leader != null && !leader.equals(sender)) {
      // A majority has lost its votes. The next term deposes both leaders, and the replicas whose
      // commits its leader contradicts then stop as diverged.
      observeTerm(term + 1);
      context.outbox().addMessage(sender, new StaleTermNotice(term + 1));
      return false;
    }
    return true;
  }

  private boolean startCampaign(RaftMessage.VoteKind kind) {
    long term = context.getTerm() + 1;
    if (isStopped()
        || !context.isElectable()
        || context.isDiskStalled()
        || !guard.permitsVote(term, context.log().getLastEntryId())) {
      return false;
    }
    if (kind != RaftMessage.VoteKind.PRE_VOTE) {
      context.enterTerm(term, context.self().replicaId());
    }
    changeState(new CandidateState(context, kind, term));
    return true;
  }

  private boolean isOnlyVoter() {
    Configuration configuration = context.getConfiguration();
    return configuration.voters().size() == 1 && configuration.hasQuorum(context.self()::equals);
  }

  private boolean hasLiveLeader() {
    return state instanceof LeaderState
        || (state instanceof FollowerState follower && follower.hasRecentLeaderContact());
  }

  private void observeTerm(long term) {
    if (term > context.getTerm()) {
      context.enterTerm(term, HardState.NO_VOTE);
      becomeFollower();
    }
  }

  void stopReplica(Lifecycle lifecycle) {
    finalLifecycle = lifecycle;
    if (lifecycle == Lifecycle.DIVERGED) {
      // If the group has reused this term, routes to its former leader last until the next one.
      context.getConfiguration().listVoters().stream()
          .filter(voter -> !voter.equals(context.self()))
          .forEach(
              voter ->
                  context.outbox().addMessage(voter, new StaleTermNotice(context.getTerm() + 1)));
    }
    becomeFollower();
  }

  private FollowerState getFollower() {
    return state instanceof FollowerState follower ? follower : becomeFollower();
  }

  private FollowerState becomeFollower() {
    var follower = new FollowerState(context);
    changeState(follower);
    return follower;
  }

  private void changeState(RoleState next) {
    if (state instanceof LeaderState leader) {
      leader.handleStepDown();
    }
    state = next;
  }
}
