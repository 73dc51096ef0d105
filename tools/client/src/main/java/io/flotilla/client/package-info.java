/** Light Kafka-protocol client. */
@NullMarked
package io.flotilla.client;

import org.jspecify.annotations.NullMarked;
