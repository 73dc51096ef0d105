/** Deterministic core of a node. */
@NullMarked
package io.flotilla.node;

import org.jspecify.annotations.NullMarked;
