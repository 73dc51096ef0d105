package io.flotilla.transfer;

import org.jspecify.annotations.Nullable;

/** Receives the outcome of {@link SegmentTransfer#fetchBlob}. */
public interface BlobCallback {
  /** {@code blob} is null if the download failed. */
  void handleBlob(byte @Nullable [] blob);
}
