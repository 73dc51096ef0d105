package io.flotilla.backup.store;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Stores each object as a file. Only their owner can read them, as they have records and password
 * verifiers.
 */
public record DirectoryStore(Path root) implements ObjectStore {
  private static final String UPLOAD_DIRECTORY = "partial-objects";
  private static final int PACK_BYTES = 32 << 20;

  @Override
  public String getLocation() {
    return root.toString();
  }

  @Override
  public int getPackBytes() {
    return PACK_BYTES;
  }

  @Override
  public Closeable beginWrites() throws IOException {
    createDirectory(root.resolve(UPLOAD_DIRECTORY).toAbsolutePath());
    FileChannel channel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new BackupException(
            "another backup is writing to %s; wait until it has ended".formatted(root));
      }
      for (Path abandonedUpload : listFiles(UPLOAD_DIRECTORY)) {
        Files.delete(abandonedUpload);
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public Upload startUpload(String name) throws IOException {
    Path temporaryPath = Files.createTempFile(root.resolve(UPLOAD_DIRECTORY), null, null);
    return new FileUpload(
        FileChannel.open(temporaryPath, StandardOpenOption.WRITE),
        temporaryPath,
        root.resolve(name).toAbsolutePath());
  }

  @Override
  public OptionalLong findSize(String name) throws IOException {
    try {
      return OptionalLong.of(Files.size(root.resolve(name)));
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
  }

  @Override
  public byte[] readRange(String name, long position, int sizeBytes) throws IOException {
    try (var file = new RandomAccessFile(root.resolve(name).toFile(), "r")) {
      byte[] bytes = new byte[sizeBytes];
      file.seek(position);
      file.readFully(bytes);
      return bytes;
    }
  }

  @Override
  public Map<String, Long> listObjects(String directory) throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    for (Path path : listFiles(directory)) {
      sizes.put(directory + "/" + path.getFileName(), Files.size(path));
    }
    return sizes;
  }

  private List<Path> listFiles(String directory) throws IOException {
    try (Stream<Path> paths = Files.list(root.resolve(directory))) {
      return paths.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private record FileUpload(FileChannel channel, Path temporaryPath, Path path) implements Upload {
    @Override
    public void writeBytes(ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    }

    @Override
    public void commitObject() throws IOException {
      Path directory = requireNonNull(path.getParent());
      channel.force(true);
      createDirectory(directory);
      Files.move(temporaryPath, path);
      syncDirectory(directory);
    }

    @Override
    public void close() throws IOException {
      channel.close();
      Files.deleteIfExists(temporaryPath);
    }
  }
}
