/** The discovery of API versions, brokers, topics and leaders. */
@NullMarked
package io.flotilla.kafka.metadata;

import org.jspecify.annotations.NullMarked;
