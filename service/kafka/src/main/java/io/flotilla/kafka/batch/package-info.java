/** Validation of the record batches that clients send. */
@NullMarked
package io.flotilla.kafka.batch;

import org.jspecify.annotations.NullMarked;
