/**
 * The write-ahead log of a node and its marker.
 *
 * <p>The directory {@code wal} of the data disk holds numbered files and the file {@code head},
 * which names the first file that is not released. A numbered file is a series of batches, each the
 * unit of one fsync. Recovery relies on three rules:
 *
 * <ul>
 *   <li>A batch starts on a new block, so a torn write cannot damage an earlier batch.
 *   <li>A batch is written only after its predecessor is synced, so a valid batch header proves
 *       that everything before it was durable.
 *   <li>Checksums cover the file number, and each process writes only under new file numbers, so
 *       neither recycled contents nor a torn batch can become valid later.
 * </ul>
 */
@NullMarked
package io.flotilla.storage.wal;

import org.jspecify.annotations.NullMarked;
