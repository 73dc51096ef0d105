package io.flotilla.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.runtime.Transport;
import io.flotilla.simulated.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OversizedFrameTest {
  record Request(byte[] padding, int responseBytes) {}

  record Response(byte[] padding) {}

  private static final Endpoint<Request, Response> ENDPOINT =
      Endpoint.create("test", Lane.BULK, Request.class, Response.class);

  private final Simulation simulation = new Simulation(1);
  private final List<Response> responses = new ArrayList<>();
  private final Messenger caller = startNode(1);
  private final Messenger server = startNode(2);

  @BeforeEach
  void serveEndpoint() {
    server.serveDiscovery(
        ENDPOINT,
        (_, request, responder) ->
            responder.accept(new Response(createBytes(request.responseBytes()))));
  }

  @Test
  void nodeOutsideTheClusterGetsOversizedResponseInParts() {
    caller.setClusterId(Messenger.NO_CLUSTER);
    startCall(1, Transport.MAX_FRAME_BYTES);
    waitForResponses(1);

    assertThat(Arrays.equals(responses.getFirst().padding, createBytes(Transport.MAX_FRAME_BYTES)))
        .isTrue();
  }

  @ParameterizedTest(name = "requestBytes={0} responseBytes={1}")
  @CsvSource({Transport.MAX_FRAME_BYTES + ", 1", "1, " + Transport.MAX_FRAME_BYTES})
  void thirdOversizedFrameFailsOnlyItsCallBeforeTheTimeout(int requestBytes, int responseBytes) {
    for (int i = 0; i < 3; i++) {
      startCall(requestBytes, responseBytes);
    }
    waitForResponses(3);
    assertThat(responses.stream().filter(Objects::isNull).count()).isOne();

    responses.clear();
    startCall(requestBytes, responseBytes);
    waitForResponses(1);
    assertThat(responses.getFirst().padding.length).isEqualTo(responseBytes);
  }

  @Test
  void oversizedRequestOfAnotherClusterIsRefused() {
    caller.setClusterId(2);
    startCall(Transport.MAX_FRAME_BYTES, 1);
    waitForResponses(1);

    assertThat(responses).containsOnlyNulls();
  }

  private static byte[] createBytes(int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    new SplittableRandom(sizeBytes).nextBytes(bytes);
    return bytes;
  }

  private Messenger startNode(int nodeId) {
    String address = TestCluster.getAddress(nodeId);
    Messenger messenger =
        Messenger.create(nodeId, address, simulation.createMachine(address).startProcess());
    messenger.setClusterId(1);
    return messenger;
  }

  private void startCall(int requestBytes, int responseBytes) {
    var request = new Request(new byte[requestBytes], responseBytes);
    caller.callAddress(
        TestCluster.getAddress(2), ENDPOINT, request, SECONDS.toNanos(60), responses::add);
  }

  private void waitForResponses(int expectedCount) {
    simulation.runUntil(() -> responses.size() == expectedCount, SECONDS.toNanos(10));
  }
}
