package io.flotilla.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.IoExecutor.IoTask;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedDiskTest {
  private static final int SECTOR_BYTES = 512;

  private SimulatedDisk disk = new SimulatedDisk(1);

  @Test
  void unsyncedOverwriteIsKeptDroppedOrTornBySector() throws IOException {
    assertThat(
            collectOutcomes(
                () -> writeSectors(createDurableFile("file", "aaa"), 0, "bb"),
                () -> readSectors("file")))
        .containsOnly("aaa", "baa", "aba", "bba");
  }

  @Test
  void unsyncedExtensionCanReadAsZeros() throws IOException {
    assertThat(
            collectOutcomes(
                () -> writeSectors(createDurableFile("file", "a"), 1, "bb"),
                () -> readSectors("file")))
        .containsOnly("a", "a00", "ab0", "a0b", "abb");
  }

  @Test
  void unsyncedTruncationIsAtomic() throws IOException {
    Set<String> outcomes =
        collectOutcomes(
            () -> {
              createDurableFile("file", "abc").truncate(SECTOR_BYTES);
              return disk;
            },
            () -> readSectors("file"));
    assertThat(outcomes).containsOnly("a", "abc");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementByRenameNeedsDirectorySync(boolean synced) throws IOException {
    Set<String> outcomes =
        collectOutcomes(
            () -> {
              createDurableFile("file", "a");
              writeSectors(disk.open("temporary"), 0, "b").sync();
              disk.rename("temporary", "file");
              if (synced) {
                disk.syncDirectory("");
              }
              return disk;
            },
            () -> readSectors("file") + disk.listAllFiles());
    assertThat(outcomes)
        .isEqualTo(synced ? Set.of("b[file]") : Set.of("b[file]", "a[file]", "a[file, temporary]"));
  }

  @Test
  void directorySyncCoversOnlyItsDirectory() throws IOException {
    Set<String> outcomes =
        collectOutcomes(
            () -> {
              createDurableFile("file", "a");
              disk.delete("file");
              disk.createDirectory("directory");
              disk.open("directory/child").close();
              disk.syncDirectory("directory");
              assertThat(disk.list("")).containsExactly("directory");
              return disk;
            },
            () -> disk.listAllFiles().toString());
    assertThat(outcomes).containsOnly("[directory/child]", "[directory/child, file]");
  }

  @Test
  void directAccessMustBeAligned() throws IOException {
    DiskFile file = disk.openDirect("file");
    ByteBuffer aligned =
        ByteBuffer.allocateDirect(3 * DiskFile.BLOCK_BYTES).alignedSlice(DiskFile.BLOCK_BYTES);
    file.write(0, aligned.slice(0, DiskFile.BLOCK_BYTES));
    assertThatThrownBy(() -> file.write(1, aligned)).hasMessageContaining("unaligned");
    assertThatThrownBy(() -> file.read(0, aligned.slice(0, 100))).hasMessageContaining("unaligned");
    assertThatThrownBy(() -> file.write(0, aligned.slice(1, DiskFile.BLOCK_BYTES)))
        .hasMessageContaining("unaligned");
    assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(DiskFile.BLOCK_BYTES)))
        .hasMessageContaining("unaligned");
  }

  @Test
  void faultsStrikeWithoutEffect() throws IOException {
    DiskFile file = createDurableFile("file", "a");
    disk.setCapacityBytes(SECTOR_BYTES);
    assertThatThrownBy(() -> writeSectors(file, 0, "bb")).hasMessageContaining("No space left");
    disk.armIoError(2);
    file.sync();
    assertThatThrownBy(() -> writeSectors(file, 0, "c")).isInstanceOf(DiskFaultException.class);
    disk.armPowerLoss(1);
    assertThatThrownBy(() -> writeSectors(file, 0, "d")).isInstanceOf(PowerLossError.class);
    assertThat(readSectors("file")).isEqualTo("a");
  }

  @Test
  void copyIsIndependentAndCanBeRestored() throws IOException {
    createDurableFile("file", "b");
    SimulatedDisk copy = disk.copy();
    disk.flipBit("file", 0, 0);
    assertThat(readSectors("file")).isEqualTo("c");
    disk.erase();
    assertThat(disk.exists("file")).isFalse();
    disk.restoreFrom(copy);
    assertThat(readSectors("file")).isEqualTo("b");
  }

  /** Returns the distinct states after {@code changes} and a power loss, over many seeds. */
  private Set<String> collectOutcomes(IoTask<?> changes, IoTask<String> describeState)
      throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 1000; seed++) {
      disk = new SimulatedDisk(seed);
      changes.run();
      disk.losePower();
      outcomes.add(describeState.run());
    }
    return outcomes;
  }

  private DiskFile createDurableFile(String path, String sectors) throws IOException {
    DiskFile file = writeSectors(disk.open(path), 0, sectors);
    file.sync();
    disk.syncDirectory("");
    return file;
  }

  /** Fills one sector with each character of {@code sectors}, in one write. */
  private static DiskFile writeSectors(DiskFile file, long firstSector, String sectors)
      throws IOException {
    byte[] bytes = new byte[sectors.length() * SECTOR_BYTES];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) sectors.charAt(i / SECTOR_BYTES);
    }
    file.write(firstSector * SECTOR_BYTES, ByteBuffer.wrap(bytes));
    return file;
  }

  /** Returns the first byte of each sector, with "0" for zero. */
  private String readSectors(String path) throws IOException {
    ByteBuffer contents = ByteBuffer.allocate(8 * SECTOR_BYTES);
    disk.open(path).read(0, contents);
    StringBuilder sectors = new StringBuilder();
    for (int i = 0; i < contents.position(); i += SECTOR_BYTES) {
      sectors.append(contents.get(i) == 0 ? '0' : (char) contents.get(i));
    }
    return sectors.toString();
  }
}
