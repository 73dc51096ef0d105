/**
 * Safety rules that are checked on the replicas' state and messages. Redundancy hides most
 * violations of one rule from clients, so these fail long before a promise is broken.
 */
@NullMarked
package io.flotilla.simulator.invariant;

import org.jspecify.annotations.NullMarked;
