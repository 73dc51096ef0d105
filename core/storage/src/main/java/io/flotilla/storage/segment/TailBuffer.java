package io.flotilla.storage.segment;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The last bytes of a segment, in a ring of pooled pages. A byte never changes while it is
 * buffered, so the write thread can read a page while the node thread appends to it. All access is
 * absolute.
 */
final class TailBuffer {
  private static final ByteBuffer[] NO_PAGES = {};

  /** A range of the buffer that stays readable, on any thread, until its pages are released. */
  record View(ByteBuffer[] pages, int firstPagePosition, long position, int lengthBytes) {}

  private final int pageBytes;

  /** A ring whose length is 0 or a power of two. */
  private ByteBuffer[] pages = NO_PAGES;

  private int firstPageIndex;
  private int pageCount;
  private int lastPageFreeBytes;

  /** The position of the first byte of the first page. */
  private long startPosition;

  private long endPosition;

  /** The end of the last page that is a slice of a writer's buffer. */
  private long borrowedEndPosition;

  TailBuffer(long position, int pageBytes) {
    this.pageBytes = pageBytes;
    this.startPosition = position;
    this.endPosition = position;
  }

  long getStartPosition() {
    return startPosition;
  }

  long getEndPosition() {
    return endPosition;
  }

  /** {@code allocator} can release pages of this buffer. */
  void append(byte[] source, int sourcePosition, int lengthBytes, Supplier<ByteBuffer> allocator) {
    for (int copiedBytes = 0; copiedBytes < lengthBytes; ) {
      if (lastPageFreeBytes == 0) {
        addPage(allocator.get());
      }
      int count = Math.min(lengthBytes - copiedBytes, lastPageFreeBytes);
      ByteBuffer page = getPage(pageCount - 1);
      page.put(pageBytes - lastPageFreeBytes, source, sourcePosition + copiedBytes, count);
      copiedBytes += count;
      lastPageFreeBytes -= count;
      endPosition += count;
    }
  }

  /**
   * Like {@link #append}, but whole pages become read-only slices of the heap buffer {@code
   * source}, whose bytes must not change.
   */
  void appendBorrowed(ByteBuffer source, Supplier<ByteBuffer> allocator) {
    int index = source.position();
    int firstBytes = Math.min(source.remaining(), lastPageFreeBytes);
    append(source.array(), source.arrayOffset() + index, firstBytes, allocator);
    ByteBuffer readOnlySource = source.asReadOnlyBuffer();
    for (index += firstBytes; source.limit() - index >= pageBytes; index += pageBytes) {
      addPage(readOnlySource.slice(index, pageBytes));
      lastPageFreeBytes = 0;
      endPosition += pageBytes;
      borrowedEndPosition = endPosition;
    }
    append(source.array(), source.arrayOffset() + index, source.limit() - index, allocator);
  }

  boolean hasBorrowedPages() {
    return startPosition < borrowedEndPosition;
  }

  /** Fills {@code target} with the buffered bytes from {@code position}. */
  void copyTo(long position, byte[] target) {
    int pageNumber = (int) ((position - startPosition) / pageBytes);
    int pagePosition = (int) ((position - startPosition) % pageBytes);
    for (int copiedBytes = 0; copiedBytes < target.length; pagePosition = 0) {
      int count = Math.min(target.length - copiedBytes, pageBytes - pagePosition);
      getPage(pageNumber++).get(pagePosition, target, copiedBytes, count);
      copiedBytes += count;
    }
  }

  /** Returns the bytes from {@code position} to the end. */
  View createView(long position) {
    int firstPageNumber = (int) ((position - startPosition) / pageBytes);
    ByteBuffer[] viewPages = new ByteBuffer[pageCount - firstPageNumber];
    for (int i = 0; i < viewPages.length; i++) {
      viewPages[i] = getPage(firstPageNumber + i);
    }
    int pagePosition = (int) ((position - startPosition) % pageBytes);
    return new View(viewPages, pagePosition, position, Math.toIntExact(endPosition - position));
  }

  /** Passes each page that has no byte at or above {@code position} to {@code pool}. */
  @SuppressWarnings("NullAway") // Slots outside the occupied part of the ring are never read.
  void releasePagesBelow(long position, Consumer<ByteBuffer> pool) {
    while (pageCount > 0 && Math.min(startPosition + pageBytes, endPosition) <= position) {
      pool.accept(pages[firstPageIndex]);
      pages[firstPageIndex] = null;
      firstPageIndex = (firstPageIndex + 1) & (pages.length - 1);
      pageCount--;
      startPosition = Math.min(startPosition + pageBytes, endPosition);
    }
    if (pageCount == 0) {
      lastPageFreeBytes = 0;
      firstPageIndex = 0;
      pages = NO_PAGES;
    }
  }

  private ByteBuffer getPage(int pageNumber) {
    return pages[(firstPageIndex + pageNumber) & (pages.length - 1)];
  }

  private void addPage(ByteBuffer page) {
    if (pageCount == pages.length) {
      ByteBuffer[] grown = new ByteBuffer[Math.max(4, 2 * pageCount)];
      for (int i = 0; i < pageCount; i++) {
        grown[i] = getPage(i);
      }
      pages = grown;
      firstPageIndex = 0;
    }
    pages[(firstPageIndex + pageCount++) & (pages.length - 1)] = page;
    lastPageFreeBytes = pageBytes;
  }
}
