package io.flotilla.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The leader's streams to all other members, and the quorums over them. */
final class Replicator {
  private final ReplicaContext context;
  private final List<ReplicationStream> streams = new ArrayList<>();
  private final StreamSuspender suspender;
  private long nextHeartbeatNanos;

  Replicator(ReplicaContext context) {
    this.context = context;
    this.suspender = new StreamSuspender(context, this);
  }

  /** Opens and closes streams after the leader has appended its first entry or a configuration. */
  void updateStreams() {
    Configuration configuration = context.getConfiguration();
    streams.removeIf(stream -> !configuration.containsMember(stream.getMember()));
    for (Member member : configuration.listMembers()) {
      if (!member.equals(context.self()) && findStream(member) == null) {
        streams.add(new ReplicationStream(context, member));
      }
    }
  }

  List<ReplicationStream> getStreams() {
    return streams;
  }

  @Nullable ReplicationStream findStream(Member member) {
    for (ReplicationStream stream : streams) {
      if (stream.getMember().equals(member)) {
        return stream;
      }
    }
    return null;
  }

  /** Returns whether {@code member} is the leader, or its stream meets {@code condition}. */
  boolean testMember(Member member, Predicate<ReplicationStream> condition) {
    ReplicationStream stream = findStream(member);
    return stream == null ? member.equals(context.self()) : condition.test(stream);
  }

  boolean hasRecentQuorum() {
    int timeoutCount = context.backoff().getTimeoutScale();
    return context
        .getConfiguration()
        .hasQuorum(member -> testMember(member, stream -> !stream.isTimedOut(timeoutCount)));
  }

  long computeDurableIndex() {
    return computeQuorumValue(context.writer().getDurableIndex(), ReplicationStream::getMatchIndex);
  }

  long computeConfirmedReadRound() {
    return computeQuorumValue(context.reads().getRound(), ReplicationStream::getConfirmedReadRound);
  }

  /**
   * @param syncLagNanos the lag that slow fsyncs explain
   * @param extraLagNanos raises the lag up to which a member counts as keeping up
   */
  void sendMessages(long syncLagNanos, long extraLagNanos) {
    if (context.getNowNanos() >= nextHeartbeatNanos) {
      nextHeartbeatNanos = context.getNowNanos() + context.options().heartbeatIntervalNanos();
      streams.forEach(ReplicationStream::sendHeartbeat);
    }
    Configuration configuration = context.getConfiguration();
    suspender.updateSuspensions(syncLagNanos);
    for (ReplicationStream stream : streams) {
      boolean isVoter = configuration.isVoter(stream.getMember());
      stream.updateRelay(streams, isVoter);
      stream.sendEntries(isVoter, suspender.isSuspended(stream), extraLagNanos);
    }
  }

  List<MemberStatus> listMemberStatuses() {
    return context.getConfiguration().listMembers().stream().map(this::getMemberStatus).toList();
  }

  private MemberStatus getMemberStatus(Member member) {
    ReplicationStream stream = findStream(member);
    if (stream != null) {
      return stream.getStatus();
    }
    LogWriter writer = context.writer();
    return new MemberStatus(
        member,
        writer.getDurableIndex(),
        writer.getPendingNanos(context.getNowNanos()),
        /* lagMeasured= */ true,
        true,
        false,
        false);
  }

  private long computeQuorumValue(long ownValue, ToLongFunction<ReplicationStream> values) {
    return context
        .getConfiguration()
        .computeQuorumValue(
            member ->
                member.equals(context.self())
                    ? ownValue
                    : values.applyAsLong(requireNonNull(findStream(member))));
  }
}
