package io.flotilla.storage.wal;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.AtomicFile;
import io.flotilla.storage.file.Blocks;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.file.GradualRemoval;
import io.flotilla.storage.file.MirroredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Blocking operations on the files of the log, for one thread at a time. */
final class WalDirectory {
  private static final String DIRECTORY = "wal";
  private static final String HEAD_NAME = "head";
  private static final String FILE_SUFFIX = ".wal";
  private static final String REPLACED_INFIX = ".replaced-by-";
  private static final Pattern FILE_PATTERN = Pattern.compile("\\d{18}\\.wal");
  private static final FileFormat HEAD_FORMAT = FileFormat.create("FWHD", 1);
  private static final Codec<Head> HEAD_CODEC = Codec.create(Head.class);

  /** Files below {@code firstFileNumber} are released. The rest start at {@code firstSequence}. */
  record Head(long directoryId, long firstFileNumber, long firstSequence) {}

  /** An open file with a durable name under which nothing was written yet. */
  record SpareFile(long number, DiskFile file, long sizeBytes) {}

  private final Disk disk;
  private final MirroredFile headFile;

  /** Ends all file names of a replaced log, which is only read. Empty for the current log. */
  private final String nameSuffix;

  WalDirectory(Disk disk) {
    this(disk, "");
  }

  private WalDirectory(Disk disk, String nameSuffix) {
    this.disk = disk;
    this.nameSuffix = nameSuffix;
    this.headFile = new MirroredFile(disk, DIRECTORY + "/" + HEAD_NAME + nameSuffix, HEAD_FORMAT);
  }

  /** Returns the logs that {@link #createEmptyLog} has renamed. */
  static List<WalDirectory> listReplacedLogs(Disk disk) throws IOException {
    return disk.list(DIRECTORY).stream()
        .filter(name -> name.matches(HEAD_NAME + Pattern.quote(REPLACED_INFIX) + "\\p{XDigit}+"))
        .map(name -> new WalDirectory(disk, name.substring(HEAD_NAME.length())))
        .toList();
  }

  static void deleteReplacedLogs(Disk disk) throws IOException {
    for (String name : disk.list(DIRECTORY)) {
      if (name.contains(REPLACED_INFIX)) {
        GradualRemoval.deleteFile(disk, DIRECTORY + "/" + name);
      }
    }
  }

  static String getPath(long fileNumber) {
    return String.format(Locale.ROOT, "%s/%018d%s", DIRECTORY, fileNumber, FILE_SUFFIX);
  }

  /** Renames the files of the current log, if any, and starts an empty one. */
  void createEmptyLog(WalIdentity identity) throws IOException {
    disk.createDirectory(DIRECTORY);
    String suffix = REPLACED_INFIX + Long.toHexString(identity.directoryId());
    for (String name : disk.list(DIRECTORY)) {
      if (name.equals(HEAD_NAME)
          || name.equals(HEAD_NAME + MirroredFile.COPY_SUFFIX)
          || FILE_PATTERN.matcher(name).matches()) {
        disk.rename(DIRECTORY + "/" + name, DIRECTORY + "/" + name + suffix);
      }
    }
    disk.syncDirectory(DIRECTORY);
    writeHead(identity, 1, 1);
  }

  Head readHead() throws IOException, LostWritesException {
    return switch (headFile.read()) {
      case AtomicFile.Present present -> HEAD_CODEC.decode(present.contents());
      case AtomicFile.Corrupt corrupt -> throw new LostWritesException(corrupt.reason());
      case AtomicFile.Absent _ -> throw new LostWritesException("The data directory has no WAL");
    };
  }

  void writeHead(WalIdentity identity, long firstFileNumber, long firstSequence)
      throws IOException {
    Head head = new Head(identity.directoryId(), firstFileNumber, firstSequence);
    headFile.write(identity.clusterId(), HEAD_CODEC.encode(head));
  }

  /** Returns the file numbers in ascending order. */
  List<Long> listFileNumbers() throws IOException {
    return disk.list(DIRECTORY).stream()
        .filter(name -> name.endsWith(nameSuffix))
        .map(name -> name.substring(0, name.length() - nameSuffix.length()))
        .filter(name -> FILE_PATTERN.matcher(name).matches())
        .map(name -> Long.valueOf(name.substring(0, name.length() - FILE_SUFFIX.length())))
        .toList();
  }

  DiskFile openFile(long fileNumber) throws IOException {
    return disk.openDirect(getPath(fileNumber) + nameSuffix);
  }

  /**
   * Creates a file and writes {@code zeros} to all of it. Space that is only reserved would need a
   * journal commit for its first write.
   */
  SpareFile allocateFile(long fileNumber, long sizeBytes, ByteBuffer zeros) throws IOException {
    SpareFile spare = new SpareFile(fileNumber, openFile(fileNumber), sizeBytes);
    for (long position = 0; position < sizeBytes; ) {
      position = writeZeros(spare, position, zeros);
    }
    return syncNewFile(spare);
  }

  /** Writes one buffer of {@code zeros}, and returns the position after it. */
  static long writeZeros(SpareFile spare, long position, ByteBuffer zeros) throws IOException {
    int lengthBytes = (int) Math.min(zeros.capacity(), spare.sizeBytes() - position);
    spare.file().write(position, zeros.clear().limit(lengthBytes));
    return position + lengthBytes;
  }

  SpareFile syncNewFile(SpareFile spare) throws IOException {
    spare.file().sync();
    disk.syncDirectory(DIRECTORY);
    return spare;
  }

  SpareFile recycleFile(long oldFileNumber, long newFileNumber) throws IOException {
    // The file holds nothing that is needed, so its loss must not stop the node.
    if (disk.exists(getPath(oldFileNumber))) {
      if (disk.hasOtherLinks(getPath(oldFileNumber))) {
        deleteFile(oldFileNumber);
      } else {
        disk.rename(getPath(oldFileNumber), getPath(newFileNumber));
      }
    }
    DiskFile file = openFile(newFileNumber);
    disk.syncDirectory(DIRECTORY);
    return new SpareFile(newFileNumber, file, Blocks.alignDown(file.getSize()));
  }

  /** Deletes a released file. If a crash restores it, the head still excludes it. */
  void deleteFile(long fileNumber) throws IOException {
    GradualRemoval.deleteFile(disk, getPath(fileNumber));
  }
}
