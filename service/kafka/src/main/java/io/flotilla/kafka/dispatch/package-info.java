/** Creates the handlers, and passes each request to the handler of its API. */
@NullMarked
package io.flotilla.kafka.dispatch;

import org.jspecify.annotations.NullMarked;
