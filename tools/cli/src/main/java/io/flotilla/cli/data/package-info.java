/** Commands that append and read records through the Kafka protocol. */
@NullMarked
package io.flotilla.cli.data;

import org.jspecify.annotations.NullMarked;
