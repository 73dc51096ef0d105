package io.flotilla.node.cleaner;

import io.flotilla.common.log.RecordCompressor;
import io.flotilla.common.log.TopicService;
import io.flotilla.common.runtime.IoExecutor;
import io.flotilla.node.context.DiskSpaceMonitor;
import java.util.function.IntSupplier;

/** What the passes of one node share. {@code executor} runs all parsing and compression. */
record CleanerContext(
    TopicService catalog,
    RecordCompressor compressor,
    IoExecutor executor,
    IntSupplier formatVersion,
    DiskSpaceMonitor diskMonitor) {}
