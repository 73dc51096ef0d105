/** Faults of the network, processes, clocks and disks. */
@NullMarked
package io.flotilla.simulator.fault;

import org.jspecify.annotations.NullMarked;
