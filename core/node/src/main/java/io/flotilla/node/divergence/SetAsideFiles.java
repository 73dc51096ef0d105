package io.flotilla.node.divergence;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Disk;
import io.flotilla.node.persistence.ManifestFiles;
import io.flotilla.node.persistence.OverwrittenAppends;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.file.GradualRemoval;
import io.flotilla.storage.segment.SurplusFiles;
import io.flotilla.storage.wal.ReplacedLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files with records that no replica names, and their stored ages. All methods block. */
final class SetAsideFiles {
  /** The records of one partition in one file. */
  record Content(String path, int partitionId) {}

  /**
   * The last observation of a {@link Content} whose topic existed.
   *
   * @param ageMillis a lower bound of the age of its records
   */
  record Observation(UUID topicId, long topologyVersion, long ageMillis) {}

  private record Observations(Map<Content, Observation> byContent) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(SetAsideFiles.class);
  private static final Codec<Observations> CODEC = Codec.create(Observations.class);

  private final Disk disk;
  private final AtomicFile observationFile;

  SetAsideFiles(Disk disk) {
    this.disk = disk;
    observationFile = new AtomicFile(disk, "set-aside-ages", FileFormat.create("FSAA", 1));
  }

  List<Content> listContents() throws IOException {
    Map<String, List<Integer>> partitionIds = new LinkedHashMap<>();
    try {
      partitionIds.putAll(new ExportFiles(disk).listRecordFiles());
    } catch (NoSuchFileException e) {
      LOGGER.debug("An operator is removing an export: path={}", e.getFile());
    }
    SurplusFiles.listFiles(disk).forEach((path, id) -> partitionIds.put(path, List.of(id)));
    OverwrittenAppends.listFiles(disk).forEach((path, id) -> partitionIds.put(path, List.of(id)));
    return partitionIds.entrySet().stream()
        .flatMap(file -> file.getValue().stream().map(id -> new Content(file.getKey(), id)))
        .toList();
  }

  /** Without an intact file, all ages start again. */
  Map<Content, Observation> readObservations() throws IOException {
    return observationFile.read() instanceof AtomicFile.Present present
        ? CODEC.decode(present.contents()).byContent
        : Map.of();
  }

  void writeObservations(Map<Content, Observation> observations) throws IOException {
    observationFile.write(Messenger.NO_CLUSTER, CODEC.encode(new Observations(observations)));
  }

  void deleteFiles(Collection<String> paths) throws IOException {
    for (String path : paths) {
      try {
        GradualRemoval.deleteFile(disk, path);
        LOGGER.info("Deleted a set-aside file whose records are expired or deleted: path={}", path);
      } catch (NoSuchFileException _) {
        LOGGER.debug("An operator has removed a set-aside file: path={}", path);
      }
    }
  }

  /** A replaced log can have the records that follow a surplus file or a set-aside manifest. */
  void deleteUnneededLogs() throws IOException {
    if (SurplusFiles.listFiles(disk).isEmpty()
        && new ManifestFiles(disk).listSetAsideGroupIds().isEmpty()) {
      ReplacedLog.deleteLogs(disk);
    }
  }
}
