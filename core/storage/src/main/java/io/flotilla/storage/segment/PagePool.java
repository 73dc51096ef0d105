package io.flotilla.storage.segment;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Recycles the pages of all tail buffers. Pages that are written to their file stay readable until
 * the budget needs them, oldest write first. If none is written, the budget is exceeded with heap
 * pages, which are not recycled.
 *
 * <p>Pooled pages are outside the heap, where each young collection would copy them until they are
 * tenured.
 */
final class PagePool {
  private record WrittenPrefix(TailBuffer buffer, long length) {}

  private final int pageBytes;
  private final long maxPageCount;
  private final ArrayDeque<ByteBuffer> freePages = new ArrayDeque<>();
  private final ArrayDeque<WrittenPrefix> evictionQueue = new ArrayDeque<>();
  private final Consumer<ByteBuffer> recycler = this::recyclePage;
  private long heapPageCount;

  PagePool(SegmentStoreOptions options) {
    pageBytes = options.pageBytes();
    maxPageCount = options.bufferBytes() / pageBytes;
    // All at once, because the page faults of new memory would stall appends.
    ByteBuffer slab = ByteBuffer.allocateDirect(Math.toIntExact(maxPageCount * pageBytes));
    for (int position = 0; position < slab.capacity(); position += pageBytes) {
      freePages.add(slab.slice(position, pageBytes));
    }
  }

  long getAllocatedBytes() {
    return (maxPageCount + heapPageCount) * pageBytes;
  }

  ByteBuffer allocatePage() {
    while (freePages.isEmpty() && !evictionQueue.isEmpty()) {
      evictOldest();
    }
    if (!freePages.isEmpty()) {
      return freePages.removeLast();
    }
    heapPageCount++;
    return ByteBuffer.allocate(pageBytes);
  }

  /** Allows the eviction of the bytes of {@code buffer} below {@code length}. */
  void markWritten(TailBuffer buffer, long length) {
    if (buffer.hasBorrowedPages()) {
      // They retain memory outside the budget, and no reader waits for copied history.
      releasePagesBelow(buffer, length);
    } else {
      evictionQueue.add(new WrittenPrefix(buffer, length));
    }
    while (evictionQueue.size() > maxPageCount || (heapPageCount > 0 && !evictionQueue.isEmpty())) {
      evictOldest();
    }
  }

  void releaseAllPages(TailBuffer buffer) {
    buffer.releasePagesBelow(buffer.getEndPosition(), recycler);
  }

  void releasePagesBelow(TailBuffer buffer, long position) {
    buffer.releasePagesBelow(position, recycler);
  }

  private void evictOldest() {
    WrittenPrefix prefix = evictionQueue.remove();
    prefix.buffer.releasePagesBelow(prefix.length, recycler);
  }

  private void recyclePage(ByteBuffer page) {
    if (page.isDirect()) {
      freePages.add(page);
    } else if (!page.isReadOnly()) {
      heapPageCount--;
    }
  }
}
