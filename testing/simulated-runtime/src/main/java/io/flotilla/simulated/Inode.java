package io.flotilla.simulated;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The contents of a file, with an undo log of its unsynced changes. */
final class Inode {
  private static final int SECTOR_BYTES = 512;

  /** Older changes are written back, as a kernel would do, which bounds the undo log. */
  private static final int MAX_UNSYNCED_CHANGE_COUNT = 4096;

  private static final byte[] ZERO_SECTOR = new byte[SECTOR_BYTES];

  private record Change(int firstSector, byte[][] oldSectors, int oldSize, boolean truncation) {}

  private final ArrayDeque<Change> unsyncedChanges = new ArrayDeque<>();

  /**
   * A sector is replaced and never modified, so copies and the undo log share it. Bytes from {@code
   * size} on are zero.
   */
  private byte[][] sectors = new byte[0][];

  private int size;
  private final BitSet unreadableBlocks = new BitSet();
  private long changeTime;

  long getChangeTime() {
    return changeTime;
  }

  void setChangeTime(long changeTime) {
    this.changeTime = changeTime;
  }

  int getSize() {
    return size;
  }

  int getSizeWithoutTrailingZeros() {
    int endPosition = size;
    while (endPosition > 0 && getByte(endPosition - 1) == 0) {
      endPosition--;
    }
    return endPosition;
  }

  void read(long position, ByteBuffer target) {
    for (long next = position; next < size && target.hasRemaining(); ) {
      int offset = (int) (next % SECTOR_BYTES);
      int length = Math.min(Math.min(SECTOR_BYTES - offset, target.remaining()), size - (int) next);
      target.put(sectors[(int) (next / SECTOR_BYTES)], offset, length);
      next += length;
    }
  }

  void write(int position, ByteBuffer source) {
    int endPosition = position + source.remaining();
    if (endPosition > position) {
      recordChange(position, endPosition, false);
      replaceBytes(position, source);
      size = Math.max(size, endPosition);
      unreadableBlocks.clear(position / BLOCK_BYTES, Math.ceilDiv(endPosition, BLOCK_BYTES));
    }
  }

  void resize(int newSize) {
    if (newSize != size) {
      recordChange(Math.min(size, newSize), Math.max(size, newSize), true);
      setSize(newSize);
      unreadableBlocks.clear(Math.ceilDiv(newSize, BLOCK_BYTES), Integer.MAX_VALUE);
    }
  }

  void markUnreadable(int position) {
    unreadableBlocks.set(position / BLOCK_BYTES);
  }

  boolean isUnreadable(long position, int lengthBytes) {
    int block = unreadableBlocks.nextSetBit((int) (position / BLOCK_BYTES));
    return block >= 0 && (long) block * BLOCK_BYTES < position + lengthBytes;
  }

  void sync() {
    unsyncedChanges.clear();
  }

  void flipBit(int position, int bitIndex) {
    replaceBytes(
        position, ByteBuffer.wrap(new byte[] {(byte) (getByte(position) ^ (1 << bitIndex))}));
  }

  Inode copy() {
    Inode copy = new Inode();
    copy.sectors = sectors.clone();
    copy.size = size;
    copy.changeTime = changeTime;
    return copy;
  }

  /** Undoes changes from the newest on. A sector stops at the first change that it keeps. */
  void losePower(RandomGenerator random) {
    int changeCount = unsyncedChanges.size();
    if (changeCount == 0) {
      return;
    }
    // The extremes are the likeliest outcomes on real hardware, and rare under independent draws.
    double keepProbability = Math.clamp(random.nextDouble(-0.5, 1.5), 0, 1);
    int undoneSizeCount =
        keepProbability == 0 || keepProbability == 1
            ? (int) (changeCount * (1 - keepProbability))
            : random.nextInt(changeCount + 1);
    BitSet keptSectors = new BitSet();
    int newSize = size;
    for (int i = 0; i < changeCount; i++) {
      Change change = unsyncedChanges.removeLast();
      boolean sizeUndone = i < undoneSizeCount;
      newSize = sizeUndone ? change.oldSize : newSize;
      boolean torn = !change.truncation && random.nextBoolean();
      boolean kept = change.truncation ? !sizeUndone : random.nextDouble() < keepProbability;
      for (int j = 0; j < change.oldSectors.length; j++) {
        int sector = change.firstSector + j;
        if (torn ? random.nextDouble() < keepProbability : kept) {
          keptSectors.set(sector);
        } else if (!keptSectors.get(sector)) {
          sectors[sector] = change.oldSectors[j];
        }
      }
    }
    size = sectors.length * SECTOR_BYTES;
    setSize(newSize);
  }

  private byte getByte(int position) {
    return sectors[position / SECTOR_BYTES][position % SECTOR_BYTES];
  }

  private void replaceBytes(int position, ByteBuffer source) {
    for (int next = position; source.hasRemaining(); ) {
      int offset = next % SECTOR_BYTES;
      int length = Math.min(SECTOR_BYTES - offset, source.remaining());
      byte[] sector = sectors[next / SECTOR_BYTES].clone();
      source.get(sector, offset, length);
      sectors[next / SECTOR_BYTES] = Arrays.equals(sector, ZERO_SECTOR) ? ZERO_SECTOR : sector;
      next += length;
    }
  }

  private void setSize(int newSize) {
    if (newSize < size) {
      int endSector = Math.ceilDiv(newSize, SECTOR_BYTES);
      replaceBytes(newSize, ByteBuffer.wrap(ZERO_SECTOR, 0, endSector * SECTOR_BYTES - newSize));
      Arrays.fill(sectors, endSector, Math.ceilDiv(size, SECTOR_BYTES), ZERO_SECTOR);
    }
    size = newSize;
  }

  private void recordChange(int position, int endPosition, boolean truncation) {
    int firstSector = position / SECTOR_BYTES;
    int endSector = Math.ceilDiv(endPosition, SECTOR_BYTES);
    int sectorCount = sectors.length;
    if (endSector > sectorCount) {
      sectors = Arrays.copyOf(sectors, Math.max(endSector, 2 * sectorCount));
      Arrays.fill(sectors, sectorCount, sectors.length, ZERO_SECTOR);
    }
    if (unsyncedChanges.size() == MAX_UNSYNCED_CHANGE_COUNT) {
      unsyncedChanges.removeFirst();
    }
    byte[][] oldSectors = Arrays.copyOfRange(sectors, firstSector, endSector);
    unsyncedChanges.add(new Change(firstSector, oldSectors, size, truncation));
  }
}
