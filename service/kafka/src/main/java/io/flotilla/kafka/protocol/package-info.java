/** The served APIs and the primitive types of the Kafka wire format. */
@NullMarked
package io.flotilla.kafka.protocol;

import org.jspecify.annotations.NullMarked;
