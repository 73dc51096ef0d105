package io.flotilla.simulator.fault;

/** A kind of fault. Several faults, of the same kind too, can be in effect together. */
interface Fault {
  /** Starts one instance, and returns the action that ends it. */
  Runnable inject();
}
