package io.flotilla.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.flotilla.cluster.protocol.ControlEndpoints;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.simulated.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** The byte stream of a peer connection, down to the dispatch of its messages. */
class PeerFrameFuzzTest {
  private static final int MAX_FRAME_BYTES = 4 << 20;
  private static final long CLUSTER_ID = 7;

  static Stream<byte[]> listSeeds() {
    byte[] message =
        ControlEndpoints.DELETE_REPLICA
            .requestCodec()
            .encode(new ControlEndpoints.DeleteReplica(1, 2, 3), 28);
    ByteBuffer.wrap(message)
        .putLong(CLUSTER_ID)
        .putInt(2)
        .putInt(1)
        .putInt(ControlEndpoints.DELETE_REPLICA.name().hashCode())
        .putLong(5);
    return Stream.of(Handshake.encodeFrame("host:1"), Handshake.encodeFrame("[::1]:9440"), message)
        .flatMap(frame -> Stream.of(frame, encodeStream(frame)));
  }

  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "60s")
  void deliversOrRefusesFrames(byte[] input) throws ProtocolException {
    if (input == null) {
      return;
    }
    int readBytes = 1 + input.length % 13;
    assertThat(decodeStream(encodeStream(input), readBytes)).containsExactly(input);
    dispatchFrame(input);
    try {
      decodeStream(input, readBytes);
    } catch (ProtocolException _) {
      // The connection is closed.
    }
    try {
      assertThat(HostAndPort.parseAddress(Handshake.decodeSenderAddress(input))).isPresent();
    } catch (ProtocolException _) {
      // The connection is closed.
    }
  }

  private static void dispatchFrame(byte[] frame) {
    Messenger messenger =
        Messenger.create(1, "host:1", new Simulation(1).createMachine("host:1").startProcess());
    messenger.setClusterId(CLUSTER_ID);
    messenger.serve(
        ControlEndpoints.DELETE_REPLICA,
        (_, _, _) -> assertThat(ByteBuffer.wrap(frame).getLong()).isEqualTo(CLUSTER_ID));
    messenger.handleFrame("host:2", frame);
  }

  private static byte[] encodeStream(byte[] frame) {
    return ByteBuffer.allocate(FrameQueue.HEADER_BYTES + frame.length)
        .putInt(frame.length)
        .putInt(FrameQueue.computeChecksum(frame))
        .put(frame)
        .array();
  }

  private static List<byte[]> decodeStream(byte[] bytes, int readBytes) throws ProtocolException {
    FrameDecoder decoder = new FrameDecoder();
    List<byte[]> frames = new ArrayList<>();
    for (ByteBuf stream = Unpooled.wrappedBuffer(bytes); stream.isReadable(); ) {
      ByteBuf source = stream.readSlice(Math.min(stream.readableBytes(), readBytes));
      while (source.isReadable()) {
        byte[] frame = decoder.readFrame(source, MAX_FRAME_BYTES);
        if (frame != null) {
          frames.add(frame);
        }
      }
    }
    return frames;
  }
}
