package io.flotilla.node.replica;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.Disk;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The directory of manifests, one per group, and of the tombstones. All methods block. */
final class ManifestFiles {
  private static final String DIRECTORY = "replicas";
  private static final String MANIFEST_SUFFIX = ".manifest";
  private static final FileFormat MANIFEST_FORMAT = FileFormat.create("FLMF", 1);
  private static final FileFormat TOMBSTONE_FORMAT = FileFormat.create("FLTS", 1);
  private static final Codec<Manifest> MANIFEST_CODEC = Codec.create(Manifest.class);
  private static final Codec<Tombstones> TOMBSTONE_CODEC = Codec.create(Tombstones.class);

  private record Tombstones(Map<Integer, Long> replicaIds) {}

  /**
   * What the directory holds.
   *
   * @param tombstones the highest deleted replica ID of each group
   * @param damage a description of each unreadable file
   */
  record Contents(List<Manifest> manifests, Map<Integer, Long> tombstones, List<String> damage) {}

  private final Disk disk;
  private final AtomicFile tombstoneFile;

  ManifestFiles(Disk disk) {
    this.disk = disk;
    tombstoneFile = new AtomicFile(disk, DIRECTORY + "/tombstones", TOMBSTONE_FORMAT);
  }

  /** Reads all files, and finishes the deletions that a crash has interrupted. */
  Contents readContents(long clusterId) throws IOException {
    disk.createDirectory(DIRECTORY);
    List<String> damage = new ArrayList<>();
    byte[] tombstoneBytes = readFile(tombstoneFile, clusterId, damage);
    Map<Integer, Long> tombstones =
        tombstoneBytes == null ? Map.of() : TOMBSTONE_CODEC.decode(tombstoneBytes).replicaIds;
    List<Manifest> manifests = new ArrayList<>();
    for (String path : listManifestPaths()) {
      AtomicFile file = new AtomicFile(disk, path, MANIFEST_FORMAT);
      byte[] bytes = readFile(file, clusterId, damage);
      if (bytes != null) {
        Manifest manifest = MANIFEST_CODEC.decode(bytes);
        if (manifest.member().replicaId() <= tombstones.getOrDefault(manifest.groupId(), 0L)) {
          file.delete();
        } else {
          manifests.add(manifest);
        }
      }
    }
    return new Contents(manifests, tombstones, damage);
  }

  void writeManifest(long clusterId, Manifest manifest) throws IOException {
    getManifestFile(manifest.groupId()).write(clusterId, MANIFEST_CODEC.encode(manifest));
  }

  void writeTombstones(long clusterId, Map<Integer, Long> tombstones) throws IOException {
    tombstoneFile.write(clusterId, TOMBSTONE_CODEC.encode(new Tombstones(tombstones)));
  }

  void deleteManifest(int groupId) throws IOException {
    getManifestFile(groupId).delete();
  }

  /** Renames the manifests so that recovery ignores them, and drops the tombstones. */
  void setAsideManifests() throws IOException {
    for (String path : listManifestPaths()) {
      disk.rename(path, path + ".lost");
    }
    tombstoneFile.delete();
  }

  private List<String> listManifestPaths() throws IOException {
    return disk.list(DIRECTORY).stream()
        .filter(name -> name.endsWith(MANIFEST_SUFFIX))
        .map(name -> DIRECTORY + "/" + name)
        .toList();
  }

  private AtomicFile getManifestFile(int groupId) {
    return new AtomicFile(disk, DIRECTORY + "/group-" + groupId + MANIFEST_SUFFIX, MANIFEST_FORMAT);
  }

  private static byte @Nullable [] readFile(AtomicFile file, long clusterId, List<String> damage)
      throws IOException {
    switch (file.read()) {
      case AtomicFile.Absent _ -> {}
      case AtomicFile.Corrupt corrupt -> damage.add(corrupt.reason());
      case AtomicFile.Present present -> {
        if (present.clusterId() != clusterId) {
          throw new IOException(
              "A file in directory %s belongs to another cluster: clusterId=%d expected=%d"
                  .formatted(DIRECTORY, present.clusterId(), clusterId));
        }
        return present.contents();
      }
    }
    return null;
  }
}
