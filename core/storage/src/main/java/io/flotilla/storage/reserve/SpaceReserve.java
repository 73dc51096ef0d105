package io.flotilla.storage.reserve;

import static io.flotilla.storage.file.IoErrors.isOutOfSpace;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.IoExecutor.IoTask;
import io.flotilla.storage.file.Blocks;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of allocated, unused blocks. Only a failed operation shrinks it, and by little more than
 * it needs, because the program that has filled the disk can take the excess. The size of the file
 * is the only state, so the file can be deleted at any time. Thread-safe. Methods block.
 */
public final class SpaceReserve {
  public static final String PATH = "reserve";

  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReserve.class);

  /** The first release for an operation is this fraction of the reserve. Each retry doubles it. */
  private static final int FIRST_RELEASE_DIVISOR = 4096;

  /** Only a start can use this fraction of the reserve, so a node can always restart. */
  private static final int START_DIVISOR = 32;

  private final Disk disk;
  private final long reservedBytes;
  private volatile long lastAvailableBytes;
  private boolean started;

  SpaceReserve(Disk disk, long reservedBytes) {
    this.disk = disk;
    this.reservedBytes = reservedBytes;
  }

  /**
   * Returns the size of the complete file. The rest of {@code reservedBytes} is free space, so that
   * a node that fills the disk itself refuses appends before any write fails.
   */
  public static long getTargetBytes(long reservedBytes) {
    return Blocks.alignDown(reservedBytes / 8 * 7);
  }

  public static long getAllocatedBytes(Disk disk) throws IOException {
    return disk.exists(PATH) ? disk.getFileSize(PATH) : 0;
  }

  /** Returns the bytes that the node can write, those of the reserve included. */
  synchronized long measureAvailableBytes() throws IOException {
    lastAvailableBytes = disk.getFreeBytes() + getAllocatedBytes(disk);
    return lastAvailableBytes;
  }

  /** Returns the latest measurement without blocking. Each release takes one. */
  long getLastAvailableBytes() {
    return lastAvailableBytes;
  }

  /** Allocates the holes that a sparse copy of the directory has left in the file. */
  synchronized void allocateHoles() throws IOException {
    allocateIfPossible(0, getAllocatedBytes(disk));
  }

  /** Takes back what the start has released of its part, and keeps that part from now on. */
  synchronized void finishStart() throws IOException {
    started = true;
    long allocatedBytes = getAllocatedBytes(disk);
    allocateIfPossible(
        allocatedBytes,
        Math.min(getMinBytes() - allocatedBytes, Blocks.alignDown(disk.getFreeBytes())));
  }

  /** Grows the file towards its target size, but never takes the last free bytes. */
  synchronized void replenishFile() throws IOException {
    long targetBytes = getTargetBytes(reservedBytes);
    long allocatedBytes = getAllocatedBytes(disk);
    if (allocatedBytes > targetBytes) {
      releaseBytes(allocatedBytes - targetBytes);
    } else if (allocatedBytes < targetBytes) {
      long spareBytes = Blocks.alignDown(disk.getFreeBytes() - (reservedBytes - targetBytes) / 2);
      allocateIfPossible(allocatedBytes, Math.min(targetBytes - allocatedBytes, spareBytes));
    }
  }

  /**
   * Runs the idempotent {@code operation} until it has enough space or no more can be released.
   *
   * @throws ReserveExhaustedException in the latter case, after {@link #finishStart}
   */
  <T> T runOperation(IoTask<T> operation) throws IOException {
    for (long stepBytes = Blocks.alignUp(reservedBytes / FIRST_RELEASE_DIVISOR); ; stepBytes *= 2) {
      try {
        return operation.run();
      } catch (IOException e) {
        if (!isOutOfSpace(e)) {
          throw e;
        }
        if (!releaseBytes(stepBytes)) {
          throw hasStarted() ? new ReserveExhaustedException(e) : e;
        }
        LOGGER.warn(
            "Released reserved space on a full disk: remainingBytes={} cause={}",
            getAllocatedBytes(disk),
            e.getMessage());
      }
    }
  }

  private synchronized boolean hasStarted() {
    return started;
  }

  private long getMinBytes() {
    return hasStarted() ? Blocks.alignUp(getTargetBytes(reservedBytes) / START_DIVISOR) : 0;
  }

  /** Returns false if the file has its minimum size. */
  private synchronized boolean releaseBytes(long byteCount) throws IOException {
    long allocatedBytes = getAllocatedBytes(disk);
    if (allocatedBytes <= getMinBytes()) {
      return false;
    }
    try (DiskFile file = disk.open(PATH)) {
      file.truncate(Math.max(getMinBytes(), allocatedBytes - byteCount));
      // ext4 reuses freed blocks only after the commit of its journal.
      file.sync();
    }
    measureAvailableBytes();
    return true;
  }

  private void allocateIfPossible(long position, long lengthBytes) throws IOException {
    try {
      if (lengthBytes > 0) {
        disk.allocateRange(PATH, position, lengthBytes);
      }
    } catch (IOException e) {
      if (!isOutOfSpace(e)) {
        throw e;
      }
    }
  }
}
