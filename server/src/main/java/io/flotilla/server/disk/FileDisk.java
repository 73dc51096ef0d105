package io.flotilla.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.flotilla.common.InvariantViolationError;
import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A directory that this process has locked for itself. */
public final class FileDisk implements Disk, Closeable {
  private static final String LOCK_NAME = "lock";
  private static final OpenOption DIRECT = loadDirectOption();

  /** A syncfs also writes the dirty pages of other programs, so it must save many fsyncs. */
  private static final int MIN_SYNCFS_FILE_COUNT = 32;

  private final Path root;
  private final FileStore fileStore;
  private final FileChannel lockChannel;
  private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();

  private FileDisk(Path root, FileStore fileStore, FileChannel lockChannel) {
    this.root = root;
    this.fileStore = fileStore;
    this.lockChannel = lockChannel;
  }

  /**
   * Creates {@code directory} if it is absent, and locks it until {@link #close} or process exit.
   *
   * @param flag the command line flag that error messages name
   */
  public static FileDisk lockDirectory(Path directory, String flag) throws IOException {
    Path root = directory.toAbsolutePath();
    FileDisk disk;
    try {
      createDirectories(root);
      disk =
          new FileDisk(
              root,
              Files.getFileStore(root),
              FileChannel.open(root.resolve(LOCK_NAME), CREATE, WRITE));
    } catch (IOException e) {
      throw new IOException("%s %s is not a writable directory: %s".formatted(flag, root, e), e);
    }
    if (!disk.tryLock()) {
      disk.close();
      throw new IOException(
          "%s %s is in use by another Flotilla server. Stop that server or use another directory."
              .formatted(flag, root));
    }
    return disk;
  }

  @Override
  public DiskFile open(String path) throws IOException {
    return addFile(new ChannelFile(openChannel(path), false, openFiles::remove));
  }

  @Override
  public DiskFile openDirect(String path) throws IOException {
    FileChannel channel = FileChannel.open(root.resolve(path), CREATE, READ, WRITE, DIRECT);
    return addFile(new ChannelFile(channel, true, openFiles::remove));
  }

  @Override
  public DiskFile openMapped(String path, int sizeBytes) throws IOException {
    try (FileChannel channel = openChannel(path)) {
      return addFile(MappedFile.mapChannel(channel, sizeBytes, openFiles::remove));
    }
  }

  @Override
  public void readRange(String path, long position, ByteBuffer target) throws IOException {
    ExactReader.readRange(root.resolve(path), position, target);
  }

  /** One syncfs writes each metadata block once, and flushes the device's cache once. */
  @Override
  public void syncFiles(String directory, List<String> names) throws IOException {
    if (names.size() < MIN_SYNCFS_FILE_COUNT) {
      Disk.super.syncFiles(directory, names);
    } else {
      Libc.syncFileSystem(root.resolve(directory));
    }
  }

  /** Unlike {@link Files#exists}, does not report an I/O error as an absent file. */
  @Override
  public boolean exists(String path) throws IOException {
    try {
      var _ = Files.readAttributes(root.resolve(path), BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public List<String> list(String directory) throws IOException {
    try (Stream<Path> paths = Files.list(root.resolve(directory))) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> !directory.isEmpty() || !name.equals(LOCK_NAME))
          .sorted()
          .toList();
    }
  }

  /** Syncs the parent in any case, because a crashed process may have created the directory. */
  @Override
  public void createDirectory(String directory) throws IOException {
    Path path = root.resolve(directory);
    Files.createDirectories(path);
    syncPath(path.resolve(".."));
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    Files.move(root.resolve(sourcePath), root.resolve(targetPath), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String path) throws IOException {
    Files.deleteIfExists(root.resolve(path));
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    syncPath(root.resolve(directory));
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public long getTotalBytes() throws IOException {
    return fileStore.getTotalSpace();
  }

  /** Closes the files that are still open, and releases the lock. */
  @Override
  public void close() throws IOException {
    try (lockChannel) {
      for (DiskFile file : openFiles) {
        file.close();
      }
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return lockChannel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  private FileChannel openChannel(String path) throws IOException {
    return FileChannel.open(root.resolve(path), CREATE, READ, WRITE);
  }

  private DiskFile addFile(DiskFile file) {
    openFiles.add(file);
    return file;
  }

  private static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.exists(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  private static void syncPath(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  /** A direct reference causes a compiler warning that cannot be suppressed. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new InvariantViolationError("The module jdk.unsupported is missing: " + e);
    }
  }
}
