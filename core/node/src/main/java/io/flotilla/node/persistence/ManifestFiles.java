package io.flotilla.node.persistence;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.codec.MalformedDataException;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.file.MirroredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The directory of manifests, one per group, and of the registry. All methods block. */
public final class ManifestFiles {
  private static final String DIRECTORY = "replicas";
  private static final String MANIFEST_SUFFIX = ".manifest";
  private static final String SET_ASIDE_SUFFIX = ".lost";
  private static final Pattern MANIFEST_NAME_PATTERN = Pattern.compile("group-\\d{1,9}\\.manifest");
  private static final String REGISTRY_PATH = DIRECTORY + "/registry";
  private static final String SENTINEL_PATH = REGISTRY_PATH + ".tmp";
  private static final int SENTINEL_BYTES = 1;
  private static final FileFormat MANIFEST_FORMAT = FileFormat.create("FLMF", 1);
  private static final FileFormat REGISTRY_FORMAT = FileFormat.create("FLRG", 1);
  private static final Codec<Manifest> MANIFEST_CODEC = Codec.create(Manifest.class);
  private static final Codec<Registry> REGISTRY_CODEC = Codec.create(Registry.class);

  /**
   * What the directory holds.
   *
   * @param lostReplicaIds by group ID, the replica whose manifest is missing or corrupt. The ID is
   *     0 if the registry does not name the replica.
   * @param damage why the registry is unreadable, or empty
   */
  record Contents(
      List<Manifest> manifests,
      Registry registry,
      Map<Integer, Long> lostReplicaIds,
      List<String> damage) {}

  private final Disk disk;
  private final MirroredFile registryFile;

  public ManifestFiles(Disk disk) {
    this.disk = disk;
    registryFile = new MirroredFile(disk, REGISTRY_PATH, REGISTRY_FORMAT);
  }

  /** Reads all files, and finishes the deletions that a crash has interrupted. */
  Contents readContents(long clusterId) throws IOException {
    disk.createDirectory(DIRECTORY);
    discardOutdatedRegistryCopy();
    List<String> damage = new ArrayList<>();
    Registry stored = decodeFile(registryFile.read(), REGISTRY_CODEC, clusterId, damage);
    if (stored == null && damage.isEmpty()) {
      damage.add("The data directory has no registry of replicas");
    }
    Registry registry = stored == null ? Registry.EMPTY : stored;
    Map<Integer, Long> lostReplicaIds = new TreeMap<>(registry.createdReplicaIds());
    lostReplicaIds
        .entrySet()
        .removeIf(entry -> registry.isDeleted(entry.getKey(), entry.getValue()));
    List<Manifest> manifests = new ArrayList<>();
    for (String path : listManifestPaths()) {
      int groupId = Integer.parseInt(path.replaceAll("\\D", ""));
      AtomicFile file = new AtomicFile(disk, path, MANIFEST_FORMAT);
      Manifest manifest = decodeFile(file.read(), MANIFEST_CODEC, clusterId, new ArrayList<>());
      if (manifest == null || manifest.groupId() != groupId) {
        if (!registry.createdReplicaIds().containsKey(groupId)) {
          lostReplicaIds.put(groupId, 0L);
        }
        continue;
      }
      long replicaId = manifest.member().replicaId();
      if (registry.isDeleted(groupId, replicaId)) {
        file.delete();
      } else if (replicaId == lostReplicaIds.getOrDefault(groupId, replicaId)) {
        manifests.add(manifest);
        lostReplicaIds.remove(groupId);
      }
    }
    return new Contents(manifests, registry, lostReplicaIds, damage);
  }

  /**
   * The release of format version 1 changes the registry without its copy, and an outdated copy can
   * lack a deletion. That release also overwrites and renames the sentinel, which is its temporary
   * file. So the copy is current only while the sentinel is intact.
   */
  private void discardOutdatedRegistryCopy() throws IOException {
    try (DiskFile sentinel = disk.open(SENTINEL_PATH)) {
      if (sentinel.getSize() != SENTINEL_BYTES) {
        disk.delete(REGISTRY_PATH + MirroredFile.COPY_SUFFIX);
        disk.syncDirectory(DIRECTORY);
        sentinel.truncate(0);
        sentinel.write(0, ByteBuffer.allocate(SENTINEL_BYTES));
      }
      sentinel.sync();
    }
  }

  public void writeManifest(long clusterId, Manifest manifest) throws IOException {
    getManifestFile(manifest.groupId()).write(clusterId, MANIFEST_CODEC.encode(manifest));
  }

  public void writeRegistry(long clusterId, Registry registry) throws IOException {
    registryFile.write(clusterId, REGISTRY_CODEC.encode(registry));
  }

  public void deleteManifest(int groupId) throws IOException {
    getManifestFile(groupId).delete();
  }

  /** Renames the manifests so that recovery ignores them, once a registry is written. */
  void setAsideManifests() throws IOException {
    for (String path : listManifestPaths()) {
      disk.rename(path, path + SET_ASIDE_SUFFIX);
    }
  }

  /** Returns the intact ones of the manifests that {@link #setAsideManifests} has renamed. */
  public List<Manifest> readSetAsideManifests(long clusterId) throws IOException {
    List<Manifest> manifests = new ArrayList<>();
    for (String name : disk.list(DIRECTORY)) {
      if (name.endsWith(MANIFEST_SUFFIX + SET_ASIDE_SUFFIX)) {
        AtomicFile file = new AtomicFile(disk, DIRECTORY + "/" + name, MANIFEST_FORMAT);
        Manifest manifest = decodeFile(file.read(), MANIFEST_CODEC, clusterId, new ArrayList<>());
        if (manifest != null) {
          manifests.add(manifest);
        }
      }
    }
    return manifests;
  }

  /** Returns the groups that have a set-aside manifest, intact or not. */
  public List<Integer> listSetAsideGroupIds() throws IOException {
    return disk.list(DIRECTORY).stream()
        .filter(name -> name.matches(MANIFEST_NAME_PATTERN + Pattern.quote(SET_ASIDE_SUFFIX)))
        .map(name -> Integer.valueOf(name.replaceAll("\\D", "")))
        .toList();
  }

  public void deleteSetAsideManifest(int groupId) throws IOException {
    new AtomicFile(disk, getManifestPath(groupId) + SET_ASIDE_SUFFIX, MANIFEST_FORMAT).delete();
  }

  private static String getManifestPath(int groupId) {
    return DIRECTORY + "/group-" + groupId + MANIFEST_SUFFIX;
  }

  private List<String> listManifestPaths() throws IOException {
    return disk.list(DIRECTORY).stream()
        .filter(MANIFEST_NAME_PATTERN.asMatchPredicate())
        .map(name -> DIRECTORY + "/" + name)
        .toList();
  }

  private AtomicFile getManifestFile(int groupId) {
    return new AtomicFile(disk, getManifestPath(groupId), MANIFEST_FORMAT);
  }

  private static <T> @Nullable T decodeFile(
      AtomicFile.ReadResult result, Codec<T> codec, long clusterId, List<String> damage)
      throws IOException {
    switch (result) {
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
