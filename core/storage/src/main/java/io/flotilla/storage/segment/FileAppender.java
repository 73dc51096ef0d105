package io.flotilla.storage.segment;

import static io.flotilla.common.runtime.DiskFile.BLOCK_BYTES;

import io.flotilla.common.runtime.DiskFile;
import io.flotilla.storage.file.Blocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/**
 * Writes buffered pages to segment files. Confined to the write thread.
 *
 * <p>Writes bypass the page cache, whose writeback would delay the fsyncs of the WAL in bursts. A
 * write therefore repeats the partial block that the previous one ended in, and pads its own last
 * block with zeros.
 */
final class FileAppender {
  private static final byte[] PADDING = new byte[BLOCK_BYTES];

  private static final class OpenFile {
    final DiskFile file;

    /** The bytes of the file after its last full block, without the padding. */
    byte[] partialBlock;

    OpenFile(DiskFile file, byte[] partialBlock) {
      this.file = file;
      this.partialBlock = partialBlock;
    }
  }

  private final SegmentFiles files;
  private final int maxOpenFiles;

  /** Gathers pages, so that a flush is one system call. */
  private final ByteBuffer staging;

  /** By file ID, least recently used first. */
  private final LinkedHashMap<Long, OpenFile> openFiles = new LinkedHashMap<>(16, 0.75f, true);

  FileAppender(SegmentFiles files, SegmentStoreOptions options) {
    this.files = files;
    this.maxOpenFiles = options.maxOpenFiles();
    this.staging =
        Blocks.allocateBuffer((int) Blocks.alignUp(BLOCK_BYTES + 3L * options.flushBytes()));
  }

  void append(StoredSegment segment, long clusterId, TailBuffer.View view) throws IOException {
    OpenFile target = getOpenFile(segment, clusterId, view.position());
    long filePosition = Blocks.alignDown(SegmentFiles.HEADER_BYTES + view.position());
    staging.clear().put(target.partialBlock);
    int pageIndex = 0;
    int pagePosition = view.firstPagePosition();
    for (int remainingBytes = view.lengthBytes(); remainingBytes > 0; ) {
      if (!staging.hasRemaining()) {
        target.file.write(filePosition, staging.flip());
        filePosition += staging.clear().capacity();
      }
      ByteBuffer page = view.pages()[pageIndex];
      int count =
          Math.min(Math.min(remainingBytes, staging.remaining()), page.capacity() - pagePosition);
      staging.put(staging.position(), page, pagePosition, count);
      staging.position(staging.position() + count);
      remainingBytes -= count;
      pagePosition += count;
      if (pagePosition == page.capacity()) {
        pageIndex++;
        pagePosition = 0;
      }
    }
    int endPosition = staging.position();
    byte[] partialBlock = new byte[endPosition % BLOCK_BYTES];
    staging.get(endPosition - partialBlock.length, partialBlock);
    staging.put(PADDING, 0, (int) Blocks.alignUp(endPosition) - endPosition);
    target.file.write(filePosition, staging.flip());
    // Only now, because an append that fails on a full disk is repeated.
    target.partialBlock = partialBlock;
  }

  /** The next append reads the partial block from the file again. */
  void closeFile(StoredSegment segment) throws IOException {
    OpenFile openFile = openFiles.remove(segment.fileId);
    if (openFile != null) {
      openFile.file.close();
    }
  }

  private OpenFile getOpenFile(StoredSegment segment, long clusterId, long position)
      throws IOException {
    OpenFile openFile = openFiles.get(segment.fileId);
    if (openFile == null) {
      if (openFiles.size() >= maxOpenFiles) {
        openFiles.pollFirstEntry().getValue().file.close();
      }
      DiskFile file = files.openDirect(segment);
      long filePosition = SegmentFiles.HEADER_BYTES + position;
      byte[] partialBlock = new byte[(int) (filePosition % BLOCK_BYTES)];
      if (position == 0) {
        SegmentFiles.putHeader(ByteBuffer.wrap(partialBlock), clusterId, segment.id);
      } else if (Blocks.tryRead(
          file, Blocks.alignDown(filePosition), staging.clear().limit(BLOCK_BYTES))) {
        // What is missing or unreadable stays zero and fails the verification of a later read.
        staging.get(0, partialBlock, 0, Math.min(staging.position(), partialBlock.length));
      }
      openFile = new OpenFile(file, partialBlock);
      openFiles.put(segment.fileId, openFile);
    }
    return openFile;
  }
}
