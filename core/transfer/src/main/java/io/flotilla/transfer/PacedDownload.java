package io.flotilla.transfer;

/** A download as {@link DownloadScheduler} sees it. */
interface PacedDownload extends Download {
  /** Returns whether there can be something to request. It takes constant time. */
  boolean hasUnrequestedBytes();

  /**
   * Sends one request through {@link DownloadScheduler#call}, or returns false if it can send none
   * now. It must not run the download's callback.
   */
  boolean sendRequest();
}
