package io.flotilla.node.forward;

import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.PartitionService;
import java.util.function.Consumer;

/** See {@link LogService#createMigratingService}. */
record MigratingService(ForwardingContext context, MigratingAppender appender)
    implements PartitionService {
  @Override
  public void append(int partitionId, byte[] batch, LogService.AppendCallback callback) {
    appender.append(partitionId, batch, callback);
  }

  @Override
  public void getOffsets(
      int partitionId, int expectedLeaderEpoch, Consumer<LogService.Offsets> callback) {
    context.reads().getOffsets(partitionId, expectedLeaderEpoch, callback);
  }

  @Override
  public void findBatch(
      int partitionId,
      int expectedLeaderEpoch,
      long timestamp,
      LogService.TimestampParser parser,
      Consumer<LogService.FoundBatch> callback) {
    context.reads().findBatch(partitionId, expectedLeaderEpoch, timestamp, parser, callback);
  }

  @Override
  public LogReader openReader() {
    return context.reads().openReader();
  }
}
