/** The steps of a move: the seal, the activation, and the copy and adoption of the history. */
@NullMarked
package io.flotilla.node.move;

import org.jspecify.annotations.NullMarked;
