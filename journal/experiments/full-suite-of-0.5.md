# The full suite of release 0.5

**Question.** Do the system tests outside CI pass on 0.5, and where are the limits of a cluster under load? The development machine has 8 cores.
These tests took 85 minutes on 32, and several start dozens of nodes or ten times a case's load, so they run on one machine with 32 cores.
