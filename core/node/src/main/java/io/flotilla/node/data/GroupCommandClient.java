package io.flotilla.node.data;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.GroupClient;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.data.DataEndpoints.CommandRequest;
import io.flotilla.node.data.DataEndpoints.CommandResult;
import io.flotilla.partition.GroupCommand;

/** Commits commands in other data groups, through their leaders. */
public final class GroupCommandClient {
  private static final long COMMIT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final GroupClient groupClient;
  private final ClusterInfo clusterInfo;

  public GroupCommandClient(Scheduler scheduler, GroupClient groupClient, ClusterInfo clusterInfo) {
    this.scheduler = scheduler;
    this.groupClient = groupClient;
    this.clusterInfo = clusterInfo;
  }

  /** Commits {@code command} in a group. {@code callback} gets null if the outcome is unknown. */
  public void commitCommand(
      int groupId,
      long minGeneration,
      GroupCommand command,
      Messenger.Callback<CommandResult> callback) {
    groupClient.call(
        groupId,
        DataEndpoints.COMMIT,
        new CommandRequest(groupId, command, minGeneration),
        COMMIT_TIMEOUT_NANOS,
        response ->
            callback.handleResponse(
                response instanceof GroupResponse.Encoded encoded
                    ? CommandResult.decode(encoded.bytes())
                    : null));
  }

  /**
   * Like {@link #commitCommand}, for Activate and ReleaseRange. A deleted group counts as having
   * committed them: it was deleted only when no move to it was open and it held nothing.
   */
  public void deliverCommand(
      int groupId, GroupCommand command, Messenger.Callback<CommandResult> callback) {
    if (clusterInfo.isGroupDeleted(groupId)) {
      scheduler.execute(() -> callback.handleResponse(CommandResult.EMPTY));
    } else {
      commitCommand(groupId, /* minGeneration= */ 0, command, callback);
    }
  }
}
