package io.flotilla.storage.segment;

import io.flotilla.common.runtime.Disk;
import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.Blocks;
import io.flotilla.storage.file.FileFormat;
import io.flotilla.storage.file.GradualRemoval;
import io.flotilla.storage.file.IoErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The layout of segment files, and the blocking operations that keep no file open. Thread-safe.
 *
 * <p>A file starts with: magic (4 bytes), format version (4), cluster ID (8), partition ID (4), 4
 * zeros and base offset (8). Segment positions count from the end of this header. Zeros can follow
 * the last byte of the segment, up to the end of a block.
 */
final class SegmentFiles {
  static final String DIRECTORY = "segments";
  static final String SUFFIX = ".segment";
  static final int HEADER_BYTES = 32;

  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);
  private static final FileFormat FORMAT = FileFormat.create("FLSG", 1);

  static final String SURPLUS_SUFFIX = ".surplus";
  private static final Pattern NAME_PATTERN =
      Pattern.compile("(\\d{1,9})-(\\d{1,18})-(\\d{1,18})\\" + SUFFIX);
  private static final int COPY_BYTES = 1 << 20;

  private final Disk disk;

  SegmentFiles(Disk disk) {
    this.disk = disk;
  }

  static String getName(SegmentId id, long fileId) {
    return id.partitionId() + "-" + id.baseOffset() + "-" + fileId + SUFFIX;
  }

  /** Returns an entry on branch 0 with length 0, or null if {@code name} is not of a segment. */
  static Inventory.@Nullable Entry parseName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? new Inventory.Entry(
            new SegmentId(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2))),
            Long.parseLong(matcher.group(3)),
            0)
        : null;
  }

  static ByteBuffer putHeader(ByteBuffer target, long clusterId, SegmentId id) {
    target.putInt(FORMAT.magic()).putInt(FORMAT.version()).putLong(clusterId);
    return target.putInt(id.partitionId()).putInt(0).putLong(id.baseOffset());
  }

  DiskFile openDirect(StoredSegment segment) throws IOException {
    return disk.openDirect(getPath(segment));
  }

  /**
   * Fills {@code target} as far as the file is readable. The rest stays zero and fails
   * verification, so a lost file, a short file and a bad sector are all handled as corruption.
   */
  void read(StoredSegment segment, long position, ByteBuffer target) {
    read(segment, position, target, /* cached= */ true);
  }

  void read(StoredSegment segment, long position, ByteBuffer target, boolean cached) {
    String path = getPath(segment);
    try {
      if (cached) {
        disk.readRange(path, HEADER_BYTES + position, target);
      } else {
        disk.readUncachedRange(path, HEADER_BYTES + position, target);
      }
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot read a segment: path={} position={} cause={}", path, position, e.toString());
    }
  }

  void overwrite(StoredSegment segment, long clusterId, long position, ByteBuffer source)
      throws IOException {
    try (DiskFile file = disk.open(getPath(segment))) {
      if (position == 0) {
        writeRange(
            segment,
            file,
            0,
            putHeader(ByteBuffer.allocate(HEADER_BYTES), clusterId, segment.id).flip());
      }
      writeRange(segment, file, HEADER_BYTES + position, source);
      file.sync();
    }
    // The file is new if the corruption was its loss.
    disk.syncDirectory(DIRECTORY);
  }

  /**
   * The kernel reads a block before it changes a part of it. If that fails, zeros replace the
   * block, and its other bytes fail verification until they are overwritten too.
   */
  private void writeRange(
      StoredSegment segment, DiskFile file, long filePosition, ByteBuffer source)
      throws IOException {
    try {
      file.write(filePosition, source.duplicate());
    } catch (IOException e) {
      if (!IoErrors.isUnreadable(e)) {
        throw e;
      }
      try (DiskFile direct = openDirect(segment)) {
        for (long position : List.of(filePosition, filePosition + source.remaining() - 1)) {
          long blockPosition = Blocks.alignDown(position);
          if (!Blocks.tryRead(direct, blockPosition, Blocks.allocateBuffer(DiskFile.BLOCK_BYTES))) {
            direct.write(blockPosition, Blocks.allocateBuffer(DiskFile.BLOCK_BYTES));
          }
        }
      }
      file.write(filePosition, source);
    }
  }

  /** A file that cannot be opened fails the next read too. */
  void evictCache(StoredSegment segment) {
    try {
      disk.evictCache(getPath(segment));
    } catch (IOException e) {
      LOGGER.warn("Cannot evict a segment from the page cache: cause={}", e.toString());
    }
  }

  /** An fsync covers the writes through every descriptor of the file, and reports their errors. */
  void sync(List<StoredSegment> segments) throws IOException {
    disk.syncFiles(
        DIRECTORY, segments.stream().map(segment -> getName(segment.id, segment.fileId)).toList());
  }

  /** Returns the bytes after the header, including the padding. */
  long getFileLength(StoredSegment segment) throws IOException {
    return disk.getFileSize(getPath(segment)) - HEADER_BYTES;
  }

  /**
   * Durably moves the bytes of {@code segment} from {@code position} on to a new file with the same
   * header, and returns its path.
   */
  String setAsideSuffix(StoredSegment segment, long position) throws IOException {
    String path = getPath(segment);
    String surplusPath = findFreeSurplusPath(path);
    if (position == 0) {
      disk.rename(path, surplusPath);
      disk.syncDirectory(DIRECTORY);
      return surplusPath;
    }
    try (DiskFile source = disk.open(path);
        DiskFile target = disk.open(surplusPath)) {
      copyRange(source, 0, target, 0, HEADER_BYTES);
      copyRange(
          source, HEADER_BYTES + position, target, HEADER_BYTES, segment.getLength() - position);
      target.sync();
      disk.syncDirectory(DIRECTORY);
      source.truncate(HEADER_BYTES + position);
      source.sync();
    }
    return surplusPath;
  }

  void setAsideFile(StoredSegment segment) throws IOException {
    if (!disk.exists(getPath(segment))) {
      return;
    }
    disk.createDirectory(SurplusFiles.DIVERGED_DIRECTORY);
    disk.createDirectory(SurplusFiles.RECOVERY_DIRECTORY);
    String surplusPath =
        findFreeSurplusPath(
            SurplusFiles.RECOVERY_DIRECTORY + "/" + getName(segment.id, segment.fileId));
    disk.rename(getPath(segment), surplusPath);
    disk.syncDirectory(SurplusFiles.RECOVERY_DIRECTORY);
    disk.syncDirectory(DIRECTORY);
    LOGGER.warn(
        "A segment can have records that its recovered group lacks, and is set aside: path={}",
        surplusPath);
  }

  private String findFreeSurplusPath(String prefix) throws IOException {
    String surplusPath = prefix + SURPLUS_SUFFIX;
    for (int number = 2; disk.exists(surplusPath); number++) {
      surplusPath = prefix + "." + number + SURPLUS_SUFFIX;
    }
    return surplusPath;
  }

  private static void copyRange(
      DiskFile source, long sourcePosition, DiskFile target, long targetPosition, long lengthBytes)
      throws IOException {
    for (long copiedBytes = 0; copiedBytes < lengthBytes; copiedBytes += COPY_BYTES) {
      ByteBuffer buffer =
          ByteBuffer.allocate((int) Math.min(COPY_BYTES, lengthBytes - copiedBytes));
      source.read(sourcePosition + copiedBytes, buffer);
      target.write(targetPosition + copiedBytes, buffer.clear());
    }
  }

  void delete(StoredSegment segment) throws IOException {
    GradualRemoval.deleteFile(disk, getPath(segment));
  }

  static String getPath(StoredSegment segment) {
    return DIRECTORY + "/" + getName(segment.id, segment.fileId);
  }
}
