/** Server side of the Kafka wire protocol. */
@NullMarked
package io.flotilla.kafka;

import org.jspecify.annotations.NullMarked;
