/** Fetch with its sessions, and the lookups of offsets. */
@NullMarked
package io.flotilla.kafka.fetch;

import org.jspecify.annotations.NullMarked;
