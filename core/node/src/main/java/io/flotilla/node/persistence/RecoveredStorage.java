package io.flotilla.node.persistence;

import io.flotilla.cluster.Cluster;
import io.flotilla.cluster.protocol.NodeInfo;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.node.context.NodeTuning;
import io.flotilla.node.rollback.VerificationFiles;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import io.flotilla.storage.wal.Wal;
import io.flotilla.storage.wal.WalIdentity;
import io.flotilla.storage.wal.WalOptions;
import io.flotilla.storage.wal.WalRecovery;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of a node's replicas: each manifest, with the later WAL records applied.
 *
 * <p>A node that has lost its registry or any synced part of its WAL cannot tell which votes and
 * acknowledgments it gave. It takes a new directory ID, which voids all its memberships, and keeps
 * its segments for reuse. {@code FileRepair} handles all lesser damage.
 */
public final class RecoveredStorage {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveredStorage.class);

  private final ManifestFiles manifestFiles;
  private final Wal wal;
  private final List<Manifest> manifests;
  private final Registry registry;
  private final Map<Integer, Long> lostReplicaIds;
  private final VerificationFiles verificationFiles;

  private RecoveredStorage(
      ManifestFiles manifestFiles,
      WalRecovery.Opened opened,
      List<Manifest> manifests,
      Registry registry,
      Map<Integer, Long> lostReplicaIds,
      VerificationFiles verificationFiles) {
    this.manifestFiles = manifestFiles;
    this.wal = opened.wal();
    this.manifests = manifests;
    this.registry = registry;
    this.lostReplicaIds = lostReplicaIds;
    this.verificationFiles = verificationFiles;
  }

  /** Blocks. */
  public static RecoveredStorage recover(
      NodeRuntime runtime, NodeTuning tuning, Cluster cluster, SegmentStore store)
      throws IOException {
    WalOptions options = tuning.wal();
    ManifestFiles files = new ManifestFiles(runtime.getDataDisk());
    VerificationFiles verificationFiles =
        new VerificationFiles(
            runtime, cluster.getLocalNode().peerAddress(), cluster.findPreviousAddress());
    cluster.setMoveListener(verificationFiles::supersedePreviousMarker);
    ManifestFiles.Contents contents = files.readContents(cluster.getClusterId());
    String damage = findDamage(contents, cluster.getLocalNode().directoryId());
    var segments = new RestoredSegments(store, contents.manifests());
    if (damage == null && !Wal.hasMarker(runtime)) {
      damage = segments.findIncompleteSegment();
    }
    if (damage == null) {
      ManifestReplay replay = new ManifestReplay(contents.manifests(), tuning);
      switch (Wal.open(
          runtime,
          options,
          getWalIdentity(cluster),
          contents.manifests().stream().map(Manifest::walSequence).toList(),
          replay)) {
        case WalRecovery.Opened opened -> {
          List<Manifest> manifests = replay.buildManifests();
          verificationFiles.recoverState(cluster.getLocalNode().directoryId(), opened);
          if (verificationFiles.canBeBackup()) {
            segments.setAsideSurplus(manifests, contents.registry());
          }
          store.deleteUnlistedFiles();
          restoreOpenSegments(store, manifests);
          verificationFiles.recordStart(getWalIdentity(cluster), opened.wal().getDurableSequence());
          return new RecoveredStorage(
              files,
              opened,
              manifests,
              completeRegistry(files, contents, cluster),
              contents.lostReplicaIds(),
              verificationFiles);
        }
        case WalRecovery.LostSyncedWrites lost -> damage = lost.reason();
      }
    }
    if (cluster.getClusterId() != Messenger.NO_CLUSTER) {
      LOGGER.warn("The node has lost synced writes, and its replicas will be rebuilt: {}", damage);
    }
    segments.scanFiles();
    store.deleteUnlistedFiles();
    // The new ID comes first: after a crash between these steps, the old WAL does not match it.
    cluster.renewDirectoryId();
    files.setAsideManifests();
    Registry registry =
        Registry.EMPTY.addRetainedSegments(Registry.ANY_GROUP, store.listSegments());
    files.writeRegistry(cluster.getClusterId(), registry);
    Wal.create(runtime, getWalIdentity(cluster));
    WalRecovery created = Wal.open(runtime, options, getWalIdentity(cluster), (_, _) -> {});
    if (!(created instanceof WalRecovery.Opened opened)) {
      throw new IOException("The data directory does not retain a new WAL: " + created);
    }
    verificationFiles.recordStart(getWalIdentity(cluster), opened.wal().getDurableSequence());
    return new RecoveredStorage(files, opened, List.of(), registry, Map.of(), verificationFiles);
  }

  public VerificationFiles getVerificationFiles() {
    return verificationFiles;
  }

  public ManifestFiles getManifestFiles() {
    return manifestFiles;
  }

  public List<Manifest> listManifests() {
    return manifests;
  }

  public Registry getRegistry() {
    return registry;
  }

  /** Returns, by group ID, the replicas whose manifests are missing or corrupt. */
  public Map<Integer, Long> getLostReplicaIds() {
    return lostReplicaIds;
  }

  public Wal getWal() {
    return wal;
  }

  /** Registers the replicas whose creation a crash has interrupted after their first manifest. */
  private static Registry completeRegistry(
      ManifestFiles files, ManifestFiles.Contents contents, Cluster cluster) throws IOException {
    Registry registry = contents.registry();
    for (Manifest manifest : contents.manifests()) {
      registry = registry.addCreation(manifest.groupId(), manifest.member().replicaId());
    }
    if (!registry.equals(contents.registry())) {
      files.writeRegistry(cluster.getClusterId(), registry);
    }
    return registry;
  }

  private static WalIdentity getWalIdentity(Cluster cluster) {
    NodeInfo node = cluster.getLocalNode();
    return new WalIdentity(cluster.getClusterId(), node.nodeId(), node.directoryId());
  }

  private static @Nullable String findDamage(ManifestFiles.Contents contents, long directoryId) {
    if (!contents.damage().isEmpty()) {
      return String.join("; ", contents.damage());
    }
    for (Manifest manifest : contents.manifests()) {
      if (manifest.member().directoryId() != directoryId) {
        return "Manifest of another data directory: member=%s directoryId=%d"
            .formatted(manifest.member(), directoryId);
      }
    }
    return null;
  }

  /** Lets each log continue at the end of its open segments, without waiting for a peer. Blocks. */
  private static void restoreOpenSegments(SegmentStore store, List<Manifest> manifests)
      throws IOException {
    Map<SegmentId, Long> lengths = new LinkedHashMap<>();
    for (Manifest manifest : manifests) {
      manifest.openSegmentBytes().forEach((id, length) -> lengths.merge(id, length, Math::max));
    }
    store.restoreLengths(lengths);
  }
}
