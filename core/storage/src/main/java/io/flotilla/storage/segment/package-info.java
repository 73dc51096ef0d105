/**
 * Per-partition files of applied record batches. A segment is Kafka batches back to back and, once
 * closed, a footer with its block index. Its bytes depend only on the log, so every copy in the
 * cluster is a prefix of the same byte string.
 */
@NullMarked
package io.flotilla.storage.segment;

import org.jspecify.annotations.NullMarked;
