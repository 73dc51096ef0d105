package io.flotilla.cli.data;

import io.flotilla.cli.console.CommandException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits a stream into lines of bytes, without decoding them. Neither the line ending, LF or CRLF,
 * nor a leading UTF-8 byte order mark is part of a line.
 */
final class LineReader {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final InputStream input;
  private final int maxLineBytes;
  private final byte[] buffer = new byte[64 << 10];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int position;
  private int limit;
  private long lineNumber;

  LineReader(InputStream input, int maxLineBytes) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
  }

  /**
   * Returns the next line, and those after it that are already buffered, so it waits for one line
   * at most. Only the first can be too long. The list is empty at the end of the stream.
   */
  List<byte[]> readBlock() throws IOException {
    List<byte[]> block = new ArrayList<>();
    Stream.ofNullable(readLine()).forEach(block::add);
    for (int end = findLineEnd();
        end < limit && end - position <= maxLineBytes;
        end = findLineEnd()) {
      lineNumber++;
      block.add(trimLine(Arrays.copyOfRange(buffer, position, end)));
      position = end + 1;
    }
    return block;
  }

  /** Returns null at the end of the stream. */
  private byte @Nullable [] readLine() throws IOException {
    lineNumber++;
    line.reset();
    while (fillBuffer()) {
      int start = position;
      position = findLineEnd();
      line.write(buffer, start, position - start);
      checkLength(line.size() - BYTE_ORDER_MARK.length - 1);
      if (position < limit) {
        position++;
        return trimLine(line.toByteArray());
      }
    }
    return line.size() == 0 ? null : trimLine(line.toByteArray());
  }

  /** Returns the position of the next line feed, or else the limit. */
  private int findLineEnd() {
    int end = position;
    while (end < limit && buffer[end] != '\n') {
      end++;
    }
    return end;
  }

  private boolean fillBuffer() throws IOException {
    if (position == limit) {
      position = 0;
      limit = input.read(buffer);
    }
    return position < limit;
  }

  private byte[] trimLine(byte[] bytes) {
    if (lineNumber == 1 && hasUtf16Mark(bytes)) {
      throw new CommandException(
          "the input begins with the byte order mark of UTF-16, whose lines would be garbled; convert it to UTF-8, as 'iconv -f UTF-16 -t UTF-8' does. Nothing was appended.");
    }
    int markLength = BYTE_ORDER_MARK.length;
    boolean startsWithMark =
        lineNumber == 1
            && bytes.length >= markLength
            && Arrays.equals(bytes, 0, markLength, BYTE_ORDER_MARK, 0, markLength);
    int start = startsWithMark ? markLength : 0;
    int end =
        bytes.length > start && bytes[bytes.length - 1] == '\r' ? bytes.length - 1 : bytes.length;
    checkLength(end - start);
    return end - start == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, end);
  }

  private static boolean hasUtf16Mark(byte[] bytes) {
    char mark = bytes.length < Character.BYTES ? 0 : ByteBuffer.wrap(bytes).getChar();
    return mark == 0xFEFF || mark == 0xFFFE;
  }

  private void checkLength(int byteCount) {
    if (byteCount > maxLineBytes) {
      throw new CommandException(
          "line %d is longer than the limit of %d bytes. It and the later lines were not appended."
              .formatted(lineNumber, maxLineBytes));
    }
  }
}
