package io.flotilla.kafka.network;

import io.netty.buffer.ByteBuf;

/** A response that keeps its position in the response order while later requests are processed. */
public abstract non-sealed class PipelinedResponse implements ResponseQueue.Entry {
  int requestBytes;
  boolean complete;

  /** Appends the frame, if the request has a response. Called on the event loop, once. */
  protected abstract void writeFrame(ByteBuf output);
}
