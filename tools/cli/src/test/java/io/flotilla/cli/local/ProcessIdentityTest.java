package io.flotilla.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flotilla.cli.local.ProcessIdentity.State;
import org.junit.jupiter.api.Test;

class ProcessIdentityTest {
  @Test
  void treatsReusedPidAsExited() {
    ProcessIdentity self = ProcessIdentity.findProcess(ProcessHandle.current().pid()).orElseThrow();

    assertThat(self.readState()).isEqualTo(State.RUNNING);
    assertThat(new ProcessIdentity(self.pid(), self.startTicks() - 1).readState())
        .isEqualTo(State.EXITED);
  }

  @Test
  void treatsKilledProcessAsExitedAlthoughItsParentNeverReapsIt() throws Exception {
    Process parent = new ProcessBuilder("sh", "-c", "sleep 60 & echo $!; exec sleep 60").start();
    try {
      long childPid = Long.parseLong(parent.inputReader().readLine());
      ProcessIdentity child = ProcessIdentity.findProcess(childPid).orElseThrow();

      ProcessHandle.of(childPid).orElseThrow().destroyForcibly();

      assertThat(child.readState()).isNotEqualTo(State.RUNNING);
      await().until(() -> child.readState() == State.EXITED);
    } finally {
      parent.destroyForcibly();
    }
  }
}
