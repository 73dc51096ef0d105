package io.flotilla.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import io.flotilla.storage.segment.SegmentExtent;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SegmentStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that each of the {@link FileFaults} is repaired, and delays other losses until then. */
final class FileRepairs {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** {@code completion} is evaluated only while {@code node} runs. */
  private record Repair(SimulatedNode node, String description, BooleanSupplier completion) {}

  private final SimulatedCluster cluster;
  private final LossGate gate;
  private final List<Repair> pendingRepairs = new ArrayList<>();

  FileRepairs(SimulatedCluster cluster, LossGate gate) {
    this.cluster = cluster;
    this.gate = gate;
  }

  /** Returns the description of an unfinished repair, or null. */
  @Nullable String findPendingRepair() {
    return pendingRepairs.isEmpty() ? null : pendingRepairs.getFirst().description;
  }

  /** A new directory ID would void all memberships of the node. */
  void expectSameDirectory(SimulatedNode node, long directoryId) {
    addRepair(
        node,
        "directoryId=" + directoryId,
        () -> {
          if (requireNonNull(node.findNode()).getDirectoryId() != directoryId) {
            throw new PromiseViolation(
                "One damaged file voids all memberships", "nodeId=" + node.getNodeId());
          }
          return true;
        });
  }

  /** The file must regain the bytes that are durable now, unless the node drops the segment. */
  void expectSameBytes(SimulatedNode node, SegmentExtent segment) {
    SegmentId id = segment.id();
    int lengthBytes = (int) Math.min(segment.sizeBytes(), getStore(node).getDurableLength(id));
    byte[] expectedBytes = readSegmentFile(node, id, lengthBytes);
    addRepair(
        node,
        "segmentId=" + id,
        () ->
            !isReferenced(node, id)
                || Arrays.equals(readSegmentFile(node, id, lengthBytes), expectedBytes));
  }

  private void addRepair(SimulatedNode node, String subject, BooleanSupplier completion) {
    if (pendingRepairs.isEmpty()) {
      cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, this::pollRepairs);
    }
    pendingRepairs.add(
        new Repair(node, "Repair: nodeId=%d %s".formatted(node.getNodeId(), subject), completion));
  }

  private void pollRepairs() {
    gate.extendLoss();
    pendingRepairs.removeIf(
        repair ->
            repair.node.isDecommissioned()
                || (repair.node.findNode() != null && repair.completion.getAsBoolean()));
    if (!pendingRepairs.isEmpty()) {
      cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, this::pollRepairs);
    }
  }

  private static boolean isReferenced(SimulatedNode node, SegmentId id) {
    return node.listReplicas().stream()
        .flatMap(
            replica ->
                Stream.concat(
                    replica.getGroup().listStoredSegments().stream(),
                    replica.getGroup().listIncomingSegments().stream()))
        .anyMatch(segment -> segment.id().equals(id));
  }

  private static byte[] readSegmentFile(SimulatedNode node, SegmentId id, int lengthBytes) {
    String path = getStore(node).findPath(id);
    return path == null
        ? new byte[0]
        : node.getMachine()
            .getDataDisk()
            .copyRange(path, SegmentStore.FILE_HEADER_BYTES, lengthBytes);
  }

  private static SegmentStore getStore(SimulatedNode node) {
    return requireNonNull(node.findNode()).getSegmentStore();
  }
}
