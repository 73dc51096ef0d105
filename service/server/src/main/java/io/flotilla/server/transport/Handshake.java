package io.flotilla.server.transport;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The first frame of a connection: magic (4 bytes), protocol version (4) and the sender's
 * advertised address. The cluster ID is in every later frame, because a connection can be older
 * than the cluster. So is the format version, which can rise during a connection: the protocol
 * version describes only the handshake and the framing.
 */
final class Handshake {
  static final int MAX_BYTES = 512;

  private static final int MAGIC = 0x464c5450; // "FLTP"
  private static final int PROTOCOL_VERSION = 1;
  private static final int HEADER_BYTES = 8;

  private Handshake() {}

  static byte[] encodeFrame(String senderAddress) {
    byte[] addressBytes = senderAddress.getBytes(StandardCharsets.US_ASCII);
    byte[] frame = new byte[HEADER_BYTES + addressBytes.length];
    ByteBuffer.wrap(frame).putInt(MAGIC).putInt(PROTOCOL_VERSION).put(addressBytes);
    return frame;
  }

  static String decodeSenderAddress(byte[] frame) throws ProtocolException {
    ByteBuffer source = ByteBuffer.wrap(frame);
    if (frame.length < HEADER_BYTES || source.getInt() != MAGIC) {
      throw new ProtocolException("The handshake is not that of a Flotilla node");
    }
    int version = source.getInt();
    if (version != PROTOCOL_VERSION) {
      throw new ProtocolException(
          "Unsupported peer protocol: version=%d supportedVersion=%d"
              .formatted(version, PROTOCOL_VERSION));
    }
    String address = StandardCharsets.US_ASCII.decode(source).toString();
    if (HostAndPort.parseAddress(address).isEmpty()) {
      throw new ProtocolException("The sender address of the handshake is not HOST:PORT");
    }
    return address;
  }
}
