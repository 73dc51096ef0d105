package io.flotilla.node.replica;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.node.context.NodeContext;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stores the recent starts that the {@link PeerProgressTable} has heard of from each node, the
 * latest first. A backup of this file can name any of them, so a node that repairs a rollback must
 * learn of all.
 */
final class WitnessedStarts {
  private static final Codec<Starts> CODEC = Codec.create(Starts.class);

  record Start(long directoryId, long startId) {}

  private record Starts(Map<Integer, List<Start>> startsByNode) {}

  private final NodeContext context;
  private final IoExecutor executor;
  private final AtomicFile file;
  private final Map<Integer, List<Start>> startsByNode = new TreeMap<>();
  private boolean writePending;

  /** Reads the file. Blocks. */
  WitnessedStarts(NodeContext context, IoExecutor executor) throws IOException {
    this.context = context;
    this.executor = executor;
    file =
        new AtomicFile(
            context.getRuntime().getDataDisk(),
            "replicas/witnessed-starts",
            FileFormat.create("FLWS", 1));
    Starts stored = VerificationFiles.readFile(file, CODEC);
    if (stored != null) {
      startsByNode.putAll(stored.startsByNode);
    }
  }

  Map<Integer, List<Start>> getStarts() {
    return new TreeMap<>(startsByNode);
  }

  void recordStarts(int nodeId, List<Start> starts) {
    startsByNode.put(nodeId, starts);
    writeStarts();
  }

  /** The changes during one write share the next one. */
  private void writeStarts() {
    if (writePending) {
      return;
    }
    writePending = true;
    var starts = new Starts(getStarts());
    long clusterId = context.getMessenger().getClusterId();
    executor.submit(
        () -> {
          file.write(clusterId, CODEC.encode(starts));
          return starts;
        },
        written -> {
          writePending = false;
          if (!written.startsByNode.equals(startsByNode)) {
            writeStarts();
          }
        });
  }
}
