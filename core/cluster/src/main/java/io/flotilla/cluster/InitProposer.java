package io.flotilla.cluster;

import static io.flotilla.common.messaging.Messenger.NO_CLUSTER;

import io.flotilla.cluster.InitAcceptor.Ballot;
import io.flotilla.cluster.InitAcceptor.Proposal;
import io.flotilla.cluster.InitAcceptor.Vote;
import io.flotilla.cluster.protocol.BootstrapRecord;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.common.messaging.Endpoint;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs init as single-decree Paxos. There is no membership yet, so the quorum of an attempt is
 * every node that its survey found, and must include a majority of the seeds. Two quorums intersect
 * if the nodes share their seed list, or if more than half of all nodes are expected.
 */
final class InitProposer {
  private static final int COMPLETION_CHECKS_PER_INTERVAL = 20;

  private final ClusterContext context;
  private final Discovery discovery;

  private long highestRound;

  InitProposer(ClusterContext context, Discovery discovery) {
    this.context = context;
    this.discovery = discovery;
  }

  void init(InitParameters parameters, long timeoutNanos, Consumer<InitResult> callback) {
    Call call = new Call(parameters, context.scheduler().getNanoTime() + timeoutNanos, callback);
    context.scheduler().execute(call::start);
  }

  private final class Call {
    private final InitParameters parameters;
    private final long deadlineNanos;
    private final Consumer<InitResult> callback;
    private String waitReason = "Searching for nodes";
    private boolean completed;

    Call(InitParameters parameters, long deadlineNanos, Consumer<InitResult> callback) {
      this.parameters = parameters;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    void start() {
      String error = parameters.findError();
      if (error != null) {
        complete(new InitResult.Refused(error));
      }
      checkCompletion();
      startAttempt();
    }

    /** The node can join through this call, a concurrent one or a seed. */
    private void checkCompletion() {
      if (completed) {
        return;
      }
      BootstrapRecord bootstrapRecord = discovery.findJoinedBootstrapRecord();
      long remainingNanos = deadlineNanos - context.scheduler().getNanoTime();
      if (bootstrapRecord != null) {
        complete(
            parameters.matchesBootstrapRecord(bootstrapRecord)
                ? new InitResult.Founded(bootstrapRecord)
                : new InitResult.AlreadyInitialized(bootstrapRecord));
      } else if (remainingNanos <= 0) {
        complete(new InitResult.Waiting(waitReason));
      } else {
        long intervalNanos =
            context.tuning().discoveryIntervalNanos() / COMPLETION_CHECKS_PER_INTERVAL;
        context
            .scheduler()
            .schedule(Math.min(remainingNanos, intervalNanos), this::checkCompletion);
      }
    }

    private void startAttempt() {
      if (!completed) {
        NodeSurvey.run(context, this::handleSurvey);
      }
    }

    private void handleSurvey(NodeSurvey survey) {
      if (completed) {
        return;
      }
      List<PeerStatus> statuses = survey.listStatuses();
      statuses.forEach(discovery::handleTrustedStatus);
      String reason = findWaitReason(statuses, survey.listRequiredSeeds());
      if (reason != null) {
        retryLater(reason);
        return;
      }
      List<NodeInfo> nodes = statuses.stream().map(PeerStatus::node).toList();
      String error = parameters.findPlacementError(nodes);
      if (error != null) {
        complete(new InitResult.Refused(error));
        return;
      }
      Ballot ballot = new Ballot(++highestRound, context.random().nextLong());
      collectVotes(nodes, InitAcceptor.PREPARE, ballot, votes -> propose(nodes, ballot, votes));
    }

    private @Nullable String findWaitReason(List<PeerStatus> statuses, List<String> requiredSeeds) {
      for (PeerStatus status : statuses) {
        if (status.clusterId() != NO_CLUSTER) {
          return "Node %d at %s already belongs to cluster %x. To found a new cluster, use empty data and state directories."
              .formatted(status.node().nodeId(), status.node().peerAddress(), status.clusterId());
        }
      }
      if (statuses.size() < parameters.expectedNodeCount()) {
        return "Found %d of %d expected nodes: %s"
            .formatted(
                statuses.size(),
                parameters.expectedNodeCount(),
                statuses.stream().map(status -> status.node().nodeId()).toList());
      }
      return requiredSeeds.isEmpty()
          ? null
          : "A majority of the --join addresses must answer, but these do not: " + requiredSeeds;
    }

    private void propose(List<NodeInfo> nodes, Ballot ballot, List<Vote> promises) {
      BootstrapRecord bootstrapRecord =
          promises.stream()
              .flatMap(vote -> Stream.ofNullable(vote.accepted()))
              .max(Comparator.comparing(Proposal::ballot))
              .map(Proposal::bootstrapRecord)
              .orElseGet(() -> createBootstrapRecord(nodes));
      collectVotes(
          nodes,
          InitAcceptor.ACCEPT,
          new Proposal(ballot, bootstrapRecord),
          _ -> discovery.joinFoundedCluster(bootstrapRecord));
    }

    private BootstrapRecord createBootstrapRecord(List<NodeInfo> nodes) {
      long clusterId = context.random().nextLong(1, Long.MAX_VALUE);
      return parameters.createBootstrapRecord(
          clusterId, nodes, context.tuning().initialFormatVersion());
    }

    private <Q> void collectVotes(
        List<NodeInfo> nodes,
        Endpoint<Q, Vote> endpoint,
        Q request,
        Consumer<List<Vote>> onGranted) {
      waitReason = "Waiting for the votes of %d nodes".formatted(nodes.size());
      Broadcast.callAll(
          context.messenger(),
          nodes.stream().map(NodeInfo::peerAddress).toList(),
          endpoint,
          request,
          context.tuning().bulkTimeoutNanos(),
          vote -> highestRound = Math.max(highestRound, vote.promised().round()),
          votes -> {
            long grantCount = votes.stream().filter(Vote::granted).count();
            if (grantCount == nodes.size()) {
              onGranted.accept(votes);
            } else {
              retryLater(
                  "Only %d of %d nodes agreed; another init may be running"
                      .formatted(grantCount, nodes.size()));
            }
          });
    }

    /** The random delay separates competing proposers. */
    private void retryLater(String reason) {
      waitReason = reason;
      long intervalNanos = context.tuning().discoveryIntervalNanos();
      context
          .scheduler()
          .schedule(
              context.random().nextLong(intervalNanos / 4, intervalNanos), this::startAttempt);
    }

    private void complete(InitResult result) {
      completed = true;
      callback.accept(result);
    }
  }
}
