package io.flotilla.node.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.flotilla.cluster.protocol.GroupRequest;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.replica.Replica;
import io.flotilla.raft.Configuration;
import io.flotilla.raft.Member;
import io.flotilla.raft.MembershipResult;
import io.flotilla.raft.RaftReplica;
import io.flotilla.storage.segment.SegmentStore;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out the controller's membership and leadership requests on a group's leader. */
public final class MembershipHandler {
  /** Answered by a learner after it has synced the closed segments that its state refers to. */
  private static final Endpoint<ReadinessQuery, Readiness> READINESS =
      Endpoint.create("learner-readiness", Lane.REPLICATION, ReadinessQuery.class, Readiness.class);

  /**
   * Covers a round trip behind the entries of a busy group, and the learner's fsyncs. A late
   * response is as valid as a prompt one. The controller waits 1.5 s for the leader.
   */
  static final long READINESS_TIMEOUT_NANOS = MILLISECONDS.toNanos(1200);

  private record ReadinessQuery(int groupId, long replicaId) {}

  private record Readiness(long appliedIndex, long missingBytes, long copyBytesPerSecond) {
    /** Without an applied entry, a learner does not know yet what it lacks. */
    boolean isCopying() {
      return missingBytes > 0 || appliedIndex == 0;
    }
  }

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final SegmentStore store;
  private final RemainingCopyCheck remainingCopies;

  public MembershipHandler(
      Scheduler scheduler, Messenger messenger, SegmentStore store, ReplicaHost host) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.store = store;
    remainingCopies = new RemainingCopyCheck(scheduler, messenger, store, host);
    messenger.serve(
        READINESS,
        (_, query, responder) -> {
          Replica replica = host.findReplica(query.groupId);
          if (replica != null && replica.getMember().replicaId() == query.replicaId) {
            reportReadiness(host, replica, responder);
          }
        });
  }

  /** Moves the leadership of {@code replica} to the most current other voter, if there is one. */
  public static void resignLeadership(Replica replica) {
    replica.getRaft().transferLeadership(null);
    replica.requestFlush();
  }

  /** {@code replica} must be leading. */
  public void handleRequest(
      Replica replica, GroupRequest.MembershipRequest request, Consumer<GroupResponse> responder) {
    RaftReplica raft = replica.getRaft();
    switch (request) {
      case GroupRequest.AddLearner add ->
          responder.accept(
              convertResult(replica, raft.addLearner(add.configurationIndex(), add.learner())));
      case GroupRequest.RemoveLearner remove -> {
        Member learner = raft.getConfiguration().findMember(remove.replicaId());
        responder.accept(
            convertResult(
                replica,
                learner == null
                    ? MembershipResult.NOT_A_LEARNER
                    : raft.removeLearner(remove.configurationIndex(), learner)));
      }
      case GroupRequest.ReplaceVoter replace -> replaceVoter(replica, replace, responder);
      case GroupRequest.RemoveVoter remove -> removeVoter(replica, remove, responder);
      case GroupRequest.TransferLeadership transfer -> {
        Member target = replica.getAppliedConfiguration().findMember(transfer.replicaId());
        responder.accept(
            target != null && raft.transferLeadership(target)
                ? new GroupResponse.Accepted()
                : new GroupResponse.Refused(
                    "Not a current voter: replicaId=" + transfer.replicaId()));
      }
    }
    replica.requestFlush();
  }

  private void removeVoter(
      Replica replica, GroupRequest.RemoveVoter request, Consumer<GroupResponse> responder) {
    Configuration configuration = replica.getRaft().getConfiguration();
    Member voter = configuration.findMember(request.replicaId());
    if (configuration.index() != request.configurationIndex()) {
      responder.accept(convertResult(replica, MembershipResult.STALE_CONFIGURATION));
    } else if (voter == null) {
      responder.accept(convertResult(replica, MembershipResult.NOT_A_VOTER));
    } else {
      remainingCopies.findObstacle(
          request.groupId(),
          configuration,
          voter,
          obstacle ->
              responder.accept(
                  obstacle == null
                      ? demoteVoter(replica, configuration.index(), voter)
                      : new GroupResponse.Refused(obstacle)));
    }
  }

  private static GroupResponse demoteVoter(Replica replica, long configurationIndex, Member voter) {
    if (!replica.isLeading()) {
      return replica.createRedirect();
    }
    MembershipResult result = replica.getRaft().removeVoter(configurationIndex, voter);
    if (result == MembershipResult.LEADER_WOULD_BE_DEMOTED) {
      resignLeadership(replica);
    }
    replica.requestFlush();
    return convertResult(replica, result);
  }

  private void reportReadiness(ReplicaHost host, Replica replica, Consumer<Readiness> responder) {
    long appliedIndex = replica.getAppliedIndex();
    long copyBytesPerSecond = host.getCopyBytesPerSecond(replica.getGroupId());
    new ReadinessCheck(
            scheduler,
            store,
            replica,
            host.getRemainingCopyBytes(replica.getGroupId()),
            replica::requestLearnerVerification)
        .start(
            missingBytes ->
                responder.accept(new Readiness(appliedIndex, missingBytes, copyBytesPerSecond)));
  }

  private void replaceVoter(
      Replica replica, GroupRequest.ReplaceVoter request, Consumer<GroupResponse> responder) {
    Member learner = replica.getAppliedConfiguration().findMember(request.learnerReplicaId());
    if (learner == null) {
      responder.accept(convertResult(replica, MembershipResult.NOT_A_LEARNER));
      return;
    }
    messenger.call(
        learner.nodeId(),
        READINESS,
        new ReadinessQuery(request.groupId(), learner.replicaId()),
        READINESS_TIMEOUT_NANOS,
        readiness -> responder.accept(promoteLearner(replica, request, learner, readiness)));
  }

  private static GroupResponse promoteLearner(
      Replica replica,
      GroupRequest.ReplaceVoter request,
      Member learner,
      @Nullable Readiness readiness) {
    if (!replica.isLeading()) {
      return replica.createRedirect();
    }
    if (readiness == null) {
      return new GroupResponse.Refused(
          "the learner on node %d is unreachable, the leader's link is full, or its disk needs more than %d ms for an fsync"
              .formatted(learner.nodeId(), NANOSECONDS.toMillis(READINESS_TIMEOUT_NANOS)));
    }
    replica.getGroup().handleLearnerReport(learner, readiness.missingBytes);
    // This also keeps an outgoing leader from resigning long before it can be replaced.
    if (readiness.isCopying()) {
      return new GroupResponse.Refused(describeCopy(replica, learner, readiness));
    }
    boolean complete = readiness.appliedIndex >= replica.getGroup().getLastAdoptionIndex();
    Member voter = replica.getAppliedConfiguration().findMember(request.outgoingReplicaId());
    MembershipResult result =
        voter == null
            ? MembershipResult.NOT_A_VOTER
            : replica.replaceVoter(
                request.configurationIndex(),
                voter.equals(learner) ? null : voter,
                learner,
                complete);
    if (result == MembershipResult.LEADER_WOULD_BE_DEMOTED) {
      resignLeadership(replica);
    }
    replica.requestFlush();
    return convertResult(replica, result);
  }

  private static String describeCopy(Replica replica, Member learner, Readiness readiness) {
    if (readiness.missingBytes == 0) {
      return "the learner on node %d has not loaded the group's state".formatted(learner.nodeId());
    }
    String description =
        "the learner on node %d has %d bytes left to copy or verify"
            .formatted(learner.nodeId(), readiness.missingBytes);
    long liveRate = (long) replica.getGroup().getUsage().bytesPerSecond();
    return readiness.copyBytesPerSecond > 0 && readiness.copyBytesPerSecond <= liveRate
        ? "%s, and %s: it copies %d bytes/s while the group appends %d bytes/s; check its disk and its link"
            .formatted(
                description,
                GroupRequest.ReplaceVoter.SLOW_COPY_REASON,
                readiness.copyBytesPerSecond,
                liveRate)
        : description;
  }

  private static GroupResponse convertResult(Replica replica, MembershipResult result) {
    return switch (result) {
      case ACCEPTED -> new GroupResponse.Accepted();
      case NOT_LEADER -> replica.createRedirect();
      case LEARNER_LAGGING ->
          new GroupResponse.Refused(
              "the learner has not kept up with the live log for long enough; if this lasts, check"
                  + " its disk and its link, and the leader's link");
      default ->
          new GroupResponse.Refused(result.name().toLowerCase(Locale.ROOT).replace('_', ' '));
    };
  }
}
