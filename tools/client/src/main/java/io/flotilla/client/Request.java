package io.flotilla.client;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** One attempt on a {@link Connection}. Exactly one of the handlers is called. */
interface Request {
  ApiKeys getApiKey();

  short getVersion();

  int estimateBodyBytes();

  void writeBody(ByteBuf output);

  /** Returns how long the server may delay the response on purpose. */
  default long getServerWaitNanos() {
    return 0;
  }

  /** Returns a partition whose leader this request was sent to, if there is one. */
  default @Nullable Partition getRoutingPartition() {
    return null;
  }

  /** {@code response} may refer to a buffer that is valid only during the call. */
  void handleResponse(ApiMessage response);

  /** {@code written} is false if no byte of the request can have reached the server. */
  void handleFailure(String reason, boolean written);

  /** As {@link #handleFailure}, after a failed authentication, which a retry would only repeat. */
  default void handleRefusal(String reason, boolean written) {
    handleFailure(reason, written);
  }
}
