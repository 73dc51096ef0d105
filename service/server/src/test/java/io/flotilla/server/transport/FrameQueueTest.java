package io.flotilla.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameQueueTest {
  @Test
  void waiterRunsWhenTheEarlierFramesAreTakenOrCleared() {
    var queue = new FrameQueue();
    List<String> completions = new ArrayList<>();
    queue.awaitRemoval(() -> completions.add("empty"));
    for (String name : List.of("taken", "cleared")) {
      queue.addFrame(new byte[FrameQueue.CHUNK_BYTES]);
      queue.awaitRemoval(() -> completions.add(name));
    }

    queue.takeChunk(ByteBufAllocator.DEFAULT).release();
    assertThat(completions).containsExactly("empty");
    queue.takeChunk(ByteBufAllocator.DEFAULT).release();
    assertThat(completions).containsExactly("empty", "taken");
    queue.clear();
    assertThat(completions).containsExactly("empty", "taken", "cleared");
  }
}
