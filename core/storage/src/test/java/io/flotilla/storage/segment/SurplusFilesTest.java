package io.flotilla.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.simulated.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SurplusFilesTest {
  @Test
  void listsOnlySurplusFilesWithTheirPartitions() throws IOException {
    var disk = new SimulatedDisk(1);
    disk.createDirectory("segments");
    for (String name :
        List.of("7-0-1.segment", "7-0-2.segment.surplus", "8-5-3.segment.2.surplus", "a.surplus")) {
      disk.open("segments/" + name).close();
    }

    assertThat(SurplusFiles.listFiles(disk))
        .isEqualTo(
            Map.of("segments/7-0-2.segment.surplus", 7, "segments/8-5-3.segment.2.surplus", 8));
  }
}
