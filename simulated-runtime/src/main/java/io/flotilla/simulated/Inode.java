package io.flotilla.simulated;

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

  /** {@code oldBytes} starts at {@code firstSector} and omits the zeros past {@code oldSize}. */
  private record Change(
      int firstSector, int endSector, byte[] oldBytes, int oldSize, boolean truncation) {}

  private final ArrayDeque<Change> unsyncedChanges = new ArrayDeque<>();

  /** A whole number of sectors. Bytes from {@code size} on are zero. */
  private byte[] bytes = new byte[0];

  private int size;

  int getSize() {
    return size;
  }

  int getSizeWithoutTrailingZeros() {
    int endPosition = size;
    while (endPosition > 0 && bytes[endPosition - 1] == 0) {
      endPosition--;
    }
    return endPosition;
  }

  void read(long position, ByteBuffer target) {
    if (position < size) {
      target.put(bytes, (int) position, Math.min(target.remaining(), size - (int) position));
    }
  }

  void write(int position, ByteBuffer source) {
    int endPosition = position + source.remaining();
    if (endPosition > position) {
      recordChange(position, endPosition, false);
      source.get(bytes, position, source.remaining());
      size = Math.max(size, endPosition);
    }
  }

  void resize(int newSize) {
    if (newSize != size) {
      recordChange(Math.min(size, newSize), Math.max(size, newSize), true);
      setSize(newSize);
    }
  }

  void sync() {
    unsyncedChanges.clear();
  }

  void flipBit(int position, int bitIndex) {
    bytes[position] = (byte) (bytes[position] ^ (1 << bitIndex));
  }

  Inode copy() {
    Inode copy = new Inode();
    copy.bytes = bytes.clone();
    copy.size = size;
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
      for (int sector = change.firstSector; sector < change.endSector; sector++) {
        if (torn ? random.nextDouble() < keepProbability : kept) {
          keptSectors.set(sector);
        } else if (!keptSectors.get(sector)) {
          restoreSector(change, sector);
        }
      }
    }
    size = bytes.length;
    setSize(newSize);
  }

  private void restoreSector(Change change, int sector) {
    int position = sector * SECTOR_BYTES;
    int oldPosition = (sector - change.firstSector) * SECTOR_BYTES;
    if (oldPosition < change.oldBytes.length) {
      System.arraycopy(change.oldBytes, oldPosition, bytes, position, SECTOR_BYTES);
    } else {
      Arrays.fill(bytes, position, position + SECTOR_BYTES, (byte) 0);
    }
  }

  private void setSize(int newSize) {
    if (newSize < size) {
      Arrays.fill(bytes, newSize, size, (byte) 0);
    }
    size = newSize;
  }

  private void recordChange(int position, int endPosition, boolean truncation) {
    int firstSector = position / SECTOR_BYTES;
    int endSector = Math.ceilDiv(endPosition, SECTOR_BYTES);
    if (endSector * SECTOR_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(endSector * SECTOR_BYTES, 2 * bytes.length));
    }
    int oldEndSector = Math.clamp(Math.ceilDiv(size, SECTOR_BYTES), firstSector, endSector);
    byte[] oldBytes =
        Arrays.copyOfRange(bytes, firstSector * SECTOR_BYTES, oldEndSector * SECTOR_BYTES);
    if (unsyncedChanges.size() == MAX_UNSYNCED_CHANGE_COUNT) {
      unsyncedChanges.removeFirst();
    }
    unsyncedChanges.add(new Change(firstSector, endSector, oldBytes, size, truncation));
  }
}
