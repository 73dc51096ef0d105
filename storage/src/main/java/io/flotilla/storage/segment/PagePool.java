package io.flotilla.storage.segment;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Recycles the pages of all tail buffers. Pages that are written to their file stay readable until
 * the budget needs them, oldest write first. If none is written, the budget is exceeded.
 */
final class PagePool {
  private record WrittenPrefix(TailBuffer buffer, long length) {}

  private final int pageBytes;
  private final long maxPageCount;
  private final ArrayDeque<byte[]> freePages = new ArrayDeque<>();
  private final ArrayDeque<WrittenPrefix> evictionQueue = new ArrayDeque<>();
  private final Consumer<byte[]> recycler = this::recyclePage;
  private long pageCount;

  PagePool(SegmentStoreOptions options) {
    pageBytes = options.pageBytes();
    maxPageCount = options.bufferBytes() / pageBytes;
  }

  long getAllocatedBytes() {
    return pageCount * pageBytes;
  }

  byte[] allocatePage() {
    while (freePages.isEmpty() && pageCount >= maxPageCount && !evictionQueue.isEmpty()) {
      evictOldest();
    }
    if (!freePages.isEmpty()) {
      return freePages.removeLast();
    }
    pageCount++;
    return new byte[pageBytes];
  }

  /** Allows the eviction of the bytes of {@code buffer} below {@code length}. */
  void markWritten(TailBuffer buffer, long length) {
    evictionQueue.add(new WrittenPrefix(buffer, length));
    if (evictionQueue.size() > maxPageCount) {
      evictOldest();
    }
  }

  void releaseAllPages(TailBuffer buffer) {
    buffer.releasePagesBelow(buffer.getEndPosition(), recycler);
  }

  private void evictOldest() {
    WrittenPrefix prefix = evictionQueue.remove();
    prefix.buffer.releasePagesBelow(prefix.length, recycler);
  }

  private void recyclePage(byte[] page) {
    if (pageCount > maxPageCount) {
      pageCount--;
    } else {
      freePages.add(page);
    }
  }
}
