package io.flotilla.node.replica;

import static java.util.Objects.requireNonNull;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.cluster.protocol.ReplicatedLog;
import io.flotilla.cluster.protocol.TermHistory;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.node.context.NodeContext;
import io.flotilla.node.integrity.CopyVerifier;
import io.flotilla.node.integrity.ReuseVerifier;
import io.flotilla.node.persistence.CommitRecorder;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.node.persistence.OverwrittenAppends;
import io.flotilla.node.persistence.SharedLog;
import io.flotilla.node.persistence.VolatileCommit;
import io.flotilla.node.persistence.WalRecord;
import io.flotilla.node.rollback.LocalReplica;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.DiskStatus;
import io.flotilla.raft.Entry;
import io.flotilla.raft.EntryId;
import io.flotilla.raft.HardState;
import io.flotilla.raft.Lifecycle;
import io.flotilla.raft.Member;
import io.flotilla.raft.MemberStatus;
import io.flotilla.raft.MembershipResult;
import io.flotilla.raft.Payload;
import io.flotilla.raft.RaftMessage;
import io.flotilla.raft.RaftOutput;
import io.flotilla.raft.RaftReplica;
import io.flotilla.raft.RaftState;
import io.flotilla.raft.RaftStatus;
import io.flotilla.raft.StallCause;
import io.flotilla.storage.segment.SegmentExtent;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A local member of a group: connects its Raft state to the WAL, the network and its state machine.
 */
public final class Replica implements ReplicatedLog, LocalReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private record Proposal(long index, Consumer<Boolean> callback) {}

  private final NodeContext context;
  private final ReplicaOwner owner;
  private final SharedLog log;
  private final RaftNetwork network;
  private final ReuseVerifier reuseVerifier;
  private final CopyVerifier copyVerifier;
  private final int groupId;
  private final Member member;
  private final RaftReplica raft;
  private final CommitRecorder commits;
  private final VolatileCommit volatileCommit;
  private final RecoveredSuffix recoveredSuffix;
  private final ReserveAdmission admission;

  /** A learner must verify the copies that are older than this sequence of the store. */
  private final long startSequence;

  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private @Nullable HostedGroup group;
  private EntryId appliedEntry;
  private Configuration appliedConfiguration;
  private long term;
  private @Nullable Member leader;
  private long announcedTerm;
  private List<Integer> supersededPartitionIds;
  private boolean leading;
  private boolean applyEnabled;
  private boolean closed;

  /** While its manifest is being replaced, a replica takes no input and emits no output. */
  private boolean frozen;

  /** Set only during {@link #replaceVoter}. */
  private @Nullable Member learnerWithCompleteHistory;

  public Replica(
      NodeContext context,
      ReplicaOwner owner,
      SharedLog log,
      RaftNetwork network,
      ReuseVerifier reuseVerifier,
      CopyVerifier copyVerifier,
      OverwrittenAppends overwrittenAppends,
      Manifest manifest,
      DiskStatus diskStatus) {
    this.context = context;
    this.owner = owner;
    this.log = log;
    this.network = network;
    this.reuseVerifier = reuseVerifier;
    this.copyVerifier = copyVerifier;
    groupId = manifest.groupId();
    member = manifest.member();
    supersededPartitionIds = manifest.supersededPartitionIds();
    RaftState state = EntrySizeLimit.removeUnsendableEntries(manifest);
    appliedEntry = state.getSnapshotEntry();
    appliedConfiguration = state.configuration();
    term = state.hardState().term();
    raft =
        new RaftReplica(
            context.getTuning().raft(),
            member,
            state,
            diskStatus,
            context.getRuntime().getRandom(),
            new Output(),
            context.getNanoTime());
    raft.restoreCommitIndex(manifest.commitIndex());
    volatileCommit = new VolatileCommit(context.getRuntime(), manifest);
    volatileCommit.restoreCommitIndex(raft);
    boolean canHaveLostCommit =
        diskStatus != DiskStatus.CURRENT && groupId != Topology.CATALOG_GROUP_ID;
    recoveredSuffix =
        new RecoveredSuffix(
            overwrittenAppends, groupId, raft, canHaveLostCommit ? raft.getLastIndex() : 0);
    commits = new CommitRecorder(context.getDiskMonitor(), log, manifest);
    admission =
        new ReserveAdmission(
            context.getScheduler(),
            context.getDiskMonitor(),
            new QuorumWaitMonitor(
                context.getScheduler(), context.getMessenger(), context.getTransfer(), this));
    startSequence = context.getStore().advanceVerificationSequence();
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public Member getMember() {
    return member;
  }

  public HostedGroup getGroup() {
    return requireNonNull(group);
  }

  public long getAppliedIndex() {
    return appliedEntry.index();
  }

  public long getAppliedTerm() {
    return appliedEntry.term();
  }

  public Configuration getAppliedConfiguration() {
    return appliedConfiguration;
  }

  public boolean isVoter() {
    return appliedConfiguration.isVoter(member);
  }

  public RaftStatus getStatus() {
    return raft.getStatus();
  }

  public @Nullable StallCause findStallCause() {
    return raft.findStallCause();
  }

  @Override
  public boolean isLeading() {
    return leading;
  }

  @Override
  public int getLeaderNodeId() {
    return leader == null ? GroupResponse.NO_LEADER : leader.nodeId();
  }

  @Override
  public long getTerm() {
    return term;
  }

  public GroupResponse createRedirect() {
    return new GroupResponse.NotLeader(getLeaderNodeId());
  }

  /**
   * Returns the other nodes that should have the group's segments, followers first. For the only
   * voter of a recovered group, any node can retain a copy.
   */
  public List<Integer> listPeerNodes() {
    return Stream.concat(
            appliedConfiguration.listVoters().stream().map(Member::nodeId),
            appliedConfiguration.voters().equals(List.of(member))
                ? context.getClusterInfo().getTopology().nodes().stream().map(NodeInfo::nodeId)
                : context.getClusterInfo().listSourceNodes(groupId).stream())
        .distinct()
        .filter(nodeId -> nodeId != member.nodeId())
        .sorted(Comparator.comparing(nodeId -> nodeId == getLeaderNodeId()))
        .toList();
  }

  public boolean canPropose() {
    return leading && raft.getTerm() == term && raft.isAcceptingProposals();
  }

  /**
   * Appends are subject to backpressure. Other commands are not, so a move never waits for them.
   */
  public boolean hasRoomForAppends() {
    return canPropose()
        && raft.getUncommittedBytes() < context.getTuning().maxUncommittedBytes()
        && !owner.isOverloaded(this);
  }

  /**
   * Returns whether this node and a quorum have disk space beyond their reserves. If a voter is
   * full, a silent one does not count, since the full one would have to store the entries.
   */
  public boolean hasDiskSpace() {
    if (context.getDiskMonitor().isDiskFull()) {
      return false;
    }
    if (!network.hasFullPeer()
        || appliedConfiguration.listVoters().stream()
            .noneMatch(voter -> network.isDiskFull(voter.nodeId()))) {
      return true;
    }
    List<Member> silentMembers =
        getStatus().members().stream()
            .filter(status -> !status.responsive())
            .map(MemberStatus::member)
            .toList();
    return appliedConfiguration.hasQuorum(
        voter -> !network.isDiskFull(voter.nodeId()) && !silentMembers.contains(voter));
  }

  public boolean hasFullDisk(Member peer) {
    return network.isDiskFull(peer.nodeId());
  }

  public boolean admitRequest(RaftMessage.AppendRequest request) {
    return admission.admitRequest(request, raft.getLastIndex());
  }

  /**
   * Returns the index of the new entry. Requires {@link #canPropose}, and a {@code command} whose
   * size the caller bounds far below that of a frame.
   */
  public long proposeEntry(byte[] command) {
    requestFlush();
    return raft.propose(command);
  }

  @Override
  public void propose(byte[] command, Consumer<Boolean> callback) {
    if (canPropose() && EntrySizeLimit.admitCommand(groupId, command)) {
      proposals.add(new Proposal(proposeEntry(command), callback));
    } else {
      callback.accept(false);
    }
  }

  @Override
  public void confirmRead(Consumer<Boolean> callback) {
    if (!leading) {
      callback.accept(false);
      return;
    }
    long readTerm = term;
    raft.requestRead(confirmed -> callback.accept(confirmed && leading && term == readTerm));
    requestFlush();
  }

  /**
   * Runs {@code callback} when the entries that this replica has applied are in the durable WAL.
   */
  public void awaitDurableLog(Runnable callback) {
    log.awaitDurable(callback);
  }

  /**
   * Returns the bytes of {@code segment} that a discarded replica has left and that are not
   * verified yet.
   */
  public long getUnverifiedBytes(SegmentExtent segment) {
    return reuseVerifier.getUnverifiedBytes(segment);
  }

  /** See {@link CopyVerifier#requestVerification}. */
  public long requestVerification(SegmentExtent segment, long copyStartSequence) {
    return copyVerifier.requestVerification(segment, copyStartSequence);
  }

  /** Like {@link #getMissingBytes}, and also counts the bytes that precede this replica's start. */
  public long requestLearnerVerification(SegmentExtent segment) {
    return requestCompleteCopy(segment, startSequence);
  }

  /** Like {@link #requestVerification}, and also counts the bytes that the store lacks. */
  public long requestCompleteCopy(SegmentExtent segment, long copyStartSequence) {
    return Math.max(0, segment.sizeBytes() - context.getStore().getLength(segment.id()))
        + requestVerification(segment, copyStartSequence);
  }

  /** Returns the bytes of the stored segments that are missing, unverified or under repair. */
  public long getIncompleteBytes() {
    // Listing the segments copies the index of each open one, which would delay appends.
    if (!getGroup().mayLackStoredSegments()
        && !reuseVerifier.hasUnverifiedSegments()
        && !context.getTransfer().hasRepairs()) {
      return 0;
    }
    return getGroup().listStoredSegments().stream()
        .mapToLong(
            segment ->
                context.getTransfer().isRepairing(segment.id())
                    ? segment.sizeBytes()
                    : getMissingBytes(segment))
        .sum();
  }

  /** Returns the bytes of {@code segment} that the store lacks or that are not verified. */
  private long getMissingBytes(SegmentExtent segment) {
    return Math.max(0, segment.sizeBytes() - context.getStore().getLength(segment.id()))
        + getUnverifiedBytes(segment);
  }

  @Override
  public void requestFlush() {
    owner.requestFlush(this);
  }

  @Override
  public RaftReplica getRaft() {
    return raft;
  }

  public CommitRecorder getCommits() {
    return commits;
  }

  public RecoveredSuffix getRecoveredSuffix() {
    return recoveredSuffix;
  }

  public EntryId getAppliedEntry() {
    return appliedEntry;
  }

  /** Returns the last entry of the log, which need not be applied or committed. */
  public EntryId findLastEntry() {
    List<Entry> entries = raft.listUnappliedEntries();
    return entries.isEmpty()
        ? appliedEntry
        : new EntryId(entries.getLast().term(), entries.getLast().index());
  }

  public void setGroup(HostedGroup group) {
    this.group = group;
  }

  public boolean isFrozen() {
    return frozen;
  }

  public void setFrozen(boolean frozen) {
    this.frozen = frozen;
  }

  /** A leader with a full disk hands over to a voter that has space. */
  public void resignIfDiskFull() {
    if (leading && context.getDiskMonitor().isDiskFull()) {
      appliedConfiguration.voters().stream()
          .filter(voter -> !network.isDiskFull(voter.nodeId()))
          .forEach(raft::transferLeadership);
    }
  }

  public boolean hasUnappliedEntries() {
    return raft.getCommitIndex() > raft.getAppliedIndex();
  }

  public void flush(boolean applyEntries) {
    if (!frozen) {
      getGroup().flushProposals();
      applyEnabled = applyEntries;
      raft.flush(context.getNanoTime());
      // A snapshot can end with an entry of the current term, and no further entry may follow.
      announceLeader();
    }
  }

  /** Returns whether the committed log of {@code peer} contradicts this one, which then stops. */
  public boolean stopIfContradicted(TermHistory peer) {
    boolean contradicted = peer.excludesEntry(raft.getCommittedEntry());
    if (contradicted) {
      raft.handleDivergence();
      requestFlush();
    } else if (recoveredSuffix.isExcludedBy(peer)) {
      recoveredSuffix.saveAppends(() -> {});
    }
    return contradicted;
  }

  /** Returns whether Raft accepted the snapshot, which then is the applied state. */
  public boolean installSnapshot(
      EntryId lastEntry, Configuration configuration, Runnable restoration) {
    if (recoveredSuffix.isSaving() || !raft.installSnapshot(lastEntry, configuration)) {
      return false;
    }
    stopLeading();
    appliedEntry = lastEntry;
    appliedConfiguration = configuration;
    restoration.run();
    return true;
  }

  public MembershipResult replaceVoter(
      long configurationIndex, @Nullable Member voter, Member learner, boolean historyComplete) {
    learnerWithCompleteHistory = historyComplete ? learner : null;
    MembershipResult result = raft.replaceVoter(configurationIndex, voter, learner);
    learnerWithCompleteHistory = null;
    return result;
  }

  /** See {@link Manifest#supersededPartitionIds}. */
  public List<Integer> getSupersededPartitionIds() {
    return supersededPartitionIds;
  }

  public void setSupersededPartitionIds(List<Integer> partitionIds) {
    supersededPartitionIds = partitionIds;
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
    frozen = true;
    stopLeading();
    raft.abandonReads();
    volatileCommit.close();
    getGroup().close();
  }

  private void stopLeading() {
    if (leading) {
      leading = false;
      while (!proposals.isEmpty()) {
        proposals.removeFirst().callback.accept(false);
      }
      getGroup().stopLeading();
      owner.notifyChange();
    }
  }

  /** Once per term, when the applied state includes all entries of earlier terms. */
  private void announceLeader() {
    if (leader == null || appliedEntry.term() != term || announcedTerm == term) {
      return;
    }
    announcedTerm = term;
    if (leader.equals(member)) {
      LOGGER.info("Leading: nodeId={} groupId={} term={}", member.nodeId(), groupId, term);
      leading = true;
      getGroup().startLeading();
      owner.notifyChange();
    } else {
      context.getGroupClient().setLeaderHint(groupId, leader.nodeId());
      getGroup().handleRemoteLeader(term, leader.nodeId());
    }
  }

  private final class Output implements RaftOutput {
    @Override
    public void writeLog(long sequence, @Nullable HardState hardState, List<Entry> entries) {
      if (hardState != null) {
        log.appendRecord(new WalRecord.Vote(member.replicaId(), hardState));
      }
      for (Entry entry : entries) {
        log.appendRecord(new WalRecord.LogEntry(member.replicaId(), entry));
      }
      commits.recordCommit(raft.getCommitIndex());
      log.awaitNextWrite(
          () -> {
            raft.handleWriteDurable(sequence);
            requestFlush();
          });
    }

    @Override
    public void sendMessage(Member recipient, RaftMessage message) {
      network.queueEnvelope(
          recipient.nodeId(),
          new RaftNetwork.Envelope(groupId, member, recipient.replicaId(), message));
    }

    @Override
    public void relayRequest(Member leader, Member learner, RaftMessage.AppendRequest request) {
      network.queueEnvelope(
          learner.nodeId(),
          new RaftNetwork.Envelope(groupId, leader, learner.replicaId(), request));
    }

    @Override
    public boolean supportsRelays() {
      return context.getMessenger().getFormatVersion() >= 4;
    }

    @Override
    public boolean supportsUnverifiedAnswers() {
      return context.getMessenger().getFormatVersion() >= 5;
    }

    @Override
    public void applyEntry(Entry entry) {
      if (entry.term() != appliedEntry.term()) {
        commits.addTermEnd(appliedEntry);
      }
      appliedEntry = raft.getAppliedEntry();
      volatileCommit.recordEntry(raft.getCommittedEntry());
      switch (entry.payload()) {
        case Payload.NoOp _ -> {}
        case Payload.Command command ->
            getGroup().applyCommand(entry.index(), entry.term(), command.data());
        case Payload.ConfigurationChange change -> {
          appliedConfiguration = change.configuration();
          LOGGER.info(
              "Configuration: nodeId={} groupId={} {}",
              member.nodeId(),
              groupId,
              appliedConfiguration);
          owner.notifyChange();
        }
      }
      if (!proposals.isEmpty() && proposals.getFirst().index == entry.index()) {
        proposals.removeFirst().callback.accept(true);
      }
      announceLeader();
    }

    @Override
    public void handleLeaderChange(long newTerm, @Nullable Member newLeader) {
      term = newTerm;
      leader = newLeader;
      stopLeading();
      announceLeader();
    }

    @Override
    public void handleLeadershipTransfer() {
      getGroup().handleLeadershipTransfer();
    }

    @Override
    public void handleSnapshotNeeded(Member currentLeader, long minIndex) {
      owner.startCatchUp(Replica.this, currentLeader.nodeId());
    }

    @Override
    public void handleStop(Lifecycle lifecycle) {
      LOGGER.info("Replica stopped: groupId={} member={} lifecycle={}", groupId, member, lifecycle);
      owner.handleStop(Replica.this, lifecycle);
    }

    @Override
    public boolean canApplyEntry() {
      return applyEnabled
          && (groupId == Topology.CATALOG_GROUP_ID || !context.getStore().isOverloaded());
    }

    @Override
    public @Nullable StallCause findBlockingCause() {
      if (owner.refusesEntries(Replica.this)) {
        return StallCause.WRITES;
      }
      return context.getStore().getBlockedReadNanos()
              > context.getTuning().raft().diskStallTimeoutNanos()
          ? StallCause.READS
          : null;
    }

    @Override
    public boolean canAppendConfiguration() {
      return leading && getGroup().getLastAdoptionIndex() <= appliedEntry.index();
    }

    @Override
    public boolean hasCompleteHistory(Member learner) {
      return learner.equals(learnerWithCompleteHistory);
    }
  }
}
