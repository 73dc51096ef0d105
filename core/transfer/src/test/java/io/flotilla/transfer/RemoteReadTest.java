package io.flotilla.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.log.RecordBatches;
import io.flotilla.simulated.Simulation;
import io.flotilla.storage.segment.ReadResult;
import io.flotilla.storage.segment.ReadResult.Status;
import io.flotilla.storage.segment.SegmentInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemoteReadTest {
  private final Simulation simulation = new Simulation(1);
  private final TestNode holder = new TestNode(simulation, 1);
  private final TestNode emptyNode = new TestNode(simulation, 2);
  private final TestNode silentNode = new TestNode(simulation, 3);
  private final TestNode reader = new TestNode(simulation, 4);
  private final SegmentInfo info = holder.createClosedSegment(1, 100);

  @Test
  void readFailsOverToTheSourceThatHasTheSegment() {
    silentNode.machine.losePower();
    ReadResult expected =
        holder.waitForResult(callback -> holder.store.readBatches(info, 70, 2000, callback));
    ReadResult result =
        readBatches(70, List.of(silentNode.nodeId, emptyNode.nodeId, holder.nodeId));
    assertThat(result.batches()).isNotEmpty().isEqualTo(expected.batches());
    assertThat(result.nextOffset()).isEqualTo(expected.nextOffset());
  }

  @Test
  void readWithoutAUsableSourceIsMissing() {
    silentNode.machine.losePower();
    assertThat(readBatches(0, List.of(3, 2)).status()).isEqualTo(Status.MISSING);
    assertThat(readBatches(0, List.of()).status()).isEqualTo(Status.MISSING);
  }

  @Test
  void offsetOutsideTheSegmentDoesNotStopTheSource() {
    assertThat(readBatches(info.endOffset(), List.of(1)).status()).isEqualTo(Status.MISSING);
    assertThat(readBatches(-1, List.of(1)).status()).isEqualTo(Status.MISSING);
  }

  @Test
  void timestampLookupReturnsTheBatch() {
    ReadResult result =
        reader.waitForResult(
            callback ->
                reader.transfer.readRemoteBatchAtTimestamp(
                    info, info.maxTimestamp(), List.of(1), callback));
    assertThat(RecordBatches.getMaxTimestamp(result.batches(), 0)).isEqualTo(info.maxTimestamp());
  }

  private ReadResult readBatches(long offset, List<Integer> sourceNodeIds) {
    return reader.waitForResult(
        callback -> reader.transfer.readRemoteBatches(info, offset, 2000, sourceNodeIds, callback));
  }
}
