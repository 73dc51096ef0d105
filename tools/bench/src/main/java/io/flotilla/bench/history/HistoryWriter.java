package io.flotilla.bench.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a history as checksummed blocks. Thread-safe. Adding an event does no I/O unless {@code
 * bufferBytes} have accumulated since the last {@link #flush}.
 */
public final class HistoryWriter implements AutoCloseable {
  private final int bufferBytes;
  private final DataOutputStream output;

  /** Held during a write, and acquired before the lock on this object. */
  private final Object outputLock = new Object();

  private ByteBuf pendingBlock = Unpooled.buffer();
  private ByteBuf spareBlock = Unpooled.buffer();
  private @Nullable IOException failure;

  public HistoryWriter(OutputStream stream, HistoryHeader header, int bufferBytes)
      throws IOException {
    this.bufferBytes = bufferBytes;
    output = new DataOutputStream(new BufferedOutputStream(stream));
    output.writeLong(HistoryFormat.MAGIC);
    HistoryFormat.writeHeader(spareBlock, header);
    writeBlock(spareBlock);
  }

  public void addEvent(HistoryEvent event) {
    boolean full;
    synchronized (this) {
      HistoryFormat.writeEvent(pendingBlock, event);
      full = pendingBlock.readableBytes() >= bufferBytes;
    }
    if (full) {
      flush();
    }
  }

  /** After a failure nothing more is written, and {@link #close} throws it. */
  public void flush() {
    synchronized (outputLock) {
      ByteBuf block;
      synchronized (this) {
        block = pendingBlock;
        pendingBlock = spareBlock.clear();
        spareBlock = block;
      }
      try {
        if (failure == null && block.isReadable()) {
          writeBlock(block);
        }
      } catch (IOException exception) {
        failure = exception;
      }
    }
  }

  /** Ends the file with an empty block, which states that every append has an event. */
  @Override
  public void close() throws IOException {
    synchronized (outputLock) {
      flush();
      try (output) {
        if (failure != null) {
          throw failure;
        }
        writeBlock(spareBlock.clear());
      }
    }
  }

  private void writeBlock(ByteBuf block) throws IOException {
    output.writeInt(block.readableBytes());
    output.writeInt(~HistoryFormat.computeChecksum(block.nioBuffer()));
    block.readBytes((OutputStream) output, block.readableBytes());
    output.flush();
  }
}
