/** Consumer groups: coordinators, members and committed offsets. */
@NullMarked
package io.flotilla.kafka.group;

import org.jspecify.annotations.NullMarked;
