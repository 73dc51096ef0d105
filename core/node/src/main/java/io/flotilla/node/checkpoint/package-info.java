/** Publication of manifests, and release of the WAL files and segments that none needs. */
@NullMarked
package io.flotilla.node.checkpoint;

import org.jspecify.annotations.NullMarked;
