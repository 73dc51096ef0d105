package io.flotilla.bench.history;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams a history file. A truncated last block, as a killed process leaves it, is ignored. */
public final class HistoryReader implements AutoCloseable {
  private final Path file;
  private final DataInputStream input;

  private HistoryReader(Path file) throws IOException {
    if (!Files.exists(file)) {
      throw new IOException("History %s does not exist".formatted(file));
    }
    this.file = file;
    input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
  }

  public static HistoryHeader readHeader(Path file) throws IOException {
    try (var reader = new HistoryReader(file)) {
      return reader.readHeader();
    }
  }

  private HistoryHeader readHeader() throws IOException {
    byte[] magic = input.readNBytes(Long.BYTES);
    ByteBuffer block =
        magic.length == Long.BYTES && ByteBuffer.wrap(magic).getLong() == HistoryFormat.MAGIC
            ? readBlock()
            : null;
    if (block == null || !block.hasRemaining()) {
      throw new IOException(
          "%s is not a history of this version of 'bench --history'".formatted(file));
    }
    return HistoryFormat.readHeader(block);
  }

  /** Passes all events to {@code consumer}, and returns whether the writer closed the file. */
  public static boolean readEvents(Path file, Consumer<HistoryEvent> consumer) throws IOException {
    try (var reader = new HistoryReader(file)) {
      var _ = reader.readHeader();
      for (ByteBuffer block; (block = reader.readBlock()) != null; ) {
        if (!block.hasRemaining()) {
          return true;
        }
        while (block.hasRemaining()) {
          consumer.accept(HistoryFormat.readEvent(block));
        }
      }
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private @Nullable ByteBuffer readBlock() throws IOException {
    try {
      int blockBytes = input.readInt();
      int checksum = ~input.readInt();
      if (blockBytes >= 0 && blockBytes <= HistoryFormat.MAX_BLOCK_BYTES) {
        byte[] block = new byte[blockBytes];
        input.readFully(block);
        if (HistoryFormat.computeChecksum(ByteBuffer.wrap(block)) == checksum) {
          return ByteBuffer.wrap(block);
        }
      }
      throw new IOException(
          "History %s has a corrupt block: blockBytes=%d".formatted(file, blockBytes));
    } catch (EOFException truncation) {
      return null;
    }
  }
}
