/** Write-ahead log, segments and manifests. */
@NullMarked
package io.flotilla.storage;

import org.jspecify.annotations.NullMarked;
