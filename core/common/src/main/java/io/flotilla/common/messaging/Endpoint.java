package io.flotilla.common.messaging;

import io.flotilla.common.codec.Codec;
import io.flotilla.common.runtime.Lane;

/**
 * A kind of peer request.
 *
 * @param name unique in the product; its hash code identifies the endpoint on the wire
 * @param unversioned whether requests have the lowest format version that represents them, instead
 *     of the cluster's
 */
public record Endpoint<Q, R>(
    String name, Lane lane, Codec<Q> requestCodec, Codec<R> responseCodec, boolean unversioned) {
  /** The payload of a request or response without content. */
  public record Empty() {}

  public static <Q, R> Endpoint<Q, R> create(
      String name, Lane lane, Class<Q> requestType, Class<R> responseType) {
    return new Endpoint<>(
        name,
        lane,
        Codec.create(requestType),
        Codec.create(responseType),
        /* unversioned= */ false);
  }

  /** Creates an endpoint for {@link Messenger#send}. */
  public static <Q> Endpoint<Q, Empty> createOneWay(String name, Lane lane, Class<Q> messageType) {
    return create(name, lane, messageType, Empty.class);
  }

  /** Returns an endpoint that also reaches a node whose release the cluster's version excludes. */
  public Endpoint<Q, R> withoutVersion() {
    return new Endpoint<>(name, lane, requestCodec, responseCodec, /* unversioned= */ true);
  }
}
