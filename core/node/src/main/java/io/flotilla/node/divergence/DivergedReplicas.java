package io.flotilla.node.divergence;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.cluster.protocol.NodeReport.DivergedReplica;
import io.flotilla.cluster.protocol.Topology;
import io.flotilla.common.log.Topic;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.node.checkpoint.Checkpointer;
import io.flotilla.node.checkpoint.SegmentReferences;
import io.flotilla.node.context.ClusterInfo;
import io.flotilla.node.context.DiskSpaceMonitor;
import io.flotilla.node.divergence.ExportFiles.Export;
import io.flotilla.node.divergence.ExportFiles.LogFile;
import io.flotilla.node.integrity.ReuseVerifier;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.node.persistence.SharedLog;
import io.flotilla.node.replica.Replica;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentInfo;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.storage.segment.SurplusFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the data of the replicas whose committed entries their groups have contradicted, until an
 * operator removes it.
 *
 * <p>The group stores other bytes under the same segment IDs, so the segments must leave the store.
 * The order is: sync them, record the export, delete the replica, copy and delete each segment, and
 * mark the export complete. A restart continues a recorded export. The node accepts no new replica
 * of the group before the end.
 *
 * <p>A second owner of partitions only copies their segments, because a recovery continues from its
 * replica. That recovery waits for the end too.
 */
public final class DivergedReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivergedReplicas.class);
  private static final long REMOVAL_POLL_NANOS = SECONDS.toNanos(1);
  private static final long SET_ASIDE_POLL_NANOS = SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final ClusterInfo clusterInfo;
  private final SegmentStore store;
  private final DiskSpaceMonitor diskMonitor;
  private final ReplicaRemover host;
  private final Checkpointer checkpointer;
  private final SharedLog log;
  private final ReuseVerifier verifier;
  private final ExportFiles files;
  private final IoExecutor executor;
  private final Map<String, DivergedReplica> replicasByDirectory = new TreeMap<>();

  public DivergedReplicas(
      NodeRuntime runtime,
      Scheduler scheduler,
      ClusterInfo clusterInfo,
      SegmentStore store,
      DiskSpaceMonitor diskMonitor,
      ReplicaRemover host,
      Checkpointer checkpointer,
      SharedLog log,
      ReuseVerifier verifier) {
    this.scheduler = scheduler;
    this.clusterInfo = clusterInfo;
    this.store = store;
    this.diskMonitor = diskMonitor;
    this.host = host;
    this.checkpointer = checkpointer;
    this.log = log;
    this.verifier = verifier;
    files = new ExportFiles(runtime.getDataDisk());
    executor = runtime.createIoExecutor("export");
  }

  /** Reads the exports, which blocks, and continues the incomplete ones. */
  public void recoverExports() throws IOException {
    for (DivergedReplica replica : files.listExports()) {
      replicasByDirectory.put(replica.directory(), replica);
      if (replica.exported()) {
        pollRemoval(replica);
      } else {
        runExport(files.readPendingExport(replica.directory()));
      }
    }
    host.listReplicas().stream()
        .filter(replica -> !replica.getSupersededPartitionIds().isEmpty())
        .forEach(this::exportSupersededPartitions);
    pollSetAsideSegments();
  }

  private void pollSetAsideSegments() {
    executor.submit(
        files::hasSetAsideSegments,
        present -> {
          String directory = SurplusFiles.RECOVERY_DIRECTORY;
          if (present) {
            replicasByDirectory.put(
                directory, new DivergedReplica(DivergedReplica.NO_GROUP, directory, true));
          } else {
            replicasByDirectory.remove(directory);
          }
          scheduler.schedule(SET_ASIDE_POLL_NANOS, this::pollSetAsideSegments);
        });
  }

  public List<DivergedReplica> listReplicas() {
    return List.copyOf(replicasByDirectory.values());
  }

  public boolean isExporting(int groupId) {
    return replicasByDirectory.values().stream()
        .anyMatch(replica -> replica.groupId() == groupId && !replica.exported());
  }

  /** Closes {@code replica} at once, and exports it. */
  public void exportReplica(Replica replica) {
    Manifest manifest = captureManifest(replica, /* supersededIds= */ List.of());
    String directory = ExportFiles.getDirectory(manifest);
    LOGGER.error(
        "The group has lost entries that this replica has committed: groupId={} member={} appliedEntry={} exportDirectory={}",
        replica.getGroupId(),
        replica.getMember(),
        replica.getAppliedEntry(),
        directory);
    replicasByDirectory.put(directory, new DivergedReplica(manifest.groupId(), directory, false));
    host.cancelCatchUp(replica.getGroupId());
    checkpointer.stopCheckpoints(replica);
    replica.close();
    List<SegmentInfo> namedSegments = SegmentReferences.listNamedSegments(replica);
    // Unapplied entries can be acknowledged too. Those of the catalog would publish a topology.
    if (replica.getGroupId() != Topology.CATALOG_GROUP_ID) {
      replica.getGroup().applyEntries(manifest.raftState().entries());
    }
    var export = new Export(manifest, listLogFiles(replica, namedSegments, directory));
    beginExport(export);
  }

  /**
   * Stores the closure of {@code replica}, and then copies the records of its superseded
   * partitions, which a recovery gives up. Does nothing if that export exists.
   */
  public void exportSupersededPartitions(Replica replica) {
    List<Integer> partitionIds = replica.getSupersededPartitionIds();
    Manifest manifest = captureManifest(replica, partitionIds);
    String directory = ExportFiles.getDirectory(manifest);
    if (replicasByDirectory.containsKey(directory)) {
      return;
    }
    LOGGER.error(
        "Another group owns partitions of this replica: groupId={} partitionIds={} exportDirectory={}",
        replica.getGroupId(),
        partitionIds,
        directory);
    replicasByDirectory.put(directory, new DivergedReplica(manifest.groupId(), directory, false));
    var export =
        new Export(
            manifest,
            listLogFiles(replica, SegmentReferences.listNamedSegments(replica), directory).stream()
                .filter(logFile -> partitionIds.contains(logFile.segmentId().partitionId()))
                .toList());
    checkpointer.checkpointUrgently(replica, () -> beginExport(export));
  }

  private Manifest captureManifest(Replica replica, List<Integer> supersededIds) {
    return new Manifest(
        replica.getGroupId(),
        replica.getMember(),
        replica.getRaft().captureState(),
        log.getWal().getNextSequence(),
        Map.of(),
        replica.getGroup().captureSnapshot().get(),
        /* commitIndex= */ 0,
        /* termEnds= */ List.of(),
        supersededIds);
  }

  private void beginExport(Export export) {
    long clusterId = clusterInfo.getClusterId();
    store.syncUrgently(
        export.listSegmentIds(),
        () ->
            executor.submit(
                () -> {
                  files.beginExport(clusterId, export);
                  return export;
                },
                this::runExport));
  }

  /**
   * The latest segments come first, because they are the ones that differ from the group's. {@code
   * namedSegments} add the copies of remote history, whose holder can be lost.
   */
  private List<LogFile> listLogFiles(
      Replica replica, List<SegmentInfo> namedSegments, String directory) {
    Map<Integer, String> partitionNames = new HashMap<>();
    for (Topic topic : clusterInfo.listTopics()) {
      for (int index = 0; index < topic.partitionIds().length; index++) {
        partitionNames.put(topic.partitionIds()[index], topic.name() + "-" + index);
      }
    }
    List<SegmentExtent> segments = new ArrayList<>(replica.getGroup().listStoredSegments());
    Set<SegmentId> storedIds = segments.stream().map(SegmentExtent::id).collect(Collectors.toSet());
    namedSegments.stream()
        .filter(segment -> !storedIds.contains(segment.id()) && store.getLength(segment.id()) > 0)
        .forEach(segments::add);
    segments.sort(Comparator.comparingLong(SegmentExtent::maxTimestamp).reversed());
    List<LogFile> logFiles = new ArrayList<>();
    for (SegmentExtent segment : segments) {
      SegmentId id = segment.id();
      long batchBytes =
          segment instanceof SegmentInfo closed ? closed.getFooterPosition() : segment.sizeBytes();
      String name = partitionNames.getOrDefault(id.partitionId(), "id=" + id.partitionId());
      if (id.branchId() != 0) {
        name += ",branch=" + id.branchId();
      }
      logFiles.add(
          new LogFile(id, Math.min(batchBytes, store.getLength(id)), directory + "/" + name));
    }
    return logFiles;
  }

  private void runExport(Export export) {
    Manifest manifest = export.manifest();
    if (export.keepsReplica()) {
      exportSegments(export, 0, new HashSet<>(export.listSegmentIds()));
      return;
    }
    host.deleteReplica(
        manifest.groupId(),
        manifest.member().replicaId(),
        () -> exportSegments(export, 0, collectSharedIds()));
  }

  private Set<SegmentId> collectSharedIds() {
    Set<SegmentId> ids =
        new HashSet<>(SegmentReferences.collectNamedIds(host.listReplicas().stream()));
    for (Replica replica : host.listReplicas()) {
      ids.addAll(checkpointer.getReferences(replica).collectCapturedOpenIds());
    }
    return ids;
  }

  /** Exports the segments from {@code index} on. Those of {@code sharedIds} stay in the store. */
  private void exportSegments(Export export, int index, Set<SegmentId> sharedIds) {
    if (index == export.logFiles().size()) {
      store.syncDeletions(() -> completeExport(export.manifest()));
      return;
    }
    LogFile logFile = export.logFiles().get(index);
    Runnable callback =
        () -> {
          if (!sharedIds.contains(logFile.segmentId())) {
            store.delete(List.of(logFile.segmentId()));
            verifier.forgetSegment(logFile.segmentId());
          }
          exportSegments(export, index + 1, sharedIds);
        };
    new SegmentExport(
            scheduler,
            store,
            diskMonitor,
            files,
            executor,
            logFile,
            export.keepsReplica(),
            callback)
        .start();
  }

  private void completeExport(Manifest manifest) {
    String directory = ExportFiles.getDirectory(manifest);
    executor.submit(
        () -> {
          files.completeExport(directory);
          return new DivergedReplica(manifest.groupId(), directory, true);
        },
        replica -> {
          replicasByDirectory.put(directory, replica);
          pollRemoval(replica);
        });
  }

  private void pollRemoval(DivergedReplica replica) {
    executor.submit(
        () -> files.isExportComplete(replica.directory()),
        present -> {
          if (present) {
            scheduler.schedule(REMOVAL_POLL_NANOS, () -> pollRemoval(replica));
          } else {
            replicasByDirectory.remove(replica.directory());
          }
        });
  }
}
