/** Requests that a node passes to the leader of their partition. */
@NullMarked
package io.flotilla.node.forward;

import org.jspecify.annotations.NullMarked;
