package io.flotilla.server.disk;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.GradualRemoval;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileDiskTest {
  @TempDir Path temporaryDirectory;
  private Path root;
  private FileDisk disk;

  @BeforeEach
  void lockDisk() throws IOException {
    root = temporaryDirectory.resolve("parent/data");
    disk = FileDisk.lockDirectory(root, "--data-directory");
  }

  @AfterEach
  void closeDisk() throws IOException {
    disk.close();
  }

  @Test
  void transfersLargeBuffersAndStopsAtEndOfFile() throws IOException {
    byte[] contents = createContents(3_000_000);
    try (DiskFile file = disk.open("file")) {
      file.write(10, ByteBuffer.wrap(contents));
      file.sync();
      ByteBuffer target = ByteBuffer.allocate(contents.length + 100);
      file.read(10, target);

      assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(contents));
      file.truncate(5);
      assertThat(file.getSize()).isEqualTo(5);
    }
  }

  /** Only a descriptor that precedes a writeback error is certain to report it. */
  @Test
  void holdsOneDescriptorForSyncfsUntilClose() throws IOException {
    assertThat(countRootDescriptors()).isOne();
    disk.close();
    assertThat(countRootDescriptors()).isZero();
  }

  private int countRootDescriptors() throws IOException {
    int count = 0;
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      if (descriptor.getCanonicalFile().toPath().equals(root.toRealPath())) {
        count++;
      }
    }
    return count;
  }

  @Test
  void gradualRemovalKeepsContentsOfOtherHardLink() throws IOException {
    byte[] contents = createContents(5_000_000);
    Path backup =
        Files.createLink(
            temporaryDirectory.resolve("backup"), Files.write(root.resolve("file"), contents));

    GradualRemoval.deleteFile(disk, "file");

    assertThat(disk.exists("file")).isFalse();
    assertThat(backup).hasSize(contents.length).hasBinaryContent(contents);
  }

  @Test
  void syncingManyFilesReportsAnAbsentDirectory() throws IOException {
    List<String> names = Collections.nCopies(100, "file");
    disk.createDirectory("present");
    disk.syncFiles("present", names);

    assertThatThrownBy(() -> disk.syncFiles("absent", names))
        .isInstanceOf(NoSuchFileException.class);
  }

  /** A directory stands for a file whose error a syncfs does not report. */
  @ParameterizedTest
  @CsvSource({
    "4.18.0-553.el8_10.x86_64, true",
    "5.4.0-216-generic, true",
    "5.16.20, true",
    "unknown, true",
    "5.17.0, false",
    "6.1.0-37-amd64, false"
  })
  void syncsEachFileOnKernelWhoseSyncfsIgnoresErrors(String kernelRelease, boolean expectedFailure)
      throws IOException {
    disk.createDirectory("segments");
    disk.createDirectory("segments/failing");
    String actualRelease = System.setProperty("os.version", kernelRelease);

    Throwable failure =
        catchThrowable(() -> disk.syncFiles("segments", Collections.nCopies(100, "failing")));

    System.setProperty("os.version", actualRelease);
    assertThat(failure instanceof IOException).isEqualTo(expectedFailure);
  }

  @Test
  void createsFilesAndDirectoriesForOwnerOnly() throws IOException {
    disk.createDirectory("sub");
    disk.open("buffered").close();
    disk.openDirect("direct").close();
    disk.openMapped("mapped", 8192).close();

    assertThat(List.of("", "sub")).extracting(this::getMode).containsOnly("rwx------");
    assertThat(List.of("lock", "buffered", "direct", "mapped"))
        .extracting(this::getMode)
        .containsOnly("rw-------");
  }

  @Test
  void restrictsExistingFilesThatAllUsersCanRead() throws IOException {
    Files.setPosixFilePermissions(
        Files.createDirectory(root.resolve("sub")), PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.setPosixFilePermissions(
        Files.createFile(root.resolve("file")), PosixFilePermissions.fromString("rw-r--r--"));

    disk.createDirectory("sub");
    disk.open("file").close();

    assertThat(getMode("file")).isEqualTo("rw-------");
    assertThat(getMode("sub")).isEqualTo("rwx------");
  }

  @Test
  void writesAndTruncatesDirectFileUntilClosed() throws IOException {
    byte[] contents = createContents(2 * BLOCK_BYTES);
    ByteBuffer source = ByteBuffer.allocateDirect(3 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    DiskFile file = disk.openDirect("file");

    file.write(BLOCK_BYTES, source.put(contents).flip());
    file.sync();

    assertThat(Files.readAllBytes(root.resolve("file")))
        .hasSize(3 * BLOCK_BYTES)
        .endsWith(contents);
    file.truncate(5);
    assertThat(file.getSize()).isEqualTo(5);
    file.close();
    assertThatIOException().isThrownBy(file::sync);
  }

  @Test
  void readRangeStopsAtEndOfFileAndCreatesNothing() throws IOException {
    byte[] contents = createContents(1_000_000);
    Files.write(root.resolve("file"), contents);
    ByteBuffer target = ByteBuffer.allocate(contents.length);

    disk.readRange("absent", 0, target);
    disk.readRange("file", 7, target);

    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(contents, 7, contents.length - 7));
    assertThat(disk.exists("absent")).isFalse();
  }

  @Test
  void readUncachedRangeNeedsNoAlignmentAndStopsAtEndOfFile() throws IOException {
    byte[] contents = createContents(2_000_000);
    Files.write(root.resolve("file"), contents);
    ByteBuffer middle = ByteBuffer.allocate(10_000);
    ByteBuffer suffix = ByteBuffer.allocate(contents.length);

    disk.readUncachedRange("absent", 0, suffix);
    disk.readUncachedRange("file", 4000, middle);
    disk.readUncachedRange("file", 7, suffix);

    assertThat(middle.flip()).isEqualTo(ByteBuffer.wrap(contents, 4000, 10_000));
    assertThat(suffix.flip()).isEqualTo(ByteBuffer.wrap(contents, 7, contents.length - 7));
    assertThat(disk.exists("absent")).isFalse();
  }

  @Test
  void readRangeReportsUnreadableFile() throws IOException {
    disk.createDirectory("directory");

    assertThatIOException()
        .isThrownBy(() -> disk.readRange("directory", 0, ByteBuffer.allocate(1)))
        .withMessageContaining("Cannot read")
        .withMessageContaining("errno=21");
  }

  @Test
  void readsUnalignedEndOfFileDirectly() throws IOException {
    byte[] contents = createContents(BLOCK_BYTES + 100);
    Files.write(root.resolve("file"), contents);
    ByteBuffer target = ByteBuffer.allocateDirect(5 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    try (DiskFile file = disk.openDirect("file")) {
      file.read(0, target);
    }
    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(contents));
  }

  @Test
  void keepsMappedWritesAcrossReopen() throws IOException {
    try (DiskFile file = disk.openMapped("file", 8192)) {
      file.write(8189, ByteBuffer.wrap(new byte[] {1, 2, 3}));
      file.sync();
    }
    ByteBuffer target = ByteBuffer.allocate(10);
    try (DiskFile file = disk.openMapped("file", 8192)) {
      file.read(8188, target);
    }
    assertThat(target.flip()).isEqualTo(ByteBuffer.wrap(new byte[] {0, 1, 2, 3}));
  }

  @Test
  void createsRenamesAndDeletesNames() throws IOException {
    disk.createDirectory("sub");
    disk.createDirectory("sub");
    for (String name : new String[] {"c", "a", "b"}) {
      disk.open("sub/" + name).close();
    }
    disk.rename("sub/a", "sub/c");
    disk.delete("sub/absent");
    disk.syncDirectory("sub");

    assertThat(disk.list("")).containsExactly("sub");
    assertThat(disk.list("sub")).containsExactly("b", "c");
    assertThat(disk.exists("sub/a")).isFalse();
    assertThat(disk.getFreeBytes()).isBetween(1L, disk.getTotalBytes());
  }

  @Test
  void refusesLockedDirectoryUntilClosed() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> FileDisk.lockDirectory(root, "--data-directory"))
        .withMessageContaining("--data-directory %s is in use", root);
    DiskFile file = disk.open("file");

    disk.close();

    assertThatIOException().isThrownBy(file::sync);
    disk = FileDisk.lockDirectory(root, "--data-directory");
  }

  @Test
  void refusesRegularFileAsDirectory() throws IOException {
    Path path = Files.createFile(temporaryDirectory.resolve("file"));

    assertThatIOException()
        .isThrownBy(() -> FileDisk.lockDirectory(path, "--state-directory"))
        .withMessageContaining("--state-directory %s is not a writable directory", path);
  }

  private String getMode(String path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(path)));
  }

  private static byte[] createContents(int byteCount) {
    byte[] contents = new byte[byteCount];
    new Random(1).nextBytes(contents);
    return contents;
  }
}
