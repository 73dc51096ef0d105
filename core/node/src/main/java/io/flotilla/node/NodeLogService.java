package io.flotilla.node;

import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.DrainListener;
import io.flotilla.common.log.Failover;
import io.flotilla.common.log.ImportedBounds;
import io.flotilla.common.log.LogReader;
import io.flotilla.common.log.LogService;
import io.flotilla.common.log.MigratingClient;
import io.flotilla.common.log.PartitionService;
import io.flotilla.common.log.RecordParser;
import io.flotilla.common.log.RedirectPolicy;
import io.flotilla.common.runtime.ClusterSetting;
import io.flotilla.node.append.AppendService;
import io.flotilla.node.append.BatchImporter;
import io.flotilla.node.append.ProducerIdAllocator;
import io.flotilla.node.cleaner.LogCleaner;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.context.NodeSettings;
import io.flotilla.node.forward.Forwarder;
import io.flotilla.node.group.DataGroup;
import io.flotilla.node.host.ReplicaHost;
import io.flotilla.node.read.ReadService;
import io.flotilla.node.replica.Replica;
import io.flotilla.node.retention.RecordDeleter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The data interface of a node, composed of its append, read and producer ID parts. */
record NodeLogService(
    NodeSettings settings,
    DiskSpaceMonitor diskMonitor,
    ReplicaHost host,
    AppendService appends,
    BatchImporter importer,
    RecordDeleter deleter,
    LogCleaner cleaner,
    ReadService reads,
    ProducerIdAllocator producerIds,
    Forwarder forwarder)
    implements LogService {
  @Override
  public void append(int partitionId, byte[] batch, AppendCallback callback) {
    appends.append(partitionId, batch, callback);
  }

  @Override
  public PartitionService createForwardingService(RedirectPolicy policy) {
    return forwarder.createService(policy);
  }

  @Override
  public PartitionService createMigratingService(MigratingClient client) {
    return forwarder.createMigratingService(client);
  }

  @Override
  public void addFailoverListener(ObjIntConsumer<Failover> listener) {
    forwarder.addFailoverListener(listener);
  }

  @Override
  public void setDrainListener(DrainListener listener) {
    forwarder.getDrain().setListener(listener);
  }

  @Override
  public void serveForwardedRequests(RecordParser parser) {
    appends.setCompressor(parser);
    forwarder.serveRequests(parser);
    cleaner.startCleaning(parser);
  }

  @Override
  public void getOffsets(int partitionId, int expectedLeaderEpoch, Consumer<Offsets> callback) {
    reads.getOffsets(partitionId, expectedLeaderEpoch, callback);
  }

  @Override
  public void findBatch(
      int partitionId,
      int expectedLeaderEpoch,
      long timestamp,
      TimestampParser parser,
      Consumer<FoundBatch> callback) {
    reads.findBatch(partitionId, expectedLeaderEpoch, timestamp, parser, callback);
  }

  @Override
  public boolean hasLocalHistory(int partitionId) {
    return reads.hasLocalHistory(partitionId);
  }

  @Override
  public @Nullable ImportedBounds findImportedBounds(int partitionId) {
    return importer.findImportedBounds(partitionId);
  }

  @Override
  public @Nullable CleanerState findCleanerState(int partitionId) {
    return cleaner.findCleanerState(partitionId);
  }

  @Override
  public void findEpochEnd(
      int partitionId, int expectedLeaderEpoch, int leaderEpoch, Consumer<Offsets> callback) {
    reads.findEpochEnd(partitionId, expectedLeaderEpoch, leaderEpoch, callback);
  }

  @Override
  public void importBatches(
      List<BatchImport> imports, Consumer<List<BatchImport.Result>> callback) {
    importer.importBatches(imports, callback);
  }

  @Override
  public void deleteRecords(int partitionId, long offset, Consumer<Offsets> callback) {
    deleter.deleteRecords(partitionId, offset, callback);
  }

  @Override
  public long getSetting(ClusterSetting setting) {
    return settings.getValue(setting);
  }

  @Override
  public DiskUsage getDiskUsage() {
    Map<Integer, Long> partitionBytes = new HashMap<>();
    for (Replica replica : host.listReplicas()) {
      if (replica.getGroup() instanceof DataGroup group) {
        group
            .getState()
            .getPartitions()
            .forEach(
                owned ->
                    partitionBytes.merge(owned.getPartitionId(), owned.getLocalBytes(), Math::max));
      }
    }
    return new DiskUsage(
        diskMonitor.getDiskSpace().totalBytes(),
        diskMonitor.getDiskSpace().freeBytes(),
        partitionBytes);
  }

  @Override
  public long getSyncLatencyNanos() {
    return host.getSyncLatencyNanos();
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
