package io.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineReaderTest {
  @Test
  void removesLineEndingsAndLeadingByteOrderMarkOnly() throws IOException {
    assertThat(readLines("\357\273\277a\r\n\r\nb\rc\n\357\273\277\0\377", 10))
        .containsExactly("a", "", "b\rc", "\357\273\277\0\377");
  }

  @Test
  void readsNoLineAfterFinalLineEnding() throws IOException {
    assertThat(readLines("", 10)).isEmpty();
    assertThat(readLines("a\n", 10)).containsExactly("a");
  }

  @Test
  void acceptsLineOfMaximumLengthAcrossBuffers() throws IOException {
    String line = "x".repeat(200_000);

    assertThat(readLines(line + "\r\nb", line.length())).containsExactly(line, "b");
    assertThatThrownBy(() -> readLines("a\n" + line + "\n", line.length() - 1))
        .hasMessageContainingAll("line 2", "199999");
  }

  @Test
  void rejectsEndlessLineWithoutBufferingIt() {
    InputStream endlessInput =
        new ByteArrayInputStream(new byte[0]) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            return length;
          }
        };

    assertThatThrownBy(new LineReader(endlessInput, 1 << 20)::readBlock)
        .hasMessageContaining("line 1");
  }

  private static List<String> readLines(String input, int maxLineBytes) throws IOException {
    var reader = new LineReader(new ByteArrayInputStream(input.getBytes(ISO_8859_1)), maxLineBytes);
    List<String> lines = new ArrayList<>();
    for (List<byte[]> block = reader.readBlock(); !block.isEmpty(); block = reader.readBlock()) {
      block.forEach(line -> lines.add(new String(line, ISO_8859_1)));
    }
    return lines;
  }
}
