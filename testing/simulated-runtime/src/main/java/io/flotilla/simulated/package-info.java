/** Seeded scheduler, file system and network for deterministic tests. */
@NullMarked
package io.flotilla.simulated;

import org.jspecify.annotations.NullMarked;
