package io.flotilla.storage.segment;

import io.flotilla.common.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/** Writes buffered pages to segment files. Confined to the write thread. */
final class FileAppender {
  private final SegmentFiles files;
  private final int maxOpenFiles;

  /** Gathers pages, so that a flush is one system call. */
  private final ByteBuffer staging;

  /** By file ID, least recently used first. */
  private final LinkedHashMap<Long, DiskFile> openFiles = new LinkedHashMap<>(16, 0.75f, true);

  FileAppender(SegmentFiles files, SegmentStoreOptions options) {
    this.files = files;
    this.maxOpenFiles = options.maxOpenFiles();
    this.staging =
        ByteBuffer.allocateDirect(
            SegmentFiles.HEADER_BYTES + options.pageBytes() + options.flushBytes() / 4 * 5);
  }

  void append(StoredSegment segment, long clusterId, TailBuffer.View view) throws IOException {
    DiskFile file = getOpenFile(segment);
    long filePosition = SegmentFiles.HEADER_BYTES + view.position();
    if (view.position() == 0) {
      SegmentFiles.putHeader(staging, clusterId, segment.id);
      filePosition = 0;
    }
    int pagePosition = view.firstPagePosition();
    int remainingBytes = view.lengthBytes();
    for (ByteBuffer page : view.pages()) {
      int count = Math.min(remainingBytes, page.capacity() - pagePosition);
      if (count > staging.remaining()) {
        filePosition += writeStaging(file, filePosition);
      }
      staging
          .put(staging.position(), page, pagePosition, count)
          .position(staging.position() + count);
      remainingBytes -= count;
      pagePosition = 0;
    }
    writeStaging(file, filePosition);
  }

  void closeFile(StoredSegment segment) throws IOException {
    DiskFile file = openFiles.remove(segment.fileId);
    if (file != null) {
      file.close();
    }
  }

  private int writeStaging(DiskFile file, long filePosition) throws IOException {
    int count = staging.position();
    file.write(filePosition, staging.flip());
    staging.clear();
    return count;
  }

  private DiskFile getOpenFile(StoredSegment segment) throws IOException {
    DiskFile file = openFiles.get(segment.fileId);
    if (file == null) {
      if (openFiles.size() >= maxOpenFiles) {
        openFiles.pollFirstEntry().getValue().close();
      }
      file = files.open(segment);
      openFiles.put(segment.fileId, file);
    }
    return file;
  }
}
