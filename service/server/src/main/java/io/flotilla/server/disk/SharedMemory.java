package io.flotilla.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;

/** Mapped files in {@code /dev/shm}, which last until the machine reboots. */
public final class SharedMemory {
  private static final Path DIRECTORY = Path.of("/dev/shm");

  private SharedMemory() {}

  /** All users can write to the directory, so the file's name is a hash of {@code key}. */
  public static DiskFile openFile(String key, int sizeBytes) throws IOException {
    String userKey = System.getProperty("user.name") + "/" + key;
    Path path = DIRECTORY.resolve("flotilla-" + UUID.nameUUIDFromBytes(userKey.getBytes(UTF_8)));
    try (FileChannel channel =
        FileChannel.open(path, Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS), FileModes.FILE)) {
      return MappedFile.mapChannel(channel, sizeBytes, _ -> {});
    } catch (IOException e) {
      throw new IOException(
          "A node needs a writable %s with 4 KiB of free space per replica: path=%s cause=%s"
              .formatted(DIRECTORY, path, e),
          e);
    }
  }
}
