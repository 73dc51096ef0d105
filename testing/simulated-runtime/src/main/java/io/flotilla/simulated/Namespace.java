package io.flotilla.simulated;

import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory tree of a disk: its current entries, and those that survive a power loss. */
final class Namespace {
  /** A creation has only a new path, a deletion only an old one, and a rename both. */
  private record Change(@Nullable String oldPath, @Nullable String newPath, Inode inode) {
    List<String> getPaths() {
      return Stream.concat(Stream.ofNullable(oldPath), Stream.ofNullable(newPath)).toList();
    }

    void applyTo(Map<String, Inode> entries) {
      if (oldPath != null) {
        entries.remove(oldPath);
      }
      if (newPath != null) {
        entries.put(newPath, inode);
      }
    }
  }

  private final TreeSet<String> directories = new TreeSet<>(List.of(""));
  private final TreeMap<String, Inode> files = new TreeMap<>();
  private final TreeMap<String, Inode> durableFiles = new TreeMap<>();
  private List<Change> unsyncedChanges = new ArrayList<>();

  boolean exists(String path) {
    return files.containsKey(path) || directories.contains(path);
  }

  List<String> listAllFiles() {
    return List.copyOf(files.keySet());
  }

  Collection<Inode> getInodes() {
    return files.values();
  }

  Inode getFile(String path) throws NoSuchFileException {
    Inode inode = files.get(path);
    if (inode == null) {
      throw new NoSuchFileException(path);
    }
    return inode;
  }

  Inode getOrCreateFile(String path) throws NoSuchFileException {
    if (!exists(path)) {
      checkDirectory(getParent(path));
      applyChange(new Change(null, path, new Inode()));
    }
    return getFile(path);
  }

  List<String> list(String directory) throws NoSuchFileException {
    checkDirectory(directory);
    String prefix = directory.isEmpty() ? "" : directory + "/";
    return Stream.of(directories, files.navigableKeySet())
        .flatMap(paths -> paths.subSet(prefix, false, prefix + Character.MAX_VALUE, true).stream())
        .map(path -> path.substring(prefix.length()))
        .filter(name -> !name.contains("/"))
        .sorted()
        .toList();
  }

  void createDirectory(String directory) throws NoSuchFileException {
    checkDirectory(getParent(directory));
    directories.add(directory);
  }

  void rename(String sourcePath, String targetPath) throws NoSuchFileException {
    checkDirectory(getParent(targetPath));
    applyChange(new Change(sourcePath, targetPath, getFile(sourcePath)));
  }

  void delete(String path) {
    Inode inode = files.get(path);
    if (inode != null) {
      applyChange(new Change(path, null, inode));
    }
  }

  /** Persists the changes in {@code directory}, and the earlier changes to their paths. */
  void syncDirectory(String directory) throws NoSuchFileException {
    checkDirectory(directory);
    syncPaths(path -> getParent(path).equals(directory));
  }

  void syncPath(String path) {
    syncPaths(path::equals);
  }

  private void syncPaths(Predicate<String> selection) {
    Set<String> syncedPaths = new HashSet<>();
    List<Change> synced = new ArrayList<>();
    List<Change> remaining = new ArrayList<>();
    for (Change change : unsyncedChanges.reversed()) {
      List<String> paths = change.getPaths();
      if (paths.stream().anyMatch(p -> syncedPaths.contains(p) || selection.test(p))) {
        syncedPaths.addAll(paths);
        synced.add(change);
      } else {
        remaining.add(change);
      }
    }
    synced.reversed().forEach(change -> change.applyTo(durableFiles));
    unsyncedChanges = new ArrayList<>(remaining.reversed());
  }

  void losePower(RandomGenerator random) {
    double keepProbability = Math.clamp(random.nextDouble(-0.5, 1.5), 0, 1);
    Set<String> droppedPaths = new HashSet<>();
    for (Change change : unsyncedChanges) {
      if (Collections.disjoint(droppedPaths, change.getPaths())
          && random.nextDouble() < keepProbability) {
        change.applyTo(durableFiles);
      } else {
        droppedPaths.addAll(change.getPaths());
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(inode -> inode.losePower(random));
  }

  /** Returns a copy of the current state in which everything is durable. */
  Namespace copy() {
    Namespace copy = new Namespace();
    copy.directories.addAll(directories);
    files.forEach((path, inode) -> copy.files.put(path, inode.copy()));
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  private void applyChange(Change change) {
    change.applyTo(files);
    unsyncedChanges.add(change);
  }

  private void checkDirectory(String directory) throws NoSuchFileException {
    if (!directories.contains(directory)) {
      throw new NoSuchFileException(directory);
    }
  }

  private static String getParent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
