package io.flotilla.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.consumer.ConsumerGroupService.GroupDescription;
import io.flotilla.common.consumer.ConsumerGroupService.JoinRequest;
import io.flotilla.common.consumer.ConsumerGroupService.JoinResponse;
import io.flotilla.common.consumer.ConsumerGroupService.MemberIdentity;
import io.flotilla.common.consumer.ConsumerGroupService.MemberProfile;
import io.flotilla.common.consumer.ConsumerGroupService.Protocol;
import io.flotilla.common.consumer.ConsumerGroupService.SyncResponse;
import io.flotilla.common.consumer.GroupError;
import io.flotilla.common.consumer.GroupResult;
import io.flotilla.common.consumer.PartitionName;
import io.flotilla.simulator.checker.MembershipIsConsistent;
import io.flotilla.simulator.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A member of a consumer group. It joins, sends heartbeats and commits, sometimes with an earlier
 * identity or generation, and leaves or restarts. Without faults, a commit must succeed in the end.
 */
final class MemberWorkload implements Workload {
  private static final MemberProfile PROFILE =
      new MemberProfile(
          "client",
          "",
          MembershipIsConsistent.TIMEOUT_MILLIS,
          MembershipIsConsistent.TIMEOUT_MILLIS,
          List.of(new Protocol("range", new byte[0])));

  private static final String PROTOCOL_TYPE = "simulation";

  private record Session(MemberIdentity identity, int generation) {}

  private final SimulatedCluster cluster;
  private final CoordinatorClient client;
  private final MembershipIsConsistent checker;
  private final List<PartitionName> partitions;
  private final @Nullable String instanceId;

  /** The result of each join, oldest first. */
  private final List<Session> sessions = new ArrayList<>();

  private long lastRenewalNanos;
  private boolean stopping;
  private boolean finished;

  /** The first of {@code partitions} belongs to a topic that is never deleted. */
  MemberWorkload(
      SimulatedCluster cluster,
      CoordinatorClient client,
      MembershipIsConsistent checker,
      List<PartitionName> partitions,
      @Nullable String instanceId) {
    this.cluster = cluster;
    this.client = client;
    this.checker = checker;
    this.partitions = partitions;
    this.instanceId = instanceId;
  }

  /** Stores an offset first: an empty group without one is removed, and its generations restart. */
  @Override
  public void start() {
    client.commitOffset(
        CoordinatorClient.NO_MEMBER,
        ConsumerGroupService.NO_GENERATION,
        partitions.getFirst(),
        error -> {
          if (error == GroupError.NONE || error == GroupError.UNKNOWN_MEMBER_ID) {
            joinGroup(/* memberId= */ "");
          } else {
            scheduleStep(this::start);
          }
        });
  }

  @Override
  public void stop() {
    stopping = true;
  }

  @Override
  public @Nullable String findPendingWork() {
    return finished ? null : "Member cannot commit: groupId=" + client.getGroupId();
  }

  private void joinGroup(String memberId) {
    long startNanos = cluster.getNanoTime();
    var request =
        new JoinRequest(
            new MemberIdentity(memberId, instanceId),
            PROTOCOL_TYPE,
            PROFILE,
            /* memberIdRequired= */ true);
    client.<JoinResponse>sendRequest(
        "join",
        (node, responder) ->
            node.getConsumerGroups().joinGroup(client.getGroupId(), request, responder),
        result -> {
          JoinResponse response = result.value();
          if (result.error() == GroupError.NONE) {
            handleJoin(requireNonNull(response), startNanos);
          } else {
            rejoinGroup(result.error(), response == null ? memberId : response.memberId());
          }
        });
  }

  private void rejoinGroup(GroupError error, String memberId) {
    boolean removed =
        error == GroupError.UNKNOWN_MEMBER_ID || error == GroupError.FENCED_INSTANCE_ID;
    scheduleStep(removed ? this::start : () -> joinGroup(memberId));
  }

  private void handleJoin(JoinResponse response, long startNanos) {
    GroupDescription group = requireNonNull(response.group());
    var session =
        new Session(
            new MemberIdentity(response.memberId(), instanceId), group.summary().generation());
    String previousId = sessions.isEmpty() ? "" : sessions.getLast().identity.memberId();
    boolean replaced = instanceId != null && !previousId.equals(response.memberId());
    checker.handleJoin(session.generation, replaced ? previousId : "", startNanos);
    sessions.add(session);
    // The leader gives all members the same random number, which identifies the assignment.
    byte[] assignment =
        ByteBuffer.allocate(Long.BYTES).putLong(cluster.getRandom().nextLong()).array();
    Map<String, byte[]> assignments = new LinkedHashMap<>();
    if (!response.assignmentKept()) {
      group.members().forEach(member -> assignments.put(member.identity().memberId(), assignment));
    }
    syncGroup(session, assignments);
  }

  private void syncGroup(Session session, Map<String, byte[]> assignments) {
    long startNanos = cluster.getNanoTime();
    client.<SyncResponse>sendRequest(
        "sync",
        (node, responder) ->
            node.getConsumerGroups()
                .syncGroup(
                    client.getGroupId(),
                    session.identity,
                    session.generation,
                    assignments,
                    responder),
        result -> {
          if (result.error() != GroupError.NONE) {
            rejoinGroup(result.error(), session.identity.memberId());
            return;
          }
          long assignmentId =
              ByteBuffer.wrap(requireNonNull(result.value()).assignment()).getLong();
          checker.checkAssignment(session.generation, assignmentId, startNanos);
          lastRenewalNanos = startNanos;
          runRandomStep();
        });
  }

  private void sendHeartbeat() {
    Session session = sessions.getLast();
    long startNanos = cluster.getNanoTime();
    client.<Boolean>sendRequest(
        "heartbeat",
        (node, responder) ->
            node.getConsumerGroups()
                .renewSession(
                    client.getGroupId(),
                    session.identity,
                    session.generation,
                    error -> responder.accept(new GroupResult<>(error, true))),
        result -> handleHeartbeat(session.identity.memberId(), result.error(), startNanos));
  }

  private void handleHeartbeat(String memberId, GroupError error, long startNanos) {
    switch (error) {
      case NONE -> {
        lastRenewalNanos = startNanos;
        runRandomStep();
      }
      case NOT_COORDINATOR -> scheduleStep(this::sendHeartbeat);
      case UNKNOWN_MEMBER_ID -> {
        checker.checkRemoval(memberId, lastRenewalNanos);
        rejoinGroup(error, memberId);
      }
      default -> rejoinGroup(error, memberId);
    }
  }

  private void runRandomStep() {
    int draw = stopping ? 0 : cluster.getRandom().nextInt(60);
    if (draw < 25) {
      commitOffset(sessions.getLast());
    } else if (draw < 35) {
      commitOffset(cluster.pickElement(sessions));
    } else if (draw < 58) {
      client.fetchOffsets(partitions, _ -> scheduleStep(this::sendHeartbeat));
    } else if (draw == 58) {
      leaveGroup();
    } else {
      start();
    }
  }

  private void commitOffset(Session session) {
    long startNanos = cluster.getNanoTime();
    boolean finalCommit = stopping;
    client.commitOffset(
        session.identity,
        session.generation,
        cluster.pickElement(partitions),
        error -> {
          if (error == GroupError.NONE) {
            checker.checkAcknowledgedCommit(
                session.identity.memberId(), session.generation, startNanos);
            finished = finalCommit;
          }
          scheduleStep(this::sendHeartbeat);
        });
  }

  private void leaveGroup() {
    List<MemberIdentity> identities = List.of(sessions.getLast().identity);
    client.<List<GroupError>>sendRequest(
        "leave",
        (node, responder) ->
            node.getConsumerGroups().removeMembers(client.getGroupId(), identities, responder),
        _ -> scheduleStep(this::start));
  }

  private void scheduleStep(Runnable step) {
    if (!finished) {
      cluster.scheduleWithin(0, 500, step);
    }
  }
}
