/** Backups and restores, as clients of a cluster. */
@NullMarked
package io.flotilla.backup;

import org.jspecify.annotations.NullMarked;
