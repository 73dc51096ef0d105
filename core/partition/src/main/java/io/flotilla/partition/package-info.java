/** State machine of a data group. */
@NullMarked
package io.flotilla.partition;

import org.jspecify.annotations.NullMarked;
