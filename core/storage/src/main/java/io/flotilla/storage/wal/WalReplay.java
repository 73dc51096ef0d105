package io.flotilla.storage.wal;

import static java.util.Objects.requireNonNull;

import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays the log, and distinguishes a torn last batch from damage to synced batches. */
final class WalReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalReplay.class);

  /**
   * The files and the end of an intact log.
   *
   * @param unusedFileNumbers files that are released or hold no complete batch
   * @param nextFileNumber above every number that was ever used
   */
  record Result(
      List<UsedFile> usedFiles,
      List<Long> unusedFileNumbers,
      long nextFileNumber,
      long nextSequence) {}

  private final WalDirectory directory;
  private final long directoryId;
  private final ByteBuffer buffer;
  private final Wal.RecordConsumer consumer;
  private final List<UsedFile> usedFiles = new ArrayList<>();
  private final List<Long> unusedFileNumbers = new ArrayList<>();
  private long nextSequence;

  /** The records below it may be missing. */
  private long firstNeededSequence;

  WalReplay(
      WalDirectory directory, long directoryId, ByteBuffer buffer, Wal.RecordConsumer consumer) {
    this.directory = directory;
    this.directoryId = directoryId;
    this.buffer = buffer;
    this.consumer = consumer;
  }

  /**
   * Like {@link #replayLog()}, but skips damage to the records below {@code firstNeededSequence}.
   */
  Result replayLog(long firstNeededSequence) throws IOException, LostWritesException {
    this.firstNeededSequence = firstNeededSequence;
    return replayLog();
  }

  Result replayLog() throws IOException, LostWritesException {
    WalDirectory.Head head = directory.readHead();
    if (head.directoryId() != directoryId) {
      throw new LostWritesException(
          "The WAL belongs to another data directory: walDirectoryId=%d directoryId=%d"
              .formatted(head.directoryId(), directoryId));
    }
    nextSequence = head.firstSequence();
    long nextFileNumber = head.firstFileNumber();
    boolean previousFileUsed = true;
    for (long fileNumber : directory.listFileNumbers()) {
      if (fileNumber < head.firstFileNumber()) {
        unusedFileNumbers.add(fileNumber);
      } else {
        previousFileUsed = replayFile(fileNumber, previousFileUsed);
        nextFileNumber = fileNumber + 1;
      }
    }
    if (usedFiles.isEmpty() && nextSequence > 1 && nextSequence >= firstNeededSequence) {
      // The head only ever advances to a file that holds a synced batch.
      throw new LostWritesException(
          "The first WAL file is missing or damaged: path="
              + WalDirectory.getPath(head.firstFileNumber()));
    }
    return new Result(usedFiles, unusedFileNumbers, nextFileNumber, nextSequence);
  }

  /**
   * Replays from the last file that begins at or before {@code firstSequence}, if there is one. In
   * the backup of a running node, the head and the files have different ages.
   */
  void replayFrom(long firstSequence) throws IOException, LostWritesException {
    List<Long> fileNumbers = directory.listFileNumbers();
    for (int index = fileNumbers.size() - 1; index >= 0; index--) {
      BatchHeader header = readFirstHeader(fileNumbers.get(index));
      if (header != null && header.firstSequence() <= firstSequence) {
        nextSequence = header.firstSequence();
        for (long fileNumber : fileNumbers.subList(index, fileNumbers.size())) {
          replayFile(fileNumber, /* previousFileUsed= */ false);
        }
        return;
      }
    }
  }

  private @Nullable BatchHeader readFirstHeader(long fileNumber) throws IOException {
    try (DiskFile file = directory.openFile(fileNumber)) {
      return new BatchReader(file, fileNumber, directoryId, buffer).readHeader(0);
    }
  }

  /** Returns whether the file holds a complete batch. */
  private boolean replayFile(long fileNumber, boolean previousFileUsed)
      throws IOException, LostWritesException {
    try (DiskFile file = directory.openFile(fileNumber)) {
      BatchReader reader = new BatchReader(file, fileNumber, directoryId, buffer);
      long firstSequence = nextSequence;
      long endPosition = replayBatches(reader, 0);
      // Files are written in order, so the spare files after the first one need no full scan.
      while (endPosition > 0 || previousFileUsed || nextSequence < firstNeededSequence) {
        long position = reader.findHeaderAfter(endPosition, nextSequence);
        if (position < 0) {
          break;
        }
        if (!skipRecords(requireNonNull(reader.readHeader(position)))) {
          throw new LostWritesException(
              "A synced WAL batch is damaged: path=%s position=%d sequence=%d"
                  .formatted(WalDirectory.getPath(fileNumber), endPosition, nextSequence));
        }
        endPosition = replayBatches(reader, position);
      }
      boolean used = endPosition > 0;
      if (used) {
        usedFiles.add(new UsedFile(fileNumber, firstSequence, reader.getSizeBytes(), endPosition));
      } else {
        unusedFileNumbers.add(fileNumber);
      }
      return used;
    }
  }

  /**
   * Continues with the batch of {@code header}, and returns true, if no needed record precedes it.
   */
  private boolean skipRecords(BatchHeader header) {
    if (header.firstSequence() < nextSequence || header.firstSequence() > firstNeededSequence) {
      return false;
    }
    LOGGER.warn(
        "Skipped damaged WAL records that a checkpoint covers: firstSequence={} nextSequence={}",
        nextSequence,
        header.firstSequence());
    nextSequence = header.firstSequence();
    return true;
  }

  /** Returns the position after the last complete batch. */
  private long replayBatches(BatchReader reader, long firstPosition)
      throws IOException, LostWritesException {
    long position = firstPosition;
    while (true) {
      BatchHeader header = reader.readHeader(position);
      if (header == null) {
        return position;
      }
      if (header.firstSequence() != nextSequence && !skipRecords(header)) {
        throw new LostWritesException(
            "Synced WAL records are missing: path=%s firstSequence=%d expectedSequence=%d"
                .formatted(
                    WalDirectory.getPath(header.fileNumber()),
                    header.firstSequence(),
                    nextSequence));
      }
      ByteBuffer payload = reader.readPayload(position, header);
      if (payload == null) {
        return position;
      }
      while (payload.hasRemaining()) {
        int recordBytes = payload.remaining() < Integer.BYTES ? -1 : payload.getInt();
        if (recordBytes < 0 || recordBytes > payload.remaining()) {
          throw new LostWritesException(
              "A WAL record is malformed: path=%s position=%d sequence=%d recordBytes=%d"
                  .formatted(
                      WalDirectory.getPath(header.fileNumber()),
                      position,
                      nextSequence,
                      recordBytes));
        }
        byte[] record = new byte[recordBytes];
        payload.get(record);
        consumer.acceptRecord(nextSequence++, record);
      }
      position += BatchHeader.getBatchBytes(header.payloadBytes());
    }
  }
}
