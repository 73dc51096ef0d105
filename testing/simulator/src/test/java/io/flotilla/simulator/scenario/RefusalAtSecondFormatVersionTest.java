package io.flotilla.simulator.scenario;

final class RefusalAtSecondFormatVersionTest extends RefusedOperationTest {
  @Override
  int getFormatVersion() {
    return 2;
  }
}
