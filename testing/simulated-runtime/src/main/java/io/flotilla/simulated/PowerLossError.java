package io.flotilla.simulated;

/** Unwinds the code whose file operation triggered an armed power loss. */
public final class PowerLossError extends Error {
  PowerLossError() {
    super("Simulated power loss");
  }
}
