package io.flotilla.cluster;

import static io.flotilla.cluster.protocol.GroupResponse.NO_LEADER;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls the leader of a group, on the node thread.
 *
 * <p>Attempts are hedged, not abandoned: while one member is silent the others are asked, and the
 * first answer other than NotLeader wins. So a silent leader costs one hedge delay, and a slow one
 * is still heard. A request can therefore be executed more than once. A member that names a leader
 * from which no response arrives is asked to forward the call.
 */
public final class GroupClient {
  /** Two members with stale hints can name each other, so the rotation resumes after a few. */
  private static final int MAX_REDIRECT_COUNT = 2;

  private static final int INITIAL_BACKOFF_DIVISOR = 32;

  /** All nodes together repeat a periodic call at most 5,000 times per second. */
  private static final long PERIODIC_RETRY_NANOS_PER_NODE = 200_000;

  private final Messenger messenger;
  private final Scheduler scheduler;
  private final ClusterTuning tuning;
  private final CallForwarder forwarder;
  private final Int2IntMap leadersByGroup = new Int2IntOpenHashMap();
  private final Int2ObjectMap<List<Integer>> membersByGroup = new Int2ObjectOpenHashMap<>();
  private final Int2IntOpenHashMap failedCallCountsByNode = new Int2IntOpenHashMap();
  private int nodeCount;

  public GroupClient(Messenger messenger, Scheduler scheduler, ClusterTuning tuning) {
    this.messenger = messenger;
    this.scheduler = scheduler;
    this.tuning = tuning;
    this.forwarder = new CallForwarder(messenger);
    leadersByGroup.defaultReturnValue(NO_LEADER);
  }

  /** Takes the members of all groups from {@code topology}. */
  public void setTopology(Topology topology) {
    nodeCount = topology.nodes().size() - topology.retiredNodeIds().size();
    Int2ObjectMap<List<Integer>> previousMembers = new Int2ObjectOpenHashMap<>(membersByGroup);
    membersByGroup.clear();
    for (Topology.Group group : topology.groups()) {
      membersByGroup.put(group.groupId(), Topologies.listMemberNodeIds(group));
      // After a recovery, a former member can still lead the other lost members.
      int leaderNodeId = getLeaderHint(group.groupId());
      if (previousMembers.getOrDefault(group.groupId(), List.of()).contains(leaderNodeId)
          && !membersByGroup.get(group.groupId()).contains(leaderNodeId)) {
        leadersByGroup.remove(group.groupId());
      }
    }
    leadersByGroup
        .keySet()
        .removeIf((int id) -> id < topology.nextGroupId() && !membersByGroup.containsKey(id));
  }

  /** Names the node to ask first. It need not be a member according to the topology. */
  public void setLeaderHint(int groupId, int nodeId) {
    if (nodeId != NO_LEADER) {
      leadersByGroup.put(groupId, nodeId);
    }
  }

  /** Returns the last known leader, or {@link GroupResponse#NO_LEADER}. */
  public int getLeaderHint(int groupId) {
    return leadersByGroup.get(groupId);
  }

  /**
   * Calls {@code endpoint} on the leader of {@code groupId}. {@code callback} runs once, after this
   * method has returned, with a response other than NotLeader, or with null after {@code
   * timeoutNanos}; the outcome is then unknown.
   */
  public <Q> void call(
      int groupId,
      Endpoint<Q, GroupResponse> endpoint,
      Q request,
      long timeoutNanos,
      Messenger.Callback<GroupResponse> callback) {
    new Call<>(groupId, endpoint, request, timeoutNanos, 0, callback).sendAttempt();
  }

  /**
   * Like {@link #call}, for a request that every node sends to one group all the time. Its retries
   * are slower in a large cluster, where they would otherwise delay the group's election.
   */
  public <Q> void callFromEveryNode(
      int groupId,
      Endpoint<Q, GroupResponse> endpoint,
      Q request,
      long timeoutNanos,
      Messenger.Callback<GroupResponse> callback) {
    long minRetryNanos = Math.min(timeoutNanos / 4, PERIODIC_RETRY_NANOS_PER_NODE * nodeCount);
    new Call<>(groupId, endpoint, request, timeoutNanos, minRetryNanos, callback).sendAttempt();
  }

  /**
   * Calls {@code nodeId} like {@link Messenger#call}. After a call without a response, the next
   * ones also pass through another member of {@code forwardingGroupId}, in rotation.
   */
  public <Q> void callNode(
      int nodeId,
      int forwardingGroupId,
      Endpoint<Q, GroupResponse> endpoint,
      Q request,
      long timeoutNanos,
      Messenger.Callback<GroupResponse> callback) {
    var result = new FirstResponse(callback);
    messenger.call(
        nodeId,
        endpoint,
        request,
        timeoutNanos,
        response -> {
          if (response == null) {
            failedCallCountsByNode.addTo(nodeId, 1);
          } else {
            failedCallCountsByNode.remove(nodeId);
          }
          result.handleResponse(response);
        });
    int failedCallCount = failedCallCountsByNode.get(nodeId);
    List<Integer> memberNodeIds =
        membersByGroup.getOrDefault(forwardingGroupId, List.of()).stream()
            .filter(id -> id != nodeId && id != messenger.getLocalNodeId())
            .toList();
    if (failedCallCount > 0 && !memberNodeIds.isEmpty()) {
      forwarder.forwardCall(
          memberNodeIds.get(failedCallCount % memberNodeIds.size()),
          nodeId,
          endpoint,
          request,
          timeoutNanos,
          response -> {
            if (response != null) {
              result.handleResponse(response);
            }
          });
    }
  }

  private static final class FirstResponse implements Messenger.Callback<GroupResponse> {
    private final Messenger.Callback<GroupResponse> callback;
    private boolean completed;

    FirstResponse(Messenger.Callback<GroupResponse> callback) {
      this.callback = callback;
    }

    @Override
    public void handleResponse(@Nullable GroupResponse response) {
      if (!completed) {
        completed = true;
        callback.handleResponse(response);
      }
    }
  }

  private final class Call<Q> {
    private final int groupId;
    private final Endpoint<Q, GroupResponse> endpoint;
    private final Q request;
    private final long deadlineNanos;
    private final long minRetryNanos;
    private final Messenger.Callback<GroupResponse> callback;
    private final Int2LongMap unansweredSinceNanos = new Int2LongOpenHashMap(4);
    private Scheduler.@Nullable Timer timer;
    private long backoffNanos = tuning.hedgeDelayNanos() / INITIAL_BACKOFF_DIVISOR;
    private int failedNodeId = NO_LEADER;
    private int rotationIndex;
    private long nextForwardNanos = scheduler.getNanoTime() + tuning.hedgeDelayNanos();
    private int redirectCount;
    private boolean completed;

    Call(
        int groupId,
        Endpoint<Q, GroupResponse> endpoint,
        Q request,
        long timeoutNanos,
        long minRetryNanos,
        Messenger.Callback<GroupResponse> callback) {
      this.minRetryNanos = minRetryNanos;
      this.groupId = groupId;
      this.endpoint = endpoint;
      this.request = request;
      this.deadlineNanos = scheduler.getNanoTime() + timeoutNanos;
      this.callback = callback;
    }

    void sendAttempt() {
      int nodeId = chooseTarget();
      if (nodeId != NO_LEADER) {
        unansweredSinceNanos.put(nodeId, scheduler.getNanoTime());
        messenger.call(
            nodeId,
            endpoint,
            request,
            getRemainingNanos(),
            response -> handleResponse(nodeId, response));
      }
      restartTimer(Math.max(minRetryNanos, tuning.hedgeDelayNanos()));
    }

    private int chooseTarget() {
      int hintedNodeId = getLeaderHint(groupId);
      if (hintedNodeId != NO_LEADER
          && hintedNodeId != failedNodeId
          && redirectCount <= MAX_REDIRECT_COUNT
          && canSendTo(hintedNodeId)) {
        return hintedNodeId;
      }
      redirectCount = 0;
      List<Integer> members = membersByGroup.getOrDefault(groupId, List.of());
      for (int i = 0; i < members.size(); i++) {
        int nodeId = members.get(rotationIndex++ % members.size());
        if (canSendTo(nodeId)) {
          return nodeId;
        }
      }
      return canSendTo(hintedNodeId) ? hintedNodeId : NO_LEADER;
    }

    private boolean canSendTo(int nodeId) {
      return !unansweredSinceNanos.containsKey(nodeId)
          || scheduler.getNanoTime() - unansweredSinceNanos.get(nodeId)
              >= tuning.resendIntervalNanos();
    }

    private void handleResponse(int nodeId, @Nullable GroupResponse response) {
      if (completed) {
        return;
      }
      if (response != null && !(response instanceof GroupResponse.NotLeader)) {
        setLeaderHint(groupId, nodeId);
        complete(response);
        return;
      }
      unansweredSinceNanos.remove(nodeId);
      if (nodeId == getLeaderHint(groupId)) {
        failedNodeId = nodeId;
      }
      int hintedNodeId =
          response instanceof GroupResponse.NotLeader(int leaderNodeId) ? leaderNodeId : NO_LEADER;
      if (hintedNodeId != NO_LEADER && hintedNodeId != nodeId) {
        setLeaderHint(groupId, hintedNodeId);
        failedNodeId = NO_LEADER;
        if (canSendTo(hintedNodeId) && redirectCount++ < MAX_REDIRECT_COUNT) {
          restartTimer(0);
          return;
        }
        forwardIfUnreachable(nodeId, hintedNodeId);
      }
      restartTimer(Math.max(minRetryNanos, backoffNanos));
      backoffNanos = Math.min(backoffNanos * 3 / 2, tuning.hedgeDelayNanos() / 2);
    }

    private void forwardIfUnreachable(int memberNodeId, int leaderNodeId) {
      if (memberNodeId == messenger.getLocalNodeId()
          || scheduler.getNanoTime() - nextForwardNanos < 0
          || !unansweredSinceNanos.containsKey(leaderNodeId)
          || !messenger.isSilentFor(leaderNodeId, tuning.resendIntervalNanos())) {
        return;
      }
      nextForwardNanos = scheduler.getNanoTime() + tuning.resendIntervalNanos();
      forwarder.forwardCall(
          memberNodeId,
          leaderNodeId,
          endpoint,
          request,
          getRemainingNanos(),
          response -> {
            if (response != null) {
              handleResponse(leaderNodeId, response);
            }
          });
    }

    private void restartTimer(long delayNanos) {
      cancelTimer();
      timer = scheduler.schedule(Math.min(delayNanos, getRemainingNanos()), this::handleTimer);
    }

    private void handleTimer() {
      if (getRemainingNanos() == 0) {
        complete(null);
      } else {
        sendAttempt();
      }
    }

    private void complete(@Nullable GroupResponse response) {
      completed = true;
      cancelTimer();
      callback.handleResponse(response);
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel();
      }
    }

    private long getRemainingNanos() {
      return Math.max(0, deadlineNanos - scheduler.getNanoTime());
    }
  }
}
