package io.flotilla.storage.wal;

import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;
import io.flotilla.storage.file.Blocks;
import io.flotilla.storage.wal.WalDirectory.SpareFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides on the node thread which files to allocate, recycle and delete, and has a background
 * executor do it. File numbers are assigned in submission order, so spare files arrive in order.
 */
final class FilePool {
  private static final int MIN_SPARE_COUNT = 2;

  /** A new file has this fraction of the retained bytes, so disk use follows the write rate. */
  private static final int GROWTH_DIVISOR = 4;

  private record Spare(long number, long sizeBytes) {}

  private final WalDirectory directory;
  private final WalOptions options;
  private final IoExecutor executor;
  private final Scheduler scheduler;
  private final SparePreparer preparer;
  private final ArrayDeque<UsedFile> usedFiles = new ArrayDeque<>();

  /** Includes the files that the executor is still preparing. */
  private final ArrayDeque<Spare> spares = new ArrayDeque<>();

  /** By number of a recycled file, the first record of its former content. */
  private final Map<Long, Long> residueSequences = new HashMap<>();

  private long nextFileNumber;
  private long retainedBytes;
  private long lastRollNanos;

  FilePool(
      WalDirectory directory,
      WalOptions options,
      Scheduler scheduler,
      IoExecutor executor,
      SparePreparer preparer) {
    this.directory = directory;
    this.options = options;
    this.executor = executor;
    this.scheduler = scheduler;
    this.preparer = preparer;
    lastRollNanos = scheduler.getNanoTime();
  }

  /** Takes over the files of a recovery. {@code spareFiles} has at least one element. */
  void start(List<UsedFile> recoveredFiles, List<SpareFile> spareFiles) {
    usedFiles.addAll(recoveredFiles);
    retainedBytes = recoveredFiles.stream().mapToLong(UsedFile::endPosition).sum();
    spareFiles.forEach(file -> spares.add(new Spare(file.number(), file.sizeBytes())));
    spareFiles.forEach(file -> residueSequences.put(file.number(), 0L));
    recoveredFiles.forEach(file -> residueSequences.put(file.number(), 0L));
    nextFileNumber = spareFiles.getLast().number() + 1;
    allocateSpares(0);
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Records the extent of {@code file} after a synced batch. */
  void updateFile(UsedFile file) {
    boolean rolled = usedFiles.isEmpty() || usedFiles.getLast().number() != file.number();
    if (!rolled) {
      retainedBytes -= usedFiles.removeLast().endPosition();
    }
    usedFiles.add(file);
    retainedBytes += file.endPosition();
    if (rolled) {
      spares.remove();
      long nowNanos = scheduler.getNanoTime();
      // The spare is ready long before it is needed, even if the write rate rises.
      allocateSpares((nowNanos - lastRollNanos) / 2);
      lastRollNanos = nowNanos;
    }
  }

  /** Releases the files wholly below {@code sequence}, except the one with the last batch. */
  void releaseFiles(WalIdentity identity, long sequence) {
    List<UsedFile> releasedFiles = new ArrayList<>();
    while (usedFiles.size() > 1) {
      UsedFile oldestFile = usedFiles.remove();
      if (usedFiles.element().firstSequence() > sequence) {
        usedFiles.addFirst(oldestFile);
        break;
      }
      releasedFiles.add(oldestFile);
      retainedBytes -= oldestFile.endPosition();
    }
    if (!releasedFiles.isEmpty()) {
      UsedFile head = usedFiles.element();
      IoActions.submitAction(
          executor, () -> directory.writeHead(identity, head.number(), head.firstSequence()));
      recycleFiles(releasedFiles);
    }
  }

  long getLastRollNanos() {
    return lastRollNanos;
  }

  boolean isPreparingSpares() {
    return !preparer.isIdle();
  }

  /** Returns whether any file can have bytes of a record below {@code sequence}. */
  boolean hasBytesBelow(long sequence) {
    return usedFiles.stream().anyMatch(file -> hasBytesBelow(file, sequence))
        || !listSparesBelow(sequence).isEmpty();
  }

  private boolean hasBytesBelow(UsedFile file, long sequence) {
    return residueSequences.getOrDefault(file.number(), file.firstSequence()) < sequence;
  }

  boolean hasLastFileBelow(long sequence) {
    return !usedFiles.isEmpty() && hasBytesBelow(usedFiles.getLast(), sequence);
  }

  List<Long> listSparesBelow(long sequence) {
    return spares.stream()
        .map(Spare::number)
        .filter(number -> residueSequences.getOrDefault(number, sequence) < sequence)
        .toList();
  }

  /** Replaces spare files that the writer has given up by new ones. */
  void replaceSpares(List<Long> numbers) {
    spares.removeIf(spare -> numbers.contains(spare.number));
    for (long number : numbers) {
      residueSequences.remove(number);
      IoActions.submitAction(executor, () -> directory.deleteFile(number));
    }
    allocateSpares(0);
  }

  /** Keeps up to twice the released bytes as spares, since the next interval needs as many. */
  private void recycleFiles(List<UsedFile> releasedFiles) {
    long releasedBytes = releasedFiles.stream().mapToLong(UsedFile::sizeBytes).sum();
    long maxSpareBytes = Math.min(options.maxSpareBytes(), 2 * releasedBytes);
    long spareBytes = spares.stream().mapToLong(Spare::sizeBytes).sum();
    for (UsedFile file : releasedFiles) {
      // Otherwise the content after the last batch could outlast any number of uses.
      boolean hasResidue = residueSequences.remove(file.number()) != null;
      if (spareBytes < maxSpareBytes || spares.size() <= MIN_SPARE_COUNT) {
        spareBytes += file.sizeBytes();
        long number = addSpare(file.sizeBytes());
        residueSequences.put(number, file.firstSequence());
        preparer.recycleFile(
            file.number(), number, hasResidue ? file.endPosition() : Long.MAX_VALUE);
      } else {
        IoActions.submitAction(executor, () -> directory.deleteFile(file.number()));
      }
    }
  }

  private void allocateSpares(long durationNanos) {
    long sizeBytes =
        Math.clamp(
            Blocks.alignDown(retainedBytes / GROWTH_DIVISOR),
            options.minFileBytes(),
            options.maxFileBytes());
    while (spares.size() < MIN_SPARE_COUNT) {
      long number = addSpare(sizeBytes);
      preparer.allocateFile(number, sizeBytes, durationNanos);
    }
  }

  private long addSpare(long sizeBytes) {
    spares.add(new Spare(nextFileNumber, sizeBytes));
    return nextFileNumber++;
  }
}
