package io.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams items to standard output, one per line or as the elements of a JSON array. Unlike {@code
 * System.out}, it reports a closed pipe and a full disk.
 */
final class ItemWriter implements AutoCloseable {
  private final OutputStream output =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 64 << 10);
  private final boolean json;
  private boolean empty = true;

  /** With {@code jsonField}, the output is one object whose only field is the array of items. */
  ItemWriter(@Nullable String jsonField) throws IOException {
    json = jsonField != null;
    if (json) {
      output.write("{\"%s\":[".formatted(jsonField).getBytes(UTF_8));
    }
  }

  synchronized void writeItem(byte[]... parts) throws IOException {
    if (json && !empty) {
      output.write(',');
    }
    empty = false;
    for (byte[] part : parts) {
      output.write(part);
    }
    if (!json) {
      output.write('\n');
    }
  }

  synchronized void flushItems() throws IOException {
    output.flush();
  }

  @Override
  public synchronized void close() throws IOException {
    if (json) {
      output.write("]}\n".getBytes(UTF_8));
    }
    output.flush();
  }
}
