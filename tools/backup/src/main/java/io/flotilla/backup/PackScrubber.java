package io.flotilla.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flotilla.backup.store.BackupReader;
import io.flotilla.backup.store.ChunkScanner;
import io.flotilla.backup.store.Pack;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Verifies the packs of a target in turn, at a low rate. Used by one thread at a time. */
final class PackScrubber {
  private static final long BYTES_PER_SECOND = 128 << 10;

  /** The cost of the requests for a smaller pack. */
  private static final long MIN_PACK_BYTES = 64 << 10;

  /** Limits the reads after a pause. */
  private static final long MAX_CREDIT_NANOS = SECONDS.toNanos(5);

  private final BackupReader reader;

  /** Is random at first, so that restarts do not repeat the same packs. */
  private int index = -1;

  private long dueNanos = System.nanoTime();

  PackScrubber(BackupReader reader) {
    this.reader = reader;
  }

  /** {@code packs} begins with those of the previous call. */
  void verifyDuePacks(List<Pack> packs) throws IOException {
    long nowNanos = System.nanoTime();
    dueNanos = nowNanos + Math.max(dueNanos - nowNanos, -MAX_CREDIT_NANOS);
    for (int count = 0; count < packs.size() && nowNanos - dueNanos >= 0; count++) {
      index =
          (index < 0 ? ThreadLocalRandom.current().nextInt(packs.size()) : index + 1)
              % packs.size();
      Pack pack = packs.get(index);
      try (var scanner = new ChunkScanner(reader, List.of(pack), _ -> true)) {
        while (scanner.takeNext() != null) {
          // The scanner checks each chunk's checksum.
        }
      }
      dueNanos += SECONDS.toNanos(Math.max(pack.sizeBytes(), MIN_PACK_BYTES)) / BYTES_PER_SECOND;
    }
  }
}
