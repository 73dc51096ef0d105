/** Deterministic simulation of a whole cluster. */
@NullMarked
package io.flotilla.simulator;

import org.jspecify.annotations.NullMarked;
