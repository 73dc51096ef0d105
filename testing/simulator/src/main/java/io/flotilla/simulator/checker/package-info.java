/** The promises of the system, checked against what clients send and receive. */
@NullMarked
package io.flotilla.simulator.checker;

import org.jspecify.annotations.NullMarked;
