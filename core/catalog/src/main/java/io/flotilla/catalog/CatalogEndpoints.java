package io.flotilla.catalog;

import static io.flotilla.cluster.protocol.Topology.CATALOG_GROUP_ID;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.controller.RequestFence;
import io.flotilla.catalog.controller.TopicChanges;
import io.flotilla.catalog.controller.TopicCreation;
import io.flotilla.cluster.GroupClient;
import io.flotilla.cluster.protocol.GroupResponse;
import io.flotilla.common.codec.Codec;
import io.flotilla.common.messaging.Endpoint;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.runtime.Lane;
import io.flotilla.common.security.Authorization;
import io.flotilla.schema.Since;
import org.jspecify.annotations.Nullable;

/** The endpoints between an {@link AdminClient} and the catalog's leader. */
final class CatalogEndpoints {
  /**
   * {@code request} is in the encoding of its {@link LeaderEndpoint#endpoint}. The leader runs it
   * only while its own policy grants {@code authorization}.
   *
   * @param abandonedNanos if positive, the sender can have left a proxy this long before the fence
   */
  record FencedRequest(
      RequestFence fence,
      byte[] request,
      @Since(5) @Nullable Authorization authorization,
      @Since(5) long abandonedNanos) {}

  /**
   * A request whose result comes from the catalog's leader as {@link GroupResponse.Encoded}. {@link
   * FencedCaller} sends a request that changes state to {@code fencedEndpoint}.
   */
  record LeaderEndpoint<Q, R>(
      Endpoint<Q, GroupResponse> endpoint,
      Endpoint<FencedRequest, GroupResponse> fencedEndpoint,
      Codec<R> resultCodec) {
    static <Q, R> LeaderEndpoint<Q, R> create(
        String name, Lane lane, Class<Q> requestType, Class<R> resultType) {
      return new LeaderEndpoint<>(
          Endpoint.create(name, lane, requestType, GroupResponse.class),
          Endpoint.create(name + "-fenced", lane, FencedRequest.class, GroupResponse.class),
          Codec.create(resultType));
    }

    /** {@code callback} gets null if no leader has answered within {@code timeoutNanos}. */
    void callLeader(
        GroupClient client, Q request, long timeoutNanos, Messenger.Callback<R> callback) {
      client.call(
          CATALOG_GROUP_ID,
          endpoint,
          request,
          timeoutNanos,
          response -> callback.handleResponse(decodeResult(response)));
    }

    @Nullable R decodeResult(@Nullable GroupResponse response) {
      return response instanceof GroupResponse.Encoded(byte[] bytes)
          ? resultCodec.decode(bytes)
          : null;
    }
  }

  record TopologyVersion(long version) {}

  static final LeaderEndpoint<AdminRequest, AdminResponse> ADMIN =
      LeaderEndpoint.create("catalog-admin", Lane.BULK, AdminRequest.class, AdminResponse.class);

  static final LeaderEndpoint<TopicCreation.Request, TopicCreation.Response> CREATE_TOPICS =
      LeaderEndpoint.create(
          "catalog-create-topics",
          Lane.BULK,
          TopicCreation.Request.class,
          TopicCreation.Response.class);

  static final LeaderEndpoint<TopicChanges.Request, TopicChanges.Response> CHANGE_TOPICS =
      LeaderEndpoint.create(
          "catalog-change-topics",
          Lane.BULK,
          TopicChanges.Request.class,
          TopicChanges.Response.class);

  static final LeaderEndpoint<Endpoint.Empty, TopologyVersion> TOPOLOGY_VERSION =
      LeaderEndpoint.create(
          "catalog-topology-version", Lane.CONTROL, Endpoint.Empty.class, TopologyVersion.class);

  static final LeaderEndpoint<Endpoint.Empty, RequestFence> ISSUE_FENCE =
      LeaderEndpoint.create(
          "catalog-issue-fence", Lane.CONTROL, Endpoint.Empty.class, RequestFence.class);

  /** Served by every node. */
  static final Endpoint<Endpoint.Empty, Endpoint.Empty> PING =
      Endpoint.create("catalog-ping", Lane.CONTROL, Endpoint.Empty.class, Endpoint.Empty.class)
          .withoutVersion();

  private CatalogEndpoints() {}
}
