/** Disk space that a node allocates in advance, and releases when its file system is full. */
@NullMarked
package io.flotilla.storage.reserve;

import org.jspecify.annotations.NullMarked;
