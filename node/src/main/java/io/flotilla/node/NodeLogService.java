package io.flotilla.node;

import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.node.data.PartitionRouter;
import io.flotilla.node.data.ProducerIdAllocator;
import io.flotilla.node.read.ReadService;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The data interface of a node, composed of its append, read and producer ID parts. */
record NodeLogService(PartitionRouter router, ReadService reads, ProducerIdAllocator producerIds)
    implements LogService {
  @Override
  public void append(int partitionId, byte[] batch, AppendCallback callback) {
    router.append(partitionId, batch, callback);
  }

  @Override
  public void getOffsets(int partitionId, int expectedLeaderEpoch, Consumer<Offsets> callback) {
    reads.getOffsets(partitionId, expectedLeaderEpoch, callback);
  }

  @Override
  public LogReader openReader() {
    return reads.openReader();
  }

  @Override
  public void allocateProducerId(Consumer<OptionalLong> callback) {
    producerIds.allocateProducerId(callback);
  }
}
