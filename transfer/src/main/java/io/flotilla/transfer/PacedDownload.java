package io.flotilla.transfer;

/** A download as {@link DownloadScheduler} sees it. */
interface PacedDownload extends Download {
  /**
   * Sends one request for about {@code chunkBytes} through {@link DownloadScheduler#call}, or
   * returns false if it can send none now. It must not run the download's callback.
   */
  boolean sendRequest(int chunkBytes);
}
