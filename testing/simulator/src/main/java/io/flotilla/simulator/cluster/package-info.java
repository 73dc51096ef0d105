/** The simulated machines, their nodes and the connections of clients. */
@NullMarked
package io.flotilla.simulator.cluster;

import org.jspecify.annotations.NullMarked;
