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
  private static final int MAX_PAGES_PER_SLAB = 64;

  private record WrittenPrefix(TailBuffer buffer, long length) {}

  private final int pageBytes;
  private final long maxPageCount;
  private final ArrayDeque<ByteBuffer> freePages = new ArrayDeque<>();
  private final ArrayDeque<WrittenPrefix> evictionQueue = new ArrayDeque<>();
  private final Consumer<ByteBuffer> recycler = this::recyclePage;
  private long pooledPageCount;
  private long heapPageCount;

  PagePool(SegmentStoreOptions options) {
    pageBytes = options.pageBytes();
    maxPageCount = options.bufferBytes() / pageBytes;
  }

  long getAllocatedBytes() {
    return (pooledPageCount + heapPageCount) * pageBytes;
  }

  ByteBuffer allocatePage() {
    if (freePages.isEmpty() && pooledPageCount < maxPageCount) {
      allocateSlab();
    }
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
    evictionQueue.add(new WrittenPrefix(buffer, length));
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

  private void allocateSlab() {
    int slabPageCount = (int) Math.min(MAX_PAGES_PER_SLAB, maxPageCount - pooledPageCount);
    ByteBuffer slab = ByteBuffer.allocateDirect(slabPageCount * pageBytes);
    for (int i = 0; i < slabPageCount; i++) {
      freePages.add(slab.slice(i * pageBytes, pageBytes));
    }
    pooledPageCount += slabPageCount;
  }

  private void evictOldest() {
    WrittenPrefix prefix = evictionQueue.remove();
    prefix.buffer.releasePagesBelow(prefix.length, recycler);
  }

  private void recyclePage(ByteBuffer page) {
    if (page.isDirect()) {
      freePages.add(page);
    } else {
      heapPageCount--;
    }
  }
}
