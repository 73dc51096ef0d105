/** Produce and InitProducerId: parsing, validation, and the error codes that each client needs. */
@NullMarked
package io.flotilla.kafka.produce;

import org.jspecify.annotations.NullMarked;
