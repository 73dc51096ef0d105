package io.flotilla.kafka.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.kafka.quota.QuotaTable;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The gaps that a connection reports to the pacing policy. */
class RequestGapTest implements BurstPacer.Policy {
  private static final class Response extends PipelinedResponse {
    @Override
    protected boolean hasSucceeded() {
      return true;
    }

    @Override
    protected void writeFrame(ByteBuf output) {}

    @Override
    protected void writeTimeoutFrame(ByteBuf output) {}
  }

  private final List<Long> gaps = new ArrayList<>();

  @Test
  void gapIncludesTheIdleTimeOfTheClientButNotASlowCommit() throws InterruptedException {
    Connection connection = createConnection();
    Thread.sleep(10);
    var response = new Response();
    connection.addPipelinedResponse(response, 100, /* batchCount= */ 1);
    Thread.sleep(10);
    long completionNanos = System.nanoTime();
    connection.completePipelinedResponse(response);
    var nextResponse = new Response();
    connection.addPipelinedResponse(nextResponse, 100, /* batchCount= */ 1);

    assertThat(gaps.get(0)).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(10));
    assertThat(gaps.get(1)).isBetween(0L, nextResponse.arrivalNanos - completionNanos);
  }

  @Override
  public boolean isPaced(long nowNanos) {
    return false;
  }

  @Override
  public void recordRequest(long nowNanos, long gapNanos) {
    gaps.add(gapNanos);
  }

  private Connection createConnection() {
    var channel = new EmbeddedChannel();
    ConnectionLimits limits = ConnectionLimits.createDefault(/* maxHeapBytes= */ 256 << 20);
    var group =
        new ConnectionGroup(
            channel.eventLoop(),
            Runnable::run,
            new BurstPacer(Runnable::run, () -> 0, this),
            limits,
            SharedBudgets.createBudgets(limits),
            new QuotaTable(List::of),
            /* groupCount= */ 1);
    return new Connection(
        channel, group, (_, _) -> null, /* predecessor= */ null, /* handover= */ null);
  }
}
