package io.flotilla.storage.wal;

import static io.flotilla.storage.wal.WalFixture.IDENTITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.simulated.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WalLostWritesTest {
  private static final int BATCHES_PER_FILE = 4;

  private final WalFixture fixture = new WalFixture(1);
  private final SimulatedDisk dataDisk = fixture.machine.getDataDisk();
  private final SimulatedDisk stateDisk = fixture.machine.getStateDisk();

  @Test
  void detectsRollbackOfOneRecordAfterProcessCrash() {
    fixture.commitRecords(5, 100);
    SimulatedDisk backup = dataDisk.copy();
    fixture.commitRecords(1, 100);
    dataDisk.restoreFrom(backup);

    assertLostWrites("lastSequence=5 markerSequence=6");
  }

  @Test
  void detectsRollbackAfterPowerLossOnceMarkerIsSynced() {
    SimulatedDisk backup = dataDisk.copy();
    fixture.commitRecords(5, 100);
    fixture.runUntilIdle();
    fixture.machine.losePower();
    dataDisk.restoreFrom(backup);

    assertLostWrites("behind its marker");
  }

  @Test
  void detectsEmptiedDataDirectory() {
    dataDisk.erase();

    assertLostWrites("no WAL");
    assertThat(fixture.openLog(new WalIdentity(7, 1, 200)).toString())
        .contains("markerDirectoryId=100 directoryId=200");
  }

  @Test
  void detectsDamageToEveryBatchButTheLastWithoutMarker() throws IOException {
    int batchCount = 11;
    commitSingleBlockBatches(batchCount);
    stateDisk.erase();
    List<String> paths = fixture.listLogFiles();
    for (int batchIndex = 0; batchIndex < batchCount - 1; batchIndex++) {
      for (int positionInBatch : new int[] {0, 5, 30, 45, 49, 100, 153}) {
        String path = paths.get(batchIndex / BATCHES_PER_FILE);
        int position = batchIndex % BATCHES_PER_FILE * DiskFile.BLOCK_BYTES + positionInBatch;
        dataDisk.flipBit(path, position, 3);
        assertLostWrites("path=wal/");
        dataDisk.flipBit(path, position, 3);
      }
    }
    assertThat(fixture.restartAndVerify().wal().getDurableSequence()).isEqualTo(batchCount);
  }

  @Test
  void detectsDamageToLastBatchByMarker() throws IOException {
    fixture.commitRecords(2, 100);
    dataDisk.flipBit(fixture.listLogFiles().getFirst(), DiskFile.BLOCK_BYTES + 60, 0);

    assertLostWrites("lastSequence=1 markerSequence=2");
  }

  @Test
  void detectsDeletionOfAnyUsedFile() throws IOException {
    commitSingleBlockBatches(11);
    SimulatedDisk backup = dataDisk.copy();
    for (String path : fixture.listLogFiles().subList(0, 3)) {
      dataDisk.restoreFrom(backup);
      dataDisk.delete(path);
      assertLostWrites("Sequence=");
    }
  }

  @Test
  void skipsOnlyDamageThatPrecedesEveryNeededRecord() throws IOException {
    int batchCount = 11;
    commitSingleBlockBatches(batchCount);
    List<String> paths = fixture.listLogFiles();
    SimulatedDisk intact = dataDisk.copy();
    for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
      for (int positionInBatch : new int[] {5, 100}) {
        dataDisk.restoreFrom(intact);
        dataDisk.flipBit(
            paths.get(batchIndex / BATCHES_PER_FILE),
            batchIndex % BATCHES_PER_FILE * DiskFile.BLOCK_BYTES + positionInBatch,
            3);
        long damagedSequence = batchIndex + 1L;

        assertThat(
                fixture.openLog(WalFixture.IDENTITY, List.of(damagedSequence, damagedSequence + 1)))
            .isInstanceOf(WalRecovery.LostSyncedWrites.class);
        assertThat(fixture.openLog(WalFixture.IDENTITY, List.of(damagedSequence + 1)))
            .isInstanceOfSatisfying(
                WalRecovery.Opened.class,
                opened -> assertThat(opened.wal().getDurableSequence()).isEqualTo(batchCount));
        assertThat(fixture.getReplayedCount()).isEqualTo(batchCount - 1);
      }
    }
  }

  @Test
  void acceptsReturningDirectoryOnlyIfItHasReachedItsFormerMarker() {
    SimulatedDisk backup = dataDisk.copy();
    fixture.commitRecords(5, 100);
    SimulatedDisk unmounted = dataDisk.copy();
    dataDisk.erase();
    fixture.createLog(new WalIdentity(7, 1, 200));

    dataDisk.restoreFrom(backup);
    assertLostWrites("lastSequence=0 markerSequence=5");
    dataDisk.restoreFrom(unmounted);
    assertThat(fixture.restartAndVerify().markerMatches()).isFalse();
    fixture.commitRecords(1, 100);
    dataDisk.restoreFrom(unmounted);
    assertLostWrites("lastSequence=5 markerSequence=6");
  }

  @Test
  void acceptsOutdatedMarker() {
    SimulatedDisk oldState = stateDisk.copy();
    fixture.runWorkload(100);
    stateDisk.restoreFrom(oldState);

    assertThat(fixture.restartAndVerify().markerMatches()).isTrue();
  }

  @Test
  void reportsAbsentMarkerOnEveryStartUntilConfirmed() {
    stateDisk.erase();
    assertThat(fixture.restartAndVerify().markerMatches()).isFalse();
    fixture.commitRecords(3, 100);
    fixture.runUntilIdle();
    assertThat(fixture.restartAndVerify().markerMatches()).isFalse();

    fixture.wal.confirmMarker();
    fixture.runUntilIdle();
    fixture.machine.losePower();

    assertThat(fixture.restartAndVerify().markerMatches()).isTrue();
  }

  @Test
  void refusesStateDirectoryOfAnotherNode() {
    WalIdentity otherNode = new WalIdentity(7, 2, 200);

    assertThatThrownBy(() -> fixture.openLog(otherNode))
        .hasStackTraceContaining("belongs to node 1, but the node ID is 2");
    assertThatThrownBy(() -> fixture.createLog(otherNode))
        .hasStackTraceContaining("belongs to node 1, but the node ID is 2");
  }

  @Test
  void keepsOldFilesWhenLogIsReplaced() {
    commitSingleBlockBatches(6);
    List<String> oldPaths = dataDisk.listAllFiles();

    fixture.createLog(new WalIdentity(7, 1, 0xabc));

    assertThat(dataDisk.listAllFiles())
        .containsAll(oldPaths.stream().map(path -> path + ".replaced-by-abc").toList());
    assertLostWrites("another data directory");
  }

  /** Waits for spare files, so that each file gets exactly {@link #BATCHES_PER_FILE} batches. */
  private void commitSingleBlockBatches(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      fixture.commitRecords(1, 100);
      fixture.runUntilIdle();
    }
  }

  private void assertLostWrites(String expectedReason) {
    List<String> oldPaths = dataDisk.listAllFiles();
    assertThat(fixture.openLog(IDENTITY))
        .isInstanceOfSatisfying(
            WalRecovery.LostSyncedWrites.class,
            lost -> assertThat(lost.reason()).contains(expectedReason));
    assertThat(dataDisk.listAllFiles()).isEqualTo(oldPaths);
  }
}
