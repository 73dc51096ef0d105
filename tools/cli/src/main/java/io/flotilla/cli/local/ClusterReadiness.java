package io.flotilla.cli.local;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse.Initialized;
import io.flotilla.catalog.admin.AdminResponse.NodeState;
import io.flotilla.catalog.admin.AdminResponse.NodeStatus;
import io.flotilla.catalog.admin.AdminResponse.Status;
import io.flotilla.cli.admin.AdminConnection;
import io.flotilla.cli.admin.AdminHttp;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Deadline;
import io.flotilla.cli.console.Progress;
import io.flotilla.server.admin.AdminCall;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

/** Waits for the stages of a local cluster's start-up, through the admin API. */
final class ClusterReadiness {
  private static final int REPLICATION_FACTOR = 3;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** How long a writable cluster may take to become healthy before start-up ends anyway. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);

  /** A longer wait can need a command, such as the confirmation of a moved directory. */
  private static final Duration HINT_DELAY = Duration.ofSeconds(10);

  private final AdminConnection connection;
  private final Progress progress;

  ClusterReadiness(LocalCluster cluster, Progress progress) {
    this.connection = cluster.createAdminConnection();
    this.progress = progress;
  }

  /** A cluster of one or two nodes gets one voter per group. */
  void initializeCluster(LocalSettings settings) throws InterruptedException {
    int replicationFactor = settings.nodeCount() < REPLICATION_FACTOR ? 1 : REPLICATION_FACTOR;
    if (replicationFactor == 1) {
      progress.printMessage("With fewer than 3 nodes, data is not replicated.");
    }
    connection.executeUntilTimeout(
        new AdminRequest.Init(
            settings.groupCount(),
            settings.nodeCount(),
            replicationFactor,
            UUID.randomUUID().toString()),
        Initialized.class,
        LocalCluster.START_TIMEOUT,
        progress);
  }

  List<Integer> fetchRetiredNodeIds() throws InterruptedException {
    return waitForStatus("a catalog quorum", _ -> true).nodes().stream()
        .filter(node -> node.state() == NodeState.RETIRED)
        .map(NodeStatus::id)
        .toList();
  }

  void waitUntilJoined(List<LocalNode> nodes) throws InterruptedException {
    for (LocalNode node : nodes) {
      node.checkRunning();
      waitForStatus(
          "node %d to join (see %s)".formatted(node.id(), node.getLogFile()),
          status ->
              status.nodes().stream()
                      .anyMatch(known -> known.id() == node.id() && known.state() != NodeState.DOWN)
                  && isReady(node));
    }
  }

  void waitUntilWritable() throws InterruptedException {
    Deadline catchUpDeadline = Deadline.createAfter(CATCH_UP_TIMEOUT);
    waitForStatus(
        "every group to have a leader",
        status ->
            status.groups().stream().allMatch(group -> group.leader() != null)
                && (status.healthy() || catchUpDeadline.isExpired()));
  }

  private Status waitForStatus(String goal, Predicate<Status> condition)
      throws InterruptedException {
    Deadline deadline = Deadline.createAfter(LocalCluster.START_TIMEOUT);
    Deadline hintDeadline = Deadline.createAfter(HINT_DELAY);
    while (true) {
      Status status =
          connection.executeUntilTimeout(
              new AdminRequest.GetStatus(), Status.class, LocalCluster.START_TIMEOUT, progress);
      if (!status.stale() && condition.test(status)) {
        return status;
      }
      if (deadline.isExpired()) {
        throw new CommandException(
            "timeout after %d s of waiting for %s. The nodes still run; see 'flotilla status --problems'."
                .formatted(LocalCluster.START_TIMEOUT.toSeconds(), goal));
      }
      progress.showStatus(
          "Waiting for "
              + goal
              + (hintDeadline.isExpired() ? "; 'flotilla status --problems' shows the cause" : ""));
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static boolean isReady(LocalNode node) {
    try {
      AdminHttp.checkHealth(
          node.getAdminAddress(), AdminCall.READINESS_PATH, Duration.ofSeconds(5));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
