package io.flotilla.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.schema.Since;
import io.flotilla.simulated.SimulatedProcess;
import io.flotilla.simulated.Simulation;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pins the bytes that surround the encoded values on a peer connection. */
final class FrameLayoutTest {
  private record Message(int number) {}

  private record ExtendedMessage(@Since(4) int number) {}

  private static final Endpoint<Message, Endpoint.Empty> ENDPOINT =
      Endpoint.createOneWay("ab", Lane.CONTROL, Message.class);
  private static final String HEADER =
      "0000000000000009" + "00000001" + "00000002" + "00000c21" + "0000000000000000";

  private final SimulatedProcess process = new Simulation(1).createMachine("a:1").startProcess();

  @Test
  void keepsTheHandshake() {
    assertThat(HexFormat.of().formatHex(Handshake.encodeFrame("a:1")))
        .isEqualTo("464c5450" + "00000001" + "613a31");
  }

  @Test
  void sendsFramesInTheClusterVersion() {
    List<String> frames = new ArrayList<>();
    process.setSendListener(frame -> frames.add(HexFormat.of().formatHex(frame)));
    Messenger messenger = createMessenger(1);
    messenger.setAddress(2, "b:1");
    messenger.send(2, ENDPOINT, new Message(7));
    messenger.raiseFormatVersion(4);
    messenger.send(2, ENDPOINT, new Message(7));
    assertThat(frames)
        .containsExactly(
            HEADER + "f1464c5456a59c03" + "00000007", HEADER + "f1464c5456a59c04" + "00000007");
  }

  @Test
  void sendsNoFrameAboveTheClusterVersion() {
    var endpoint = Endpoint.createOneWay("extended", Lane.CONTROL, ExtendedMessage.class);
    List<byte[]> frames = new ArrayList<>();
    process.setSendListener(frames::add);
    Messenger messenger = createMessenger(1);
    messenger.setAddress(2, "b:1");
    messenger.send(2, endpoint, new ExtendedMessage(7));
    assertThat(frames).isEmpty();
    messenger.raiseFormatVersion(4);
    messenger.send(2, endpoint, new ExtendedMessage(7));
    assertThat(frames).hasSize(1);
  }

  @Test
  void learnsOnlyASupportedVersionOfItsOwnClusterBeforeHandlingTheFrame() {
    Messenger messenger = createMessenger(2);
    List<Integer> versions = new ArrayList<>();
    messenger.serve(ENDPOINT, (_, _, _) -> versions.add(messenger.getFormatVersion()));
    for (String start :
        List.of(
            "01" + HEADER.substring(2) + "f1464c5456a59c04",
            HEADER + "f1464c5456a59c63",
            HEADER,
            HEADER + "f1464c5456a59c02",
            HEADER + "f1464c5456a59c03",
            HEADER + "f1464c5456a59c04",
            HEADER + "f1464c5456a59c03")) {
      messenger.handleFrame("b:1", HexFormat.of().parseHex(start + "00000007"));
    }
    assertThat(versions).containsExactly(3, 4, 4);
  }

  private Messenger createMessenger(int nodeId) {
    Messenger messenger = Messenger.create(nodeId, "a:1", process);
    messenger.setClusterId(9);
    return messenger;
  }
}
