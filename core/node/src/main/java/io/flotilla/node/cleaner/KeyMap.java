package io.flotilla.node.cleaner;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The offset of the latest record of each key, in 24 bytes per slot. A key is identified by 128
 * bits of its SHA-256 digest. Used by one thread at a time.
 */
final class KeyMap {
  private static final int LONGS_PER_SLOT = 3;
  private static final int MIN_SLOT_COUNT = 16;

  private final long maxSlotCount;

  /** Per slot: the two halves of the digest, and the offset plus 1, which is 0 in a free slot. */
  private long[] slots = new long[MIN_SLOT_COUNT * LONGS_PER_SLOT];

  private int keyCount;

  KeyMap(long maxBytes) {
    maxSlotCount = maxBytes / (LONGS_PER_SLOT * Long.BYTES);
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns false if the key is new and the map is full. */
  boolean tryPutOffset(byte[] keyDigest, long offset) {
    ByteBuffer hash = ByteBuffer.wrap(keyDigest);
    int index = findSlot(slots, hash.getLong(0), hash.getLong(Long.BYTES));
    if (slots[index + 2] == 0) {
      int slotCount = slots.length / LONGS_PER_SLOT;
      if (keyCount >= slotCount / 4 * 3) {
        if (2L * slotCount > maxSlotCount) {
          return false;
        }
        doubleSlots();
        index = findSlot(slots, hash.getLong(0), hash.getLong(Long.BYTES));
      }
      keyCount++;
      slots[index] = hash.getLong(0);
      slots[index + 1] = hash.getLong(Long.BYTES);
    }
    slots[index + 2] = offset + 1;
    return true;
  }

  /** Returns -1 for an unknown key. */
  long findOffset(byte[] keyDigest) {
    ByteBuffer hash = ByteBuffer.wrap(keyDigest);
    return slots[findSlot(slots, hash.getLong(0), hash.getLong(Long.BYTES)) + 2] - 1;
  }

  private void doubleSlots() {
    long[] doubled = new long[2 * slots.length];
    for (int index = 0; index < slots.length; index += LONGS_PER_SLOT) {
      if (slots[index + 2] != 0) {
        System.arraycopy(
            slots,
            index,
            doubled,
            findSlot(doubled, slots[index], slots[index + 1]),
            LONGS_PER_SLOT);
      }
    }
    slots = doubled;
  }

  /** Returns the index of the digest's slot, or of the free one that it would take. */
  private static int findSlot(long[] table, long high, long low) {
    int mask = table.length / LONGS_PER_SLOT - 1;
    for (int slot = (int) high & mask; ; slot = (slot + 1) & mask) {
      int index = slot * LONGS_PER_SLOT;
      if (table[index + 2] == 0 || (table[index] == high && table[index + 1] == low)) {
        return index;
      }
    }
  }
}
