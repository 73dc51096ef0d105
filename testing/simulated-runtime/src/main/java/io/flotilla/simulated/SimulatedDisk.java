package io.flotilla.simulated;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory file system with this fault model:
 *
 * <ul>
 *   <li>A process crash loses nothing, but unsynced changes stay unsynced.
 *   <li>A power loss keeps, drops or tears each unsynced write, direct and mapped ones included. A
 *       512-byte sector is atomic: it holds its contents of some moment since the last sync,
 *       independently of the other sectors. The size is one that the file had since the last sync,
 *       and dropped sectors of an extension read as zeros.
 *   <li>A power loss keeps or drops each unsynced creation, rename and deletion, atomically.
 *       Changes to one path stay in order; changes to different paths do not. Syncing a file does
 *       not persist its name, nor syncing a directory the contents of its files.
 *   <li>An armed fault strikes before its operation has any effect. Every call counts as an
 *       operation, except {@code close}, {@code exists} and the size queries.
 *   <li>A failed fsync drops or tears the unsynced writes of its file, so a retry saves nothing.
 *   <li>A write that would exceed the capacity fails without effect.
 *   <li>Synced data changes only by {@link #flipBit}, {@link #loseFile}, {@link #loseFileSuffix},
 *       {@link #restoreFrom} and {@link #erase}.
 * </ul>
 */
public final class SimulatedDisk implements Disk {
  private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;
  private static final long NOT_ARMED = -1;

  private final SplittableRandom random;
  private final @Nullable Runnable powerLossAction;
  private final Set<SimulatedFile> openFiles = new HashSet<>();
  private Namespace namespace = new Namespace();
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private long operationCount;
  private final Map<String, Inode> cachedFiles = new HashMap<>();
  private final Set<Inode> linkedFiles = new HashSet<>();
  private boolean damaged;
  private Runnable syncListener = () -> {};
  private long powerLossOperationNumber = NOT_ARMED;
  private long errorOperationNumber = NOT_ARMED;
  private boolean syncErrorArmed;

  /** Creates a disk that belongs to no machine. */
  public SimulatedDisk(long seed) {
    this(new SplittableRandom(seed), null);
  }

  SimulatedDisk(SplittableRandom random, @Nullable Runnable powerLossAction) {
    this.random = random;
    this.powerLossAction = powerLossAction;
  }

  /** Applies the fault model and closes all files. The disk is usable at once. */
  public void losePower() {
    closeFiles();
    namespace.losePower(random);
    // No other program can have taken the blocks of a file whose deletion was not durable.
    capacityBytes = Math.max(capacityBytes, getUsedBytes());
  }

  /**
   * Cuts the power, of the whole machine if there is one, at the {@code operationNumber}-th
   * operation from now (1 is the next). That operation throws {@link PowerLossError}.
   */
  public void armPowerLoss(long operationNumber) {
    powerLossOperationNumber = operationCount + operationNumber;
  }

  /** Makes the {@code operationNumber}-th operation from now throw {@link DiskFaultException}. */
  public void armIoError(long operationNumber) {
    errorOperationNumber = operationCount + operationNumber;
  }

  /** Makes the next fsync of a file throw {@link DiskFaultException}. */
  public void armSyncError() {
    syncErrorArmed = true;
  }

  public void disarmFaults() {
    syncErrorArmed = false;
    powerLossOperationNumber = NOT_ARMED;
    errorOperationNumber = NOT_ARMED;
  }

  /** Returns whether synced data was ever flipped, lost, erased or restored. */
  public boolean isDamaged() {
    return damaged;
  }

  /** {@code listener} runs after each successful fsync of a file. */
  public void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  public long getOperationCount() {
    return operationCount;
  }

  public int getOpenFileCount() {
    return openFiles.size();
  }

  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getUsedBytes() {
    return namespace.getInodes().stream().mapToLong(Inode::getSize).sum();
  }

  /** Returns the sorted paths of the files in all directories. */
  public List<String> listAllFiles() {
    return namespace.listAllFiles();
  }

  /** Returns the size of a file without counting an operation. */
  @Override
  public long getFileSize(String path) throws IOException {
    return namespace.getFile(path).getSize();
  }

  /** Changes only by {@link #restoreFilesFrom}. */
  @Override
  public boolean hasOtherLinks(String path) throws IOException {
    return linkedFiles.contains(namespace.getFile(path));
  }

  /** Adds a hard link outside the disk's directories, and returns the file as seen through it. */
  public DiskFile linkFile(String path) throws IOException {
    linkedFiles.add(namespace.getFile(path));
    return open(path);
  }

  @Override
  public long getChangeTime(String path) throws IOException {
    return namespace.getFile(path).getChangeTime();
  }

  /** Excludes trailing zeros, so that a fault at a random position hits stored data. */
  public long getSizeWithoutPadding(String path) throws IOException {
    return namespace.getFile(path).getSizeWithoutTrailingZeros();
  }

  /** Reads without counting an operation. Bytes that the file lacks are zeros. */
  public byte[] copyRange(String path, long position, int lengthBytes) {
    byte[] bytes = new byte[lengthBytes];
    try {
      namespace.getFile(path).read(position, ByteBuffer.wrap(bytes));
    } catch (NoSuchFileException _) {
      // An absent file counts as empty.
    }
    return bytes;
  }

  /** Inverts bit {@code bitIndex} (0 to 7) of the byte at {@code position}. */
  public void flipBit(String path, long position, int bitIndex) throws IOException {
    Inode inode = namespace.getFile(path);
    inode.flipBit((int) Objects.checkIndex(position, inode.getSize()), bitIndex);
    damaged = true;
  }

  /** Makes the block at {@code position} fail all reads until it is written as a whole. */
  public void markUnreadable(String path, int position) throws IOException {
    namespace.getFile(path).markUnreadable(position);
    damaged = true;
  }

  /** Serves {@link #readRange} from the present contents until {@link #evictCache}. */
  public void cacheFile(String path) throws IOException {
    cachedFiles.put(path, namespace.getFile(path).copy());
  }

  @Override
  public void evictCache(String path) {
    cachedFiles.remove(path);
  }

  @Override
  public void readRange(String path, long position, ByteBuffer target) throws IOException {
    Inode cached = cachedFiles.get(path);
    if (cached == null) {
      Disk.super.readRange(path, position, target);
    } else {
      cached.read(position, target);
    }
  }

  /** Durably removes one file. Its open descriptors stay usable. */
  public void loseFile(String path) {
    namespace.delete(path);
    namespace.syncPath(path);
    damaged = true;
  }

  /** Durably removes the bytes of a file from {@code sizeBytes} on. */
  public void loseFileSuffix(String path, long sizeBytes) throws IOException {
    truncateFile(path, sizeBytes);
    damaged = true;
  }

  /** Like {@link #loseFileSuffix}, for bytes that hold no data, so the disk is not damaged. */
  public void truncateFile(String path, long sizeBytes) throws IOException {
    Inode inode = namespace.getFile(path);
    inode.resize((int) Math.min(sizeBytes, inode.getSize()));
    inode.sync();
  }

  /** Removes all files and directories. */
  public void erase() {
    closeFiles();
    namespace = new Namespace();
    damaged = true;
  }

  /** Returns an independent disk with the current contents, all of them durable. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(random.split(), null);
    copy.restoreFrom(this);
    return copy;
  }

  /** Replaces the contents by those of {@code source}, such as an earlier {@link #copy}. */
  public void restoreFrom(SimulatedDisk source) {
    closeFiles();
    namespace = source.namespace.copy();
    damaged = true;
  }

  /**
   * Like {@link #restoreFrom}, by copying files instead of blocks, so their change times differ.
   */
  public void restoreFilesFrom(SimulatedDisk source) {
    restoreFrom(source);
    long changeTime = random.nextLong();
    try {
      for (String path : listAllFiles()) {
        namespace.getFile(path).setChangeTime(changeTime);
      }
    } catch (NoSuchFileException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public DiskFile open(String path) throws IOException {
    return openFile(path, SimulatedFile.Mode.BUFFERED);
  }

  @Override
  public DiskFile openDirect(String path) throws IOException {
    return openFile(path, SimulatedFile.Mode.DIRECT);
  }

  @Override
  public DiskFile openMapped(String path, int sizeBytes) throws IOException {
    DiskFile file = openFile(path, SimulatedFile.Mode.MAPPED);
    Inode inode = namespace.getFile(path);
    inode.resize(Math.max(sizeBytes, inode.getSize()));
    return file;
  }

  @Override
  public void allocateRange(String path, long position, long lengthBytes) throws IOException {
    startOperation("allocate", path);
    Inode inode = namespace.getOrCreateFile(path);
    int sizeBytes = Math.max(inode.getSize(), Math.toIntExact(position + lengthBytes));
    checkCapacity(path, sizeBytes - inode.getSize());
    inode.resize(sizeBytes);
    inode.sync();
    namespace.syncPath(path);
  }

  @Override
  public boolean exists(String path) {
    return namespace.exists(path);
  }

  @Override
  public List<String> list(String directory) throws IOException {
    startOperation("list", directory);
    return namespace.list(directory);
  }

  @Override
  public void createDirectory(String directory) throws IOException {
    startOperation("createDirectory", directory);
    namespace.createDirectory(directory);
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    startOperation("rename", sourcePath);
    namespace.rename(sourcePath, targetPath);
  }

  @Override
  public void delete(String path) throws IOException {
    startOperation("delete", path);
    namespace.delete(path);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    startOperation("syncDirectory", directory);
    namespace.syncDirectory(directory);
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public long getTotalBytes() {
    return capacityBytes;
  }

  void closeFile(SimulatedFile file) {
    openFiles.remove(file);
  }

  void closeFiles() {
    openFiles.clear();
  }

  void checkOpen(SimulatedFile file) throws ClosedChannelException {
    if (!openFiles.contains(file)) {
      throw new ClosedChannelException();
    }
  }

  void startFileOperation(SimulatedFile file, String operation, String path) throws IOException {
    checkOpen(file);
    startOperation(operation, path);
  }

  void syncFile(SimulatedFile file, String path, Inode inode) throws IOException {
    if (syncErrorArmed) {
      syncErrorArmed = false;
      armIoError(/* operationNumber= */ 1);
    }
    try {
      startFileOperation(file, "sync", path);
    } catch (DiskFaultException e) {
      inode.losePower(random);
      throw e;
    }
    inode.sync();
    syncListener.run();
  }

  void checkCapacity(String path, long growthBytes) throws DiskFaultException {
    // The default cannot be reached in memory, which saves the scan of all files.
    if (growthBytes > 0 && capacityBytes < DEFAULT_CAPACITY_BYTES && growthBytes > getFreeBytes()) {
      throw new DiskFaultException(
          "No space left on device: path=%s growthBytes=%d".formatted(path, growthBytes));
    }
  }

  private DiskFile openFile(String path, SimulatedFile.Mode mode) throws IOException {
    startOperation("open", path);
    SimulatedFile file = new SimulatedFile(this, path, namespace.getOrCreateFile(path), mode);
    openFiles.add(file);
    return file;
  }

  private void startOperation(String operation, String path) throws DiskFaultException {
    operationCount++;
    if (operationCount == powerLossOperationNumber) {
      if (powerLossAction == null) {
        losePower();
      } else {
        powerLossAction.run();
      }
      throw new PowerLossError();
    }
    if (operationCount == errorOperationNumber) {
      throw new DiskFaultException(
          "Injected I/O error: operation=%s path=%s".formatted(operation, path));
    }
  }
}
