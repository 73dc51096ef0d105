package io.flotilla.bench;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A file to which another process appends one phase name per line. */
final class PhaseFile {
  private final Path file;
  private int consumedLineCount;

  PhaseFile(Path file) {
    this.file = file;
  }

  /** Returns the complete, non-blank lines since the last call. The file need not exist yet. */
  List<String> readNewLines() throws IOException {
    if (!Files.exists(file)) {
      return List.of();
    }
    String text =
        new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "");
    List<String> lines = text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
    List<String> newLines =
        lines.stream()
            .skip(consumedLineCount)
            .map(String::strip)
            .filter(line -> !line.isEmpty())
            .toList();
    consumedLineCount = lines.size();
    return newLines;
  }
}
