package io.flotilla.backup.store;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.codec.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Every object ends with an encoded value, its size (4 bytes) and its CRC-32C (4). Its name ends
 * with a number.
 */
final class ObjectFormat {
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;
  private static final int MIN_FORMAT_VERSION = 4;

  /** Bounds the memory that a damaged size can take. */
  private static final int MAX_VALUE_BYTES = 1 << 30;

  /** The first read of a footer. Most need no second one. */
  private static final int FOOTER_READ_BYTES = 64 << 10;

  /** The value at the end of an object. */
  record Footer<T>(T value, int crc) {}

  private ObjectFormat() {}

  static String formatName(String directory, long number) {
    return String.format(Locale.ROOT, "%s/%012d", directory, number);
  }

  /** Returns the sizes by number. Other names are no part of a backup. */
  static NavigableMap<Long, Long> listSizes(ObjectStore store, String directory)
      throws IOException {
    Pattern pattern = Pattern.compile(directory + "/([0-9]{12})");
    NavigableMap<Long, Long> sizes = new TreeMap<>();
    store
        .listObjects(directory)
        .forEach(
            (name, sizeBytes) -> {
              Matcher matcher = pattern.matcher(name);
              if (matcher.matches()) {
                sizes.put(Long.valueOf(matcher.group(1)), sizeBytes);
              }
            });
    return sizes;
  }

  static int computeCrc(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  static <T> ByteBuffer encodeFooter(Codec<T> codec, T value) throws BackupException {
    byte[] bytes = codec.encode(value, 0, MIN_FORMAT_VERSION);
    if (bytes.length > MAX_VALUE_BYTES) {
      throw new BackupException(
          "the backup's metadata has sizeBytes=%d, above the limit of %d"
              .formatted(bytes.length, MAX_VALUE_BYTES));
    }
    return ByteBuffer.allocate(bytes.length + TRAILER_BYTES)
        .put(bytes)
        .putInt(bytes.length)
        .putInt(computeCrc(ByteBuffer.wrap(bytes)))
        .flip();
  }

  static int getCrc(ByteBuffer footer) {
    return footer.getInt(footer.limit() - Integer.BYTES);
  }

  static <T> Footer<T> readFooter(ObjectStore store, String name, long sizeBytes, Codec<T> codec)
      throws IOException {
    long valueEnd = sizeBytes - TRAILER_BYTES;
    if (valueEnd <= 0) {
      throw BackupException.createForDamage(store, name + " is truncated");
    }
    int suffixBytes = (int) Math.min(sizeBytes, FOOTER_READ_BYTES);
    byte[] suffix = store.readRange(name, sizeBytes - suffixBytes, suffixBytes);
    int trailerPosition = suffixBytes - TRAILER_BYTES;
    ByteBuffer trailer = ByteBuffer.wrap(suffix).position(trailerPosition);
    int valueBytes = trailer.getInt();
    int crc = trailer.getInt();
    if (valueBytes <= 0 || valueBytes > Math.min(valueEnd, MAX_VALUE_BYTES)) {
      throw BackupException.createForDamage(store, name + " has no valid footer");
    }
    byte[] value =
        valueBytes <= trailerPosition
            ? Arrays.copyOfRange(suffix, trailerPosition - valueBytes, trailerPosition)
            : store.readRange(name, valueEnd - valueBytes, valueBytes);
    checkCrc(store, name, valueEnd - valueBytes, value, crc);
    try {
      return new Footer<>(codec.decode(value), crc);
    } catch (MalformedDataException e) {
      throw new IOException(
          "this release cannot read %s in %s: %s"
              .formatted(name, store.getLocation(), e.getMessage()),
          e);
    }
  }

  static void checkCrc(ObjectStore store, String name, long position, byte[] bytes, int crc)
      throws BackupException {
    if (computeCrc(ByteBuffer.wrap(bytes)) != crc) {
      throw BackupException.createForDamage(
          store,
          "%s fails the checksum of the %d bytes at position %d"
              .formatted(name, bytes.length, position));
    }
  }
}
