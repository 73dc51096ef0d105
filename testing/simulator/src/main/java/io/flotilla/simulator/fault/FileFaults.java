package io.flotilla.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.flotilla.node.replica.Replica;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulated.SimulatedMachine;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.ActiveSegment;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Removes or truncates one file on each of one or two nodes. Two nodes lose files of different
 * groups and partitions, so every group keeps a majority and every byte a copy.
 */
final class FileFaults {
  /** The files whose contents the node can restore by itself. */
  private static final Predicate<String> REDUNDANT_PATHS =
      Pattern.compile(
              "(identity|replicas/registry|segments/inventory|wal/head)(-copy)?|topology|reserve")
          .asMatchPredicate();

  private interface Damage {
    /** {@code replica} belongs to the running process of {@code node}. */
    void damageNode(SimulatedNode node, Replica replica) throws IOException;
  }

  private final SimulatedCluster cluster;
  private final Targets targets;
  private final LossGate gate;
  private final FileRepairs repairs;
  private final Set<Integer> damagedPartitionIds = new HashSet<>();

  FileFaults(SimulatedCluster cluster, Targets targets, LossGate gate, FileRepairs repairs) {
    this.cluster = cluster;
    this.targets = targets;
    this.gate = gate;
    this.repairs = repairs;
  }

  List<Fault> listFaults() {
    List<Damage> damages =
        List.of(this::damageSegment, this::damageManifest, this::damageRedundantFile);
    return List.of(
        () -> damageNodes(2, List.of(this::damageSegment)),
        () -> damageNodes(2, damages),
        () -> damageNodes(1, List.of(this::damageSegment, this::damageOtherFile)));
  }

  private Runnable damageNodes(int maxNodeCount, List<Damage> damages) {
    List<SimulatedNode> nodes =
        Stream.generate(targets::pickNode)
            .limit(4)
            .filter(node -> !node.listReplicas().isEmpty())
            .distinct()
            .limit(maxNodeCount)
            .toList();
    if (nodes.isEmpty() || !gate.tryBeginDetectableLoss(nodes.getFirst())) {
      return () -> {};
    }
    damagedPartitionIds.clear();
    Set<Integer> damagedGroupIds = new HashSet<>();
    try {
      for (SimulatedNode node : nodes) {
        List<Replica> replicas =
            node.listReplicas().stream()
                .filter(replica -> !damagedGroupIds.contains(replica.getGroupId()))
                .toList();
        if (!replicas.isEmpty()) {
          Replica replica = cluster.pickElement(replicas);
          damagedGroupIds.add(replica.getGroupId());
          cluster.pickElement(damages).damageNode(node, replica);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return () -> nodes.forEach(SimulatedNode::start);
  }

  private void damageSegment(SimulatedNode node, Replica replica) throws IOException {
    SegmentStore store = requireNonNull(node.findNode()).getSegmentStore();
    List<SegmentExtent> segments =
        replica.getGroup().listStoredSegments().stream()
            .filter(segment -> !damagedPartitionIds.contains(segment.id().partitionId()))
            .filter(segment -> store.getDurableLength(segment.id()) > 0)
            .toList();
    if (segments.isEmpty()) {
      damageRedundantFile(node, replica);
      return;
    }
    // Small segments close quickly, so one that the manifest has as open can be closed by now.
    List<SegmentExtent> openSegments =
        segments.stream()
            .filter(
                segment ->
                    segment instanceof ActiveSegment.State
                        || store.getDurableLength(segment.id()) < segment.sizeBytes())
            .toList();
    boolean open = !openSegments.isEmpty() && cluster.getRandom().nextInt(4) != 0;
    SegmentExtent segment = cluster.pickElement(open ? openSegments : segments);
    damagedPartitionIds.add(segment.id().partitionId());
    repairs.expectSameDirectory(node, replica.getMember().directoryId());
    repairs.expectSameBytes(node, segment);
    if (cluster.getRandom().nextInt(4) != 0) {
      stopNode(node);
    }
    damageFile(
        open ? "open segment" : "segment",
        node,
        node.getMachine().getDataDisk(),
        requireNonNull(store.findPath(segment.id()))::equals);
  }

  private void damageManifest(SimulatedNode node, Replica replica) throws IOException {
    String path = "replicas/group-" + replica.getGroupId() + ".manifest";
    repairs.expectSameDirectory(node, replica.getMember().directoryId());
    stopNode(node);
    damageFile("manifest", node, node.getMachine().getDataDisk(), path::equals);
  }

  private void damageRedundantFile(SimulatedNode node, Replica replica) throws IOException {
    repairs.expectSameDirectory(node, replica.getMember().directoryId());
    stopNode(node);
    damageFile("redundant file", node, node.getMachine().getDataDisk(), REDUNDANT_PATHS);
  }

  /** A WAL file or a marker concerns all replicas of the node. */
  private void damageOtherFile(SimulatedNode node, Replica unused) throws IOException {
    gate.markOutdated(node);
    SimulatedMachine machine = node.getMachine();
    stopNode(node);
    damageFile(
        "file",
        node,
        cluster.getRandom().nextBoolean() ? machine.getDataDisk() : machine.getStateDisk(),
        path -> !path.endsWith(".segment") && !REDUNDANT_PATHS.test(path));
  }

  private void stopNode(SimulatedNode node) {
    if (cluster.getRandom().nextBoolean()) {
      node.getMachine().crashProcess();
    } else {
      node.getMachine().losePower();
    }
  }

  private void damageFile(
      String kind, SimulatedNode node, SimulatedDisk disk, Predicate<String> pathFilter)
      throws IOException {
    List<String> paths = disk.listAllFiles().stream().filter(pathFilter).toList();
    if (paths.isEmpty()) {
      return;
    }
    String path = cluster.pickElement(paths);
    boolean removed = cluster.getRandom().nextBoolean();
    cluster
        .getLog()
        .recordEvent(
            (removed ? "Fault removed " : "Fault truncated ") + kind + ": nodeId={} path={}",
            node.getNodeId(),
            path);
    if (removed) {
      disk.loseFile(path);
    } else {
      long sizeBytes = Math.max(1, disk.getSizeWithoutPadding(path));
      disk.loseFileSuffix(path, cluster.getRandom().nextLong(sizeBytes));
    }
  }
}
