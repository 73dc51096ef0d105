/** Follows a Kafka or Flotilla cluster at its offsets, as a client of both clusters. */
@NullMarked
package io.flotilla.mirror;

import org.jspecify.annotations.NullMarked;
