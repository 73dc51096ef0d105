package io.flotilla.node.data;

import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.log.Route;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.runtime.Lane;
import io.flotilla.partition.GroupCommand;
import io.flotilla.partition.PartitionEpoch;
import io.flotilla.schema.Since;
import java.util.List;
import java.util.Map;

/** The endpoints between data groups. */
public final class DataEndpoints {
  /** Asks a group's leader to commit a command. The response carries a {@link CommandResult}. */
  public static final Endpoint<CommandRequest, GroupResponse> COMMIT =
      Endpoint.create(
          "commit-command", Lane.REPLICATION, CommandRequest.class, GroupResponse.class);

  /** Asks a voter how much remote history it lacks. Only the named replica answers. */
  public static final Endpoint<HistoryQuery, HistoryProgress> HISTORY_PROGRESS =
      Endpoint.create(
          "history-progress", Lane.REPLICATION, HistoryQuery.class, HistoryProgress.class);

  private static final Codec<CommandResult> RESULT_CODEC = Codec.create(CommandResult.class);

  private DataEndpoints() {}

  /** A leader whose generation is below {@code minGeneration} answers NotLeader. */
  public record CommandRequest(int groupId, GroupCommand command, @Since(2) long minGeneration) {}

  /**
   * What a committed command has produced.
   *
   * @param preparedMoves after Prepare
   * @param routes after Activate
   * @param firstProducerId after AllocateProducerIds
   */
  public record CommandResult(
      List<GroupCommand.PreparedMove> preparedMoves, List<Route> routes, long firstProducerId) {
    public static final CommandResult EMPTY = new CommandResult(List.of(), List.of(), -1);

    static CommandResult decode(byte[] bytes) {
      return RESULT_CODEC.decode(bytes);
    }

    public GroupResponse toResponse() {
      return new GroupResponse.Encoded(RESULT_CODEC.encode(this));
    }
  }

  public record HistoryQuery(int groupId, long replicaId) {}

  /** The bytes left to copy, for each ownership that has remote history; 0 once all are durable. */
  public record HistoryProgress(
      Map<PartitionEpoch, Long> uncopiedBytes, @Since(2) int historyVersion) {}
}
