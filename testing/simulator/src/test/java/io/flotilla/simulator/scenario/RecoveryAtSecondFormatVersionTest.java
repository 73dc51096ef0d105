package io.flotilla.simulator.scenario;

/** A majority is lost before an upgrade from format version 2 is finished. */
final class RecoveryAtSecondFormatVersionTest extends PendingUpgradeScenarioBase {
  @Override
  int getFormatVersion() {
    return 2;
  }
}
