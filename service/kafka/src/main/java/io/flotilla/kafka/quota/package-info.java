/** Measures what clients use, and tells how long their quotas make them wait. */
@NullMarked
package io.flotilla.kafka.quota;

import org.jspecify.annotations.NullMarked;
