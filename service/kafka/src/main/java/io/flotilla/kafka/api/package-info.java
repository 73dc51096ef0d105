/**
 * What the handlers of all Kafka APIs share. Handlers run on the event loop of their connection.
 */
@NullMarked
package io.flotilla.kafka.api;

import org.jspecify.annotations.NullMarked;
