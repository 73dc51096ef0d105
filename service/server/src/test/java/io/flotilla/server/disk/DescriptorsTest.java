package io.flotilla.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.runtime.OpenFileLimits;
import io.flotilla.node.context.NodeTuning;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DescriptorsTest {
  @ParameterizedTest
  @ValueSource(ints = {1024, 4096, 16_384, 1_048_576})
  void limitsLeaveAQuarterOfTheDescriptors(int totalCount) {
    var limits = new OpenFileLimits(totalCount);
    assertThat(
            NodeTuning.createDefault(4L << 30, limits).store().maxOpenFiles()
                + limits.getClientConnectionCount()
                + limits.getAdminConnectionCount()
                + limits.getPeerHandshakeCount())
        .isLessThanOrEqualTo(totalCount / 4 * 3);
  }

  @Test
  void openWaitsUntilADescriptorIsAvailable() throws IOException {
    var attemptCount = new AtomicInteger();
    int result =
        Descriptors.openWhenAvailable(
            () -> {
              if (attemptCount.incrementAndGet() < 3) {
                throw new FileSystemException("segments", null, "Too many open files");
              }
              return attemptCount.get();
            });
    assertThat(result).isEqualTo(3);
  }
}
