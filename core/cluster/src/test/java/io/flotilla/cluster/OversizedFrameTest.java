package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Transport;
import io.flotilla.simulated.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OversizedFrameTest {
  record Request(byte[] padding, int responseBytes) {}

  record Response(byte[] padding) {}

  private static final Endpoint<Request, Response> ENDPOINT =
      Endpoint.create("test", Lane.BULK, Request.class, Response.class);

  private final Simulation simulation = new Simulation(1);

  @ParameterizedTest(name = "requestBytes={0} responseBytes={1}")
  @CsvSource({Transport.MAX_FRAME_BYTES + ", 1", "1, " + Transport.MAX_FRAME_BYTES})
  void oversizedFrameFailsOnlyItsCallBeforeTheTimeout(int requestBytes, int responseBytes) {
    Messenger caller = startNode(1);
    startNode(2)
        .serve(
            ENDPOINT,
            (_, request, responder) ->
                responder.accept(new Response(new byte[request.responseBytes()])));
    caller.setAddress(2, TestCluster.getAddress(2));

    assertThat(callPeer(caller, new Request(new byte[requestBytes], responseBytes))).isNull();
    assertThat(callPeer(caller, new Request(new byte[1], 1)).padding()).hasSize(1);
  }

  private Messenger startNode(int nodeId) {
    String address = TestCluster.getAddress(nodeId);
    Messenger messenger =
        Messenger.create(nodeId, address, simulation.createMachine(address).startProcess());
    messenger.setClusterId(1);
    return messenger;
  }

  private Response callPeer(Messenger caller, Request request) {
    List<Response> responses = new ArrayList<>();
    caller.call(2, ENDPOINT, request, SECONDS.toNanos(60), responses::add);
    simulation.runUntil(() -> !responses.isEmpty(), SECONDS.toNanos(1));
    return responses.getFirst();
  }
}
