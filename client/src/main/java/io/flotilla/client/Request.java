package io.flotilla.client;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** One attempt on a {@link Connection}. Exactly one of the two handlers is called. */
interface Request {
  ApiKeys getApiKey();

  short getVersion();

  int estimateBodyBytes();

  void writeBody(ByteBuf output);

  /** Returns how long the server may delay the response on purpose. */
  default long getServerWaitNanos() {
    return 0;
  }

  /** {@code response} may refer to a buffer that is valid only during the call. */
  void handleResponse(ApiMessage response);

  /** {@code written} is false if no byte of the request can have reached the server. */
  void handleFailure(String reason, boolean written);
}
