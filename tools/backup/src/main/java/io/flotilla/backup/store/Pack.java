package io.flotilla.backup.store;

import io.flotilla.common.codec.Codec;
import java.util.List;

/**
 * An object with the chunks of many partitions. {@code crc} is that of its index, which has those
 * of the chunks.
 */
public record Pack(long number, long sizeBytes, int crc) {
  static final String DIRECTORY = "packs";

  /** The chunks in the order of their positions. */
  record Index(long clusterId, List<Chunk> chunks) {
    static final Codec<Index> CODEC = Codec.create(Index.class);
  }

  String getName() {
    return ObjectFormat.formatName(DIRECTORY, number);
  }
}
