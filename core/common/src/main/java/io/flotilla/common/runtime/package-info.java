/** Time, disk and network as deterministic code sees them. */
@NullMarked
package io.flotilla.common.runtime;

import org.jspecify.annotations.NullMarked;
