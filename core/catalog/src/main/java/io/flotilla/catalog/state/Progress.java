package io.flotilla.catalog.state;

/** How much of its plan an operation has carried out. */
public record Progress(int partitionCount, int partitionsMoved, long bytesTotal, long bytesCopied) {
  public static final Progress NONE = new Progress(0, 0, 0, 0);
}
