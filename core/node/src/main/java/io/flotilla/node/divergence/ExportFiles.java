package io.flotilla.node.divergence;

import io.flotilla.cluster.protocol.NodeReport.DivergedReplica;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.node.persistence.Manifest;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.segment.SegmentId;
import io.flotilla.storage.segment.SurplusFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The directories to which diverged replicas are exported. Each has a file with the replica's
 * manifest, and per partition a directory of files in Kafka's log format. All methods block.
 */
final class ExportFiles {
  private static final String ROOT = SurplusFiles.DIVERGED_DIRECTORY;
  private static final Pattern NAME_PATTERN =
      Pattern.compile("group-(\\d{1,9})-replica-\\d+(" + DivergedReplica.SUPERSEDED_SUFFIX + ")?");
  private static final String PENDING_FILE = "/replica.pending";
  private static final String COMPLETE_FILE = "/replica";
  private static final FileFormat FORMAT = FileFormat.create("FLDV", 1);
  private static final Codec<Export> CODEC = Codec.create(Export.class);

  /** A diverged replica, and its segments in the order of their export. */
  record Export(Manifest manifest, List<LogFile> logFiles) {
    boolean keepsReplica() {
      return !manifest.supersededPartitionIds().isEmpty();
    }

    List<SegmentId> listSegmentIds() {
      return logFiles.stream().map(LogFile::segmentId).toList();
    }
  }

  /** The batches of a segment, which are its first {@code sizeBytes}. */
  record LogFile(SegmentId segmentId, long sizeBytes, String directory) {
    String getPath() {
      return "%s/%020d.log".formatted(directory, segmentId.baseOffset());
    }
  }

  private final Disk disk;

  ExportFiles(Disk disk) {
    this.disk = disk;
  }

  static String getDirectory(Manifest manifest) {
    return ROOT
        + "/group-"
        + manifest.groupId()
        + "-replica-"
        + manifest.member().replicaId()
        + (manifest.supersededPartitionIds().isEmpty() ? "" : DivergedReplica.SUPERSEDED_SUFFIX);
  }

  List<DivergedReplica> listExports() throws IOException {
    List<DivergedReplica> exports = new ArrayList<>();
    for (String name : disk.exists(ROOT) ? disk.list(ROOT) : List.<String>of()) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      String directory = ROOT + "/" + name;
      boolean complete = isExportComplete(directory);
      if (matcher.matches() && (complete || disk.exists(directory + PENDING_FILE))) {
        exports.add(new DivergedReplica(Integer.parseInt(matcher.group(1)), directory, complete));
      }
    }
    return exports;
  }

  /** Returns the partition IDs of each file of the complete exports, by its path. */
  Map<String, List<Integer>> listRecordFiles() throws IOException {
    Map<String, List<Integer>> partitionIds = new LinkedHashMap<>();
    for (DivergedReplica replica : listExports()) {
      String path = replica.directory() + COMPLETE_FILE;
      if (new AtomicFile(disk, path, FORMAT).read() instanceof AtomicFile.Present present) {
        List<Integer> exportedIds = new ArrayList<>();
        for (LogFile logFile : CODEC.decode(present.contents()).logFiles) {
          exportedIds.add(logFile.segmentId.partitionId());
          if (disk.exists(logFile.getPath())) {
            partitionIds.put(logFile.getPath(), List.of(logFile.segmentId.partitionId()));
          }
        }
        partitionIds.put(path, exportedIds.stream().distinct().toList());
      }
    }
    return partitionIds;
  }

  boolean hasSetAsideSegments() throws IOException {
    return !SurplusFiles.listRecoveryFiles(disk).isEmpty();
  }

  boolean isExportComplete(String directory) throws IOException {
    return disk.exists(directory + COMPLETE_FILE);
  }

  void beginExport(long clusterId, Export export) throws IOException {
    String directory = getDirectory(export.manifest);
    disk.createDirectory(ROOT);
    disk.createDirectory(directory);
    new AtomicFile(disk, directory + PENDING_FILE, FORMAT).write(clusterId, CODEC.encode(export));
  }

  Export readPendingExport(String directory) throws IOException {
    AtomicFile.ReadResult result = new AtomicFile(disk, directory + PENDING_FILE, FORMAT).read();
    if (result instanceof AtomicFile.Present present) {
      return CODEC.decode(present.contents());
    }
    throw new IOException(
        "Cannot continue the export to %s: %s. Keep --data-directory, and start with an empty one."
            .formatted(directory, result));
  }

  void completeExport(String directory) throws IOException {
    disk.rename(directory + PENDING_FILE, directory + COMPLETE_FILE);
    disk.syncDirectory(directory);
  }

  /** Creates the directory of {@code logFile}, and returns whether the file exists durably. */
  boolean prepareLogFile(LogFile logFile) throws IOException {
    disk.createDirectory(logFile.directory);
    disk.syncDirectory(logFile.directory);
    return disk.exists(logFile.getPath());
  }

  /** Writes {@code bytes} durably. The file gets its name with its last chunk. */
  void writeChunk(LogFile logFile, long position, byte[] bytes) throws IOException {
    String temporaryPath = logFile.getPath() + AtomicFile.TEMPORARY_SUFFIX;
    try (DiskFile file = disk.open(temporaryPath)) {
      file.write(position, ByteBuffer.wrap(bytes));
      file.sync();
    }
    if (position + bytes.length == logFile.sizeBytes) {
      disk.rename(temporaryPath, logFile.getPath());
      disk.syncDirectory(logFile.directory);
    }
  }
}
