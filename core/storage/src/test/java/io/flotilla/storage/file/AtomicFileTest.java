package io.flotilla.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.simulated.PowerLossError;
import io.flotilla.simulated.SimulatedDisk;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AtomicFileTest {
  private static final String PATH = "manifest";
  private static final long CLUSTER_ID = 42;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final AtomicFile file = createFile(disk, "TEST", 1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 256 << 10, (1 << 20) + 1})
  void readsWrittenContents(int contentBytes) throws IOException {
    file.write(CLUSTER_ID, createContents(contentBytes));

    var present = (AtomicFile.Present) file.read();
    assertThat(present.clusterId()).isEqualTo(CLUSTER_ID);
    assertThat(present.contents()).isEqualTo(createContents(contentBytes));
  }

  @Test
  void reportsAbsentBeforeWriteAndAfterDelete() throws IOException {
    assertThat(file.read()).isInstanceOf(AtomicFile.Absent.class);
    file.write(CLUSTER_ID, createContents(10));
    file.delete();
    disk.losePower();
    assertThat(file.read()).isInstanceOf(AtomicFile.Absent.class);
  }

  @Test
  void reportsEveryBitFlipAndTruncationAsCorrupt() throws IOException {
    file.write(CLUSTER_ID, createContents(20));
    long fileBytes = disk.getFileSize(PATH);
    for (int bitIndex = 0; bitIndex < 8 * fileBytes; bitIndex++) {
      disk.flipBit(PATH, bitIndex / 8, bitIndex % 8);
      assertThat(file.read()).isInstanceOf(AtomicFile.Corrupt.class);
      disk.flipBit(PATH, bitIndex / 8, bitIndex % 8);
    }
    try (DiskFile diskFile = disk.open(PATH)) {
      for (long sizeBytes = fileBytes - 1; sizeBytes >= 0; sizeBytes--) {
        diskFile.truncate(sizeBytes);
        assertThat(file.read()).isInstanceOf(AtomicFile.Corrupt.class);
      }
    }
  }

  @Test
  void refusesNewerVersionAndOtherMagic() throws IOException {
    createFile(disk, "TEST", 2).write(CLUSTER_ID, createContents(10));

    assertThatThrownBy(file::read)
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("manifest has format version 2");
    assertThat(createFile(disk, "ELSE", 2).read()).isInstanceOf(AtomicFile.Corrupt.class);
  }

  @Test
  void keepsOldOrNewContentsAfterPowerLossAtEveryOperation() throws IOException {
    byte[] oldContents = createContents(3000);
    byte[] newContents = createContents(2000);
    for (int seed = 0; seed < 20; seed++) {
      boolean completed = false;
      for (int operationNumber = 1; !completed; operationNumber++) {
        SimulatedDisk faultyDisk = new SimulatedDisk(seed);
        AtomicFile faultyFile = createFile(faultyDisk, "TEST", 1);
        faultyFile.write(CLUSTER_ID, oldContents);
        faultyDisk.armPowerLoss(operationNumber);
        try {
          faultyFile.write(CLUSTER_ID, newContents);
          completed = true;
          faultyDisk.disarmFaults();
          faultyDisk.losePower();
          assertThat(readContents(faultyFile)).isEqualTo(newContents);
        } catch (PowerLossError _) {
          assertThat(readContents(faultyFile)).isIn(oldContents, newContents);
        }
      }
    }
  }

  private static byte[] readContents(AtomicFile file) throws IOException {
    return ((AtomicFile.Present) file.read()).contents();
  }

  private static AtomicFile createFile(SimulatedDisk disk, String magic, int version) {
    return new AtomicFile(disk, PATH, FileFormat.create(magic, version));
  }

  private static byte[] createContents(int contentBytes) {
    byte[] contents = new byte[contentBytes];
    new Random(contentBytes).nextBytes(contents);
    return contents;
  }
}
