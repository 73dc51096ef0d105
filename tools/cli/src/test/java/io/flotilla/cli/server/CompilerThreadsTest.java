package io.flotilla.cli.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompilerThreadsTest {
  @TempDir Path taskDirectory;

  @Test
  void c1IsIdleUnlessOneOfItsThreadsIsRunnable() throws IOException {
    writeStat(1, "java", 'R');
    writeStat(2, "C2 CompilerThre", 'R');
    writeStat(3, "C1 CompilerThre", 'S');
    writeStat(4, "C1 CompilerThre", 'R');
    var threads = new CompilerThreads(taskDirectory);
    assertThat(threads.isC1Idle()).isFalse();
    threads.waitUntilC1IsIdle(); // Times out.

    writeStat(4, "C1 CompilerThre", 'S');

    assertThat(threads.isC1Idle()).isTrue();
  }

  private void writeStat(int threadId, String name, char state) throws IOException {
    Path thread = Files.createDirectories(taskDirectory.resolve(Integer.toString(threadId)));
    Files.writeString(thread.resolve("stat"), "%d (%s) %c 1 1".formatted(threadId, name, state));
  }
}
