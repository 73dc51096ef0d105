package io.flotilla.storage.wal;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.common.runtime.NodeRuntime;
import io.flotilla.storage.file.Blocks;
import io.flotilla.storage.wal.WalDirectory.SpareFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The blocking steps of a start: verify the log, make it durable, and prepare files to write. */
final class WalOpener {
  /** A verified and durable log. {@code spareFiles} is not empty. */
  record OpenLog(
      WalDirectory directory,
      Marker marker,
      MarkerFile.Value markerValue,
      List<UsedFile> usedFiles,
      List<SpareFile> spareFiles,
      ByteBuffer buffer) {}

  private WalOpener() {}

  static OpenLog openLog(
      NodeRuntime runtime,
      WalOptions options,
      WalIdentity identity,
      List<Long> replaySequences,
      Wal.RecordConsumer consumer)
      throws IOException, LostWritesException {
    WalDirectory directory = new WalDirectory(runtime.getDataDisk());
    ByteBuffer buffer = Blocks.allocateBuffer(options.bufferBytes());
    Marker marker = Marker.open(runtime.getStateDisk());
    try {
      MarkerFile.Value oldValue = marker.readValue(identity);
      checkRange(replaySequences, directory.readHead().firstSequence(), Long.MAX_VALUE);
      long firstNeededSequence = replaySequences.stream().min(Long::compare).orElse(0L);
      WalReplay.Result replay =
          new WalReplay(directory, identity.directoryId(), buffer, consumer)
              .replayLog(firstNeededSequence);
      long durableSequence = replay.nextSequence() - 1;
      // The end of the log may be missing if the marker shows that no needed record followed it.
      if (oldValue.confirmed() && oldValue.durableSequence() == firstNeededSequence - 1) {
        durableSequence = Math.max(durableSequence, oldValue.durableSequence());
      }
      if (durableSequence < oldValue.durableSequence()) {
        throw new LostWritesException(
            "The WAL is behind its marker: lastSequence=%d markerSequence=%d"
                .formatted(durableSequence, oldValue.durableSequence()));
      }
      checkRange(replaySequences, 0, durableSequence + 1);
      consumer.finishReplay();
      syncLastFile(directory, replay.usedFiles());
      var value = new MarkerFile.Value(identity, durableSequence, oldValue.confirmed());
      if (marker.namesOtherDirectory(identity)) {
        marker.close();
        Marker.replaceValue(runtime.getStateDisk(), value);
        marker = Marker.open(runtime.getStateDisk());
      }
      marker.writeSynced(value);
      List<SpareFile> spareFiles = prepareSpareFiles(directory, options, replay);
      return new OpenLog(directory, marker, value, replay.usedFiles(), spareFiles, buffer);
    } catch (LostWritesException e) {
      marker.close();
      throw e;
    }
  }

  private static void checkRange(List<Long> replaySequences, long minSequence, long maxSequence)
      throws LostWritesException {
    for (long sequence : replaySequences) {
      if (sequence < minSequence || sequence > maxSequence) {
        throw new LostWritesException(
            "The WAL does not match a checkpoint: replaySequence=%d walBoundSequence=%d"
                .formatted(sequence, Math.clamp(sequence, minSequence, maxSequence)));
      }
    }
  }

  /** After a process crash the last batch can be readable without being durable. */
  private static void syncLastFile(WalDirectory directory, List<UsedFile> usedFiles)
      throws IOException {
    if (!usedFiles.isEmpty()) {
      try (DiskFile file = directory.openFile(usedFiles.getLast().number())) {
        file.sync();
      }
    }
  }

  /** Gives each unused file a new number, which invalidates a torn batch at its start. */
  private static List<SpareFile> prepareSpareFiles(
      WalDirectory directory, WalOptions options, WalReplay.Result replay) throws IOException {
    List<SpareFile> spareFiles = new ArrayList<>();
    long fileNumber = replay.nextFileNumber();
    for (long unusedFileNumber : replay.unusedFileNumbers()) {
      spareFiles.add(directory.recycleFile(unusedFileNumber, fileNumber++));
    }
    if (spareFiles.isEmpty()) {
      ByteBuffer zeros = Blocks.allocateBuffer(options.bufferBytes());
      spareFiles.add(directory.allocateFile(fileNumber, options.minFileBytes(), zeros));
    }
    return spareFiles;
  }
}
