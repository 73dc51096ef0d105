/** A server that only acknowledges: the cost of the Kafka layer and the sockets alone. */
@NullMarked
package io.flotilla.kafka.floor;

import org.jspecify.annotations.NullMarked;
