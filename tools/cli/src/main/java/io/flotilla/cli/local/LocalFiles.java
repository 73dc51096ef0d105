package io.flotilla.cli.local;

import io.flotilla.cli.console.CommandException;
import io.flotilla.server.admin.AdminJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/** File operations of local clusters. */
public final class LocalFiles {
  private LocalFiles() {}

  /** Does nothing if {@code directory} does not exist. Does not follow symbolic links. */
  public static void deleteRecursively(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  static <T> Optional<T> readJson(Path file, Class<T> type) throws IOException {
    try {
      return Optional.of(AdminJson.MAPPER.readValue(Files.readAllBytes(file), type));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (JacksonException e) {
      throw new CommandException("%s is corrupt: %s".formatted(file, e.getOriginalMessage()), e);
    }
  }

  /** A concurrent reader sees the old or the new content. */
  static void writeJson(Path file, Object value) throws IOException {
    Path temporaryFile = Path.of(file + ".tmp");
    Files.write(
        temporaryFile,
        AdminJson.MAPPER.writeValueAsBytes(value),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.DSYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
