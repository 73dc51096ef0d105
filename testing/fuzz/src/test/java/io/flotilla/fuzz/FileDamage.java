package io.flotilla.fuzz;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Interprets a fuzzer's input as damage to files. */
public final class FileDamage {
  /** An edit is: file index (1 byte), kind (1), position (2) and value (1). */
  private static final int EDIT_BYTES = 5;

  private static final int DELETE = 0;
  private static final int TRUNCATE = 1;
  private static final int ZERO_SECTOR = 2;

  private FileDamage() {}

  /** Returns no edit, and one edit of each kind for the first few files. */
  public static Stream<byte[]> listSeeds() {
    return Stream.concat(
        Stream.of(new byte[0]),
        IntStream.range(0, 16)
            .mapToObj(i -> new byte[] {(byte) (i / 4), (byte) (i % 4), 0, 60, 1}));
  }

  public static void applyEdits(SimulatedDisk disk, List<String> paths, byte[] edits)
      throws IOException {
    for (ByteBuffer source = ByteBuffer.wrap(edits); source.remaining() >= EDIT_BYTES; ) {
      String path = paths.get(Byte.toUnsignedInt(source.get()) % paths.size());
      int kind = source.get();
      int position = source.getChar();
      byte value = source.get();
      if (kind == DELETE) {
        disk.delete(path);
        continue;
      }
      try (DiskFile file = disk.open(path)) {
        long filePosition = position % (file.getSize() + 1);
        switch (kind) {
          case TRUNCATE -> file.truncate(filePosition);
          case ZERO_SECTOR -> file.write(filePosition & -512, ByteBuffer.allocate(512));
          default -> file.write(filePosition, ByteBuffer.wrap(new byte[] {value}));
        }
      }
    }
  }
}
