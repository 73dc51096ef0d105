package io.flotilla.simulator.scenario;

/** The restored majority has also forgotten a term, and writes other entries in it. */
final class ReusedTermScenarioTest extends DivergenceScenarioTest {
  @Override
  boolean isTermReused() {
    return true;
  }
}
