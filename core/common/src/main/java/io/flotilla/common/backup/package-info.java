/** The requests with which backups and restores read and fill a cluster, and their execution. */
@NullMarked
package io.flotilla.common.backup;

import org.jspecify.annotations.NullMarked;
