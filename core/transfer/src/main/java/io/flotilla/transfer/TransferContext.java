package io.flotilla.transfer;

import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.common.runtime.Scheduler;

/** What the downloads and remote reads of one node share. {@code executor} verifies chunks. */
record TransferContext(
    Scheduler scheduler,
    Messenger messenger,
    IoExecutor executor,
    TransferOptions options,
    SourceHealth health,
    DownloadScheduler downloads) {}
