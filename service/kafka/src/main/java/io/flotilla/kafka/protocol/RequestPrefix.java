package io.flotilla.kafka.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.common.quota.ClientIdentity;
import io.netty.buffer.ByteBuf;

/** Reads single fields of a request that is not parsed yet, and can be incomplete or malformed. */
public final class RequestPrefix {
  /** The API key, the version and the correlation ID. */
  public static final int FIXED_BYTES = 8;

  private RequestPrefix() {}

  /** Returns the field at {@code index}, truncated. The parser refuses an invalid length later. */
  public static String getClientId(ByteBuf bytes, int index) {
    int availableBytes = bytes.writerIndex() - index - Short.BYTES;
    if (availableBytes < 0) {
      return "";
    }
    int length =
        Math.clamp(
            bytes.getShort(index), 0, Math.min(availableBytes, ClientIdentity.MAX_CLIENT_ID_BYTES));
    return bytes.toString(index + Short.BYTES, length, UTF_8);
  }

  /** Consumes a Produce request, and returns its timeout, or 0 if it expects no response. */
  public static int readProduceTimeoutMillis(ByteBuf request) {
    try {
      var header = new WireReader(request, /* flexible= */ false);
      short unusedApiKey = header.readShort();
      short version = header.readShort();
      int unusedCorrelationId = header.readInt();
      var reader = new WireReader(request, Api.PRODUCE.isFlexible(version));
      reader.skipHeaderRemainder();
      String unusedTransactionalId = reader.readNullableName();
      return reader.readShort() == 0 ? 0 : reader.readInt();
    } catch (InvalidRequestException _) {
      return 0;
    }
  }
}
