package io.flotilla.storage.wal;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;
import static io.flotilla.storage.wal.WalFixture.IDENTITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.Blocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The blocks beyond the end of the log hold records of a recycled file or of a torn batch. */
class WalForgedHeaderTest {
  private final WalFixture fixture = new WalFixture(1);

  @BeforeEach
  void commitFirstBlock() {
    fixture.commitRecords(1, 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void ignoresNewerVersionWithoutDirectoryId(int blockIndex) throws IOException {
    writeHeader(blockIndex, new BatchHeader(IDENTITY.clusterId(), 0, 1, 2, 0), 2);
    assertThat(fixture.restartAndVerify().wal().getDurableSequence()).isEqualTo(1);
  }

  @Test
  void ignoresCopyOfEarlierHeaderInTornBatch() throws IOException {
    writeHeader(2, new BatchHeader(IDENTITY.clusterId(), IDENTITY.directoryId(), 1, 1, 104), 1);
    assertThat(fixture.restartAndVerify().wal().getDurableSequence()).isEqualTo(1);
  }

  @Test
  void refusesOwnBatchOfNewerVersion() throws IOException {
    writeHeader(1, new BatchHeader(IDENTITY.clusterId(), IDENTITY.directoryId(), 1, 2, 0), 2);
    assertThatThrownBy(() -> fixture.openLog(IDENTITY))
        .hasStackTraceContaining("has format version 2");
  }

  private void writeHeader(int blockIndex, BatchHeader header, int version) throws IOException {
    byte[] bytes = header.encode();
    ByteBuffer.wrap(bytes).putInt(Integer.BYTES, version);
    Blocks.writeChecksum(bytes);
    try (DiskFile file = fixture.machine.getDataDisk().open(WalDirectory.getPath(1))) {
      file.write((long) blockIndex * BLOCK_BYTES, ByteBuffer.wrap(bytes));
    }
  }
}
