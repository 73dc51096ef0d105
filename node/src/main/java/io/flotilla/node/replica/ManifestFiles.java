package io.flotilla.node.replica;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.codec.MalformedDataException;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Disk;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The directory of manifests, one per group, and of the registry. All methods block. */
final class ManifestFiles {
  private static final String DIRECTORY = "replicas";
  private static final String MANIFEST_SUFFIX = ".manifest";
  private static final FileFormat MANIFEST_FORMAT = FileFormat.create("FLMF", 1);
  private static final FileFormat REGISTRY_FORMAT = FileFormat.create("FLRG", 1);
  private static final Codec<Manifest> MANIFEST_CODEC = Codec.create(Manifest.class);
  private static final Codec<Registry> REGISTRY_CODEC = Codec.create(Registry.class);

  /**
   * What the directory holds.
   *
   * @param damage a description of each unreadable or missing file
   */
  record Contents(List<Manifest> manifests, Registry registry, List<String> damage) {}

  private final Disk disk;
  private final AtomicFile registryFile;

  ManifestFiles(Disk disk) {
    this.disk = disk;
    registryFile = new AtomicFile(disk, DIRECTORY + "/registry", REGISTRY_FORMAT);
  }

  /** Reads all files, and finishes the deletions that a crash has interrupted. */
  Contents readContents(long clusterId) throws IOException {
    disk.createDirectory(DIRECTORY);
    List<String> damage = new ArrayList<>();
    Registry stored = readFile(registryFile, REGISTRY_CODEC, clusterId, damage);
    if (stored == null && damage.isEmpty()) {
      damage.add("The data directory has no registry of replicas");
    }
    Registry registry = stored == null ? Registry.EMPTY : stored;
    List<Manifest> manifests = new ArrayList<>();
    for (String path : listManifestPaths()) {
      AtomicFile file = new AtomicFile(disk, path, MANIFEST_FORMAT);
      Manifest manifest = readFile(file, MANIFEST_CODEC, clusterId, damage);
      if (manifest != null) {
        if (registry.isDeleted(manifest.groupId(), manifest.member().replicaId())) {
          file.delete();
        } else {
          manifests.add(manifest);
        }
      }
    }
    registry
        .createdReplicaIds()
        .forEach(
            (groupId, replicaId) -> {
              if (!registry.isDeleted(groupId, replicaId)
                  && manifests.stream()
                      .noneMatch(
                          manifest ->
                              manifest.groupId() == groupId
                                  && manifest.member().replicaId() == replicaId)) {
                damage.add(
                    "Missing manifest: groupId=%d replicaId=%d".formatted(groupId, replicaId));
              }
            });
    return new Contents(manifests, registry, damage);
  }

  void writeManifest(long clusterId, Manifest manifest) throws IOException {
    getManifestFile(manifest.groupId()).write(clusterId, MANIFEST_CODEC.encode(manifest));
  }

  void writeRegistry(long clusterId, Registry registry) throws IOException {
    registryFile.write(clusterId, REGISTRY_CODEC.encode(registry));
  }

  void deleteManifest(int groupId) throws IOException {
    getManifestFile(groupId).delete();
  }

  /** Renames the manifests so that recovery ignores them, once a registry is written. */
  void setAsideManifests() throws IOException {
    for (String path : listManifestPaths()) {
      disk.rename(path, path + ".lost");
    }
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

  private static <T> @Nullable T readFile(
      AtomicFile file, Codec<T> codec, long clusterId, List<String> damage) throws IOException {
    switch (file.read()) {
      case AtomicFile.Absent _ -> {}
      case AtomicFile.Corrupt corrupt -> damage.add(corrupt.reason());
      case AtomicFile.Present present -> {
        // The first registry is written before the node joins a cluster.
        if (present.clusterId() != clusterId && present.clusterId() != Messenger.NO_CLUSTER) {
          throw new IOException(
              "A file in directory %s belongs to another cluster: clusterId=%d expected=%d"
                  .formatted(DIRECTORY, present.clusterId(), clusterId));
        }
        try {
          return codec.decode(present.contents());
        } catch (MalformedDataException e) {
          damage.add("Malformed file in directory %s: %s".formatted(DIRECTORY, e.getMessage()));
        }
      }
    }
    return null;
  }
}
