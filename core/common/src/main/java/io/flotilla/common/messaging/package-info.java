/** Typed one-way messages and calls between nodes. */
@NullMarked
package io.flotilla.common.messaging;

import org.jspecify.annotations.NullMarked;
