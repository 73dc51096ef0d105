# Three scenarios depended on their schedule

**Symptom.** `CatalogRollbackScenarioTest` failed once, and `ProducerMemoryTest` failed after unrelated changes.

**Wrong guess.** That the simulation was not deterministic, for example through an identity hash code. Two JVMs with different
hash code generators printed the same 5,250 lines for the first test. But any change to the sources changes the schedule of a fixed seed, so a test
that fails for 1 seed in 3 fails after 1 change in 3. More seeds showed the causes. None was a fault of the product.

| Test | Failed | Cause | Change | Failed afterwards |
| --- | --- | --- | --- | --- |
| `CatalogRollbackScenarioTest` | 2 of 840 runs (40 seeds) | The snapshots started at the instant of the crash. A frame of the crashed leader was still in flight, and exposed the rollback that the test needs to stay unnoticed | `MemorySnapshots` waits 1 ms | 0 of 840 |
| `UnnoticedRollbackTest.lateStartCounterSuspendsActiveVoter` | 1 of 4 seeds, after that change | An election fell into the 100 ms before the voter's next registration with the catalog. That is the [known loss](../../decisions/one-rule-after-a-reboot.md#what-remains) while no voter of the catalog answers | The other voter gets no frame for 200 ms | 0 of 30 |
| `ProducerMemoryTest.onlyIdleProducersExpireToMakeRoom` | 4 of 12 seeds | The idle producers had started over several attempts. Expiry ends once there is room, so up to 3,000 of them stayed | All exceed the limit at once, and the row count must be exact | 0 of 12 |

The other eight tests of `ProducerMemoryTest` passed 12 seeds each.
