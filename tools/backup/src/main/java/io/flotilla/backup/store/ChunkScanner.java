package io.flotilla.backup.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads selected chunks in the order of their packs, with one request for adjacent ones. */
public final class ChunkScanner implements AutoCloseable {
  private static final int MAX_RANGE_BYTES = 4 << 20;

  /** Reading this many unselected bytes costs less than another request. */
  private static final int MAX_GAP_BYTES = 256 << 10;

  /** {@code batches} have passed their checksum. */
  public record ChunkData(Chunk chunk, byte[] batches) {}

  private record Range(Pack pack, List<Chunk> chunks) {}

  private final BackupReader reader;
  private final Predicate<Chunk> filter;
  private final ParallelReads<Pack, List<Range>> indexReads;
  private final ParallelReads<Range, List<ChunkData>> rangeReads;
  private final Queue<Range> ranges = new ArrayDeque<>();
  private final Queue<ChunkData> results = new ArrayDeque<>();

  /** Several threads call {@code filter}, once for each chunk. */
  public ChunkScanner(BackupReader reader, List<Pack> packs, Predicate<Chunk> filter) {
    this.reader = reader;
    this.filter = filter;
    indexReads = ParallelReads.readAll(packs, this::listRanges);
    rangeReads = new ParallelReads<>(() -> takeElement(ranges, indexReads), this::readRange);
  }

  /** Returns null after the last chunk. */
  public @Nullable ChunkData takeNext() throws IOException {
    return takeElement(results, rangeReads);
  }

  private static <T> @Nullable T takeElement(Queue<T> queue, ParallelReads<?, List<T>> reads)
      throws IOException {
    while (queue.isEmpty()) {
      List<T> elements = reads.takeNext();
      if (elements == null) {
        return null;
      }
      queue.addAll(elements);
    }
    return queue.remove();
  }

  private List<Range> listRanges(Pack pack) throws IOException {
    List<Range> packRanges = new ArrayList<>();
    List<Chunk> chunks = List.of();
    for (Chunk chunk : reader.readIndex(pack)) {
      if (!filter.test(chunk)) {
        continue;
      }
      if (chunks.isEmpty()
          || chunk.position() - getEndPosition(chunks.getLast()) > MAX_GAP_BYTES
          || getEndPosition(chunk) - chunks.getFirst().position() > MAX_RANGE_BYTES) {
        chunks = new ArrayList<>();
        packRanges.add(new Range(pack, chunks));
      }
      chunks.add(chunk);
    }
    return packRanges;
  }

  private List<ChunkData> readRange(Range range) throws IOException {
    String name = range.pack.getName();
    int position = range.chunks.getFirst().position();
    byte[] bytes =
        reader.store().readRange(name, position, getEndPosition(range.chunks.getLast()) - position);
    List<ChunkData> chunks = new ArrayList<>();
    for (Chunk chunk : range.chunks) {
      byte[] batches =
          Arrays.copyOfRange(bytes, chunk.position() - position, getEndPosition(chunk) - position);
      ObjectFormat.checkCrc(reader.store(), name, chunk.position(), batches, chunk.crc());
      chunks.add(new ChunkData(chunk, batches));
    }
    return chunks;
  }

  private static int getEndPosition(Chunk chunk) {
    return chunk.position() + chunk.sizeBytes();
  }

  @Override
  public void close() {
    indexReads.close();
    rangeReads.close();
  }
}
