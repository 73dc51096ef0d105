/** Simulated clients and operators. */
@NullMarked
package io.flotilla.simulator.workload;

import org.jspecify.annotations.NullMarked;
