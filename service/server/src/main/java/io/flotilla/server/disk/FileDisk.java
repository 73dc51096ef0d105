package io.flotilla.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A directory that this process has locked for itself. */
public final class FileDisk implements Disk, Closeable {
  private static final String LOCK_NAME = "lock";
  private static final Pattern KERNEL_VERSION_PATTERN = Pattern.compile("(\\d+)\\.(\\d+)");

  /** A syncfs also writes the dirty pages of other programs, so it must save many fsyncs. */
  private static final int MIN_SYNCFS_FILE_COUNT = 32;

  private final Path root;
  private final FileStore fileStore;
  private final FileChannel lockChannel;
  private final FileSystemSyncer syncer;
  private final Set<DiskFile> openFiles = ConcurrentHashMap.newKeySet();

  private FileDisk(Path root, FileStore fileStore, FileChannel lockChannel) throws IOException {
    this.root = root;
    this.fileStore = fileStore;
    this.lockChannel = lockChannel;
    syncer = new FileSystemSyncer(root);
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
      createDirectories(root, FileModes.DIRECTORY);
      disk = new FileDisk(root, Files.getFileStore(root), openChannel(root.resolve(LOCK_NAME)));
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
    return addFile(new ChannelFile(openChannel(root.resolve(path)), openFiles::remove));
  }

  @Override
  public DiskFile openDirect(String path) throws IOException {
    openChannel(root.resolve(path)).close();
    return addFile(new DirectFile(root.resolve(path), openFiles::remove));
  }

  @Override
  public DiskFile openMapped(String path, int sizeBytes) throws IOException {
    try (FileChannel channel = openChannel(root.resolve(path))) {
      return addFile(MappedFile.mapChannel(channel, sizeBytes, openFiles::remove));
    }
  }

  @Override
  public void readRange(String path, long position, ByteBuffer target) throws IOException {
    ExactReader.readRange(root.resolve(path), position, target);
  }

  @Override
  public void readUncachedRange(String path, long position, ByteBuffer target) throws IOException {
    ExactReader.readUncachedRange(root.resolve(path), position, target);
  }

  @Override
  public void evictCache(String path) throws IOException {
    ExactReader.evictCache(root.resolve(path));
  }

  /** One syncfs writes each metadata block once, and flushes the device's cache once. */
  @Override
  public void syncFiles(String directory, List<String> names) throws IOException {
    boolean usesSyncfs =
        names.size() >= MIN_SYNCFS_FILE_COUNT
            && Files.getAttribute(root.resolve(directory), "unix:dev")
                .equals(Files.getAttribute(root, "unix:dev"));
    if (usesSyncfs) {
      syncer.syncFileSystem();
    }
    // After a syncfs these have nothing to write, and only report its errors.
    if (!usesSyncfs || !reportsSyncfsErrors(System.getProperty("os.version", ""))) {
      Disk.super.syncFiles(directory, names);
    }
  }

  @Override
  public void allocateRange(String path, long position, long lengthBytes) throws IOException {
    Path file = root.resolve(path);
    try (FileChannel channel = openChannel(file)) {
      Libc.allocateRange(file, position, lengthBytes);
      channel.force(/* metaData= */ true);
    }
    syncPath(file.resolveSibling("."));
  }

  @Override
  public long getFileSize(String path) throws IOException {
    return Files.size(root.resolve(path));
  }

  @Override
  public boolean hasOtherLinks(String path) throws IOException {
    return (int) Files.getAttribute(root.resolve(path), "unix:nlink") > 1;
  }

  @Override
  public long getChangeTime(String path) throws IOException {
    return ((FileTime) Files.getAttribute(root.resolve(path), "unix:ctime")).to(NANOSECONDS);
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
    return Descriptors.openWhenAvailable(() -> readNames(directory));
  }

  private List<String> readNames(String directory) throws IOException {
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
    Files.createDirectories(path, FileModes.DIRECTORY);
    FileModes.restrictAccess(path, FileModes.DIRECTORY);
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
    try (lockChannel;
        syncer) {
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

  private static FileChannel openChannel(Path path) throws IOException {
    FileChannel channel =
        Descriptors.openWhenAvailable(
            () -> FileChannel.open(path, Set.of(CREATE, READ, WRITE), FileModes.FILE));
    FileModes.restrictAccess(path, FileModes.FILE);
    return channel;
  }

  private DiskFile addFile(DiskFile file) {
    openFiles.add(file);
    return file;
  }

  /** The parents get the default mode. */
  private static void createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.exists(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory, attributes);
      syncPath(parent);
    }
  }

  private static void syncPath(Path directory) throws IOException {
    try (FileChannel channel =
        Descriptors.openWhenAvailable(() -> FileChannel.open(directory, READ))) {
      channel.force(true);
    }
  }

  /**
   * Before Linux 5.8 syncfs ignores writeback errors, and before 5.17 those of the journal commit
   * and of the device's cache flush.
   */
  private static boolean reportsSyncfsErrors(String kernelRelease) {
    Matcher matcher = KERNEL_VERSION_PATTERN.matcher(kernelRelease);
    if (!matcher.lookingAt()) {
      return false;
    }
    int majorVersion = Integer.parseInt(matcher.group(1));
    return majorVersion > 5 || (majorVersion == 5 && Integer.parseInt(matcher.group(2)) >= 17);
  }
}
