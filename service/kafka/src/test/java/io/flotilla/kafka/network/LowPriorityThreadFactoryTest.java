package io.flotilla.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class LowPriorityThreadFactoryTest {
  @Test
  void onlyTheNewThreadGetsAHigherNiceValue() throws Exception {
    int initialValue = readNiceValue();
    var task = new FutureTask<>(LowPriorityThreadFactoryTest::readNiceValue);

    new LowPriorityThreadFactory("test").newThread(task).start();

    assertThat(task.get()).isEqualTo(Math.min(initialValue + 5, 19));
    assertThat(readNiceValue()).isEqualTo(initialValue);
  }

  /** Returns field 19 of the calling thread's stat file, whose field 2 ends with a parenthesis. */
  private static int readNiceValue() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
