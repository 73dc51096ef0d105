package io.flotilla.simulator.invariant;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.flotilla.common.codec.Codec;
import io.flotilla.schema.FormatVersion;
import io.flotilla.simulated.SimulatedDisk;
import io.flotilla.simulator.checker.PromiseViolation;
import io.flotilla.simulator.cluster.SimulatedCluster;
import io.flotilla.simulator.cluster.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Until the operator finishes an upgrade, no frame or file has a value of a later version. */
public final class RollbackIsPossible {
  private static final String VIOLATION = "The previous release cannot read a value";

  private final SimulatedCluster cluster;
  private final List<String> laterPrefixes;
  private boolean finished;

  private RollbackIsPossible(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.laterPrefixes =
        IntStream.rangeClosed(cluster.getInitialFormatVersion() + 1, FormatVersion.LATEST)
            .mapToObj(RollbackIsPossible::encodePrefix)
            .toList();
  }

  public static RollbackIsPossible install(SimulatedCluster cluster) {
    var invariant = new RollbackIsPossible(cluster);
    cluster.addFrameListener((sender, frame) -> invariant.checkBytes(sender, "frame", frame));
    cluster
        .getLog()
        .setEventListener(
            "Dropped a frame above the cluster's format version", invariant::handleDroppedFrame);
    invariant.checkFilesRepeatedly();
    return invariant;
  }

  private static String encodePrefix(int version) {
    return new String(
        ByteBuffer.allocate(Long.BYTES).putLong(Codec.VERSION_PREFIX | version).array(),
        ISO_8859_1);
  }

  public void finishChecks() {
    checkFilesRepeatedly();
    finished = true;
  }

  private void checkFilesRepeatedly() {
    if (!finished) {
      for (SimulatedNode node : cluster.listNodes()) {
        checkFiles(node, node.getMachine().getDataDisk());
        checkFiles(node, node.getMachine().getStateDisk());
      }
      cluster.scheduleWithin(1_000, 3_000, this::checkFilesRepeatedly);
    }
  }

  private void checkFiles(SimulatedNode node, SimulatedDisk disk) {
    try {
      for (String path : disk.listAllFiles()) {
        checkBytes(node, path, disk.copyRange(path, 0, Math.toIntExact(disk.getFileSize(path))));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void handleDroppedFrame(List<@Nullable Object> arguments) {
    if (!finished) {
      throw new PromiseViolation(VIOLATION, "endpoint=" + arguments.getFirst());
    }
  }

  private void checkBytes(SimulatedNode node, String location, byte[] bytes) {
    if (!finished && laterPrefixes.stream().anyMatch(new String(bytes, ISO_8859_1)::contains)) {
      throw new PromiseViolation(
          VIOLATION, "nodeId=%d location=%s".formatted(node.getNodeId(), location));
    }
  }
}
