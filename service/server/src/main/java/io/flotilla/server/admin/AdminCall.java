package io.flotilla.server.admin;

import io.flotilla.catalog.admin.AdminRequest;
import tools.jackson.databind.node.ObjectNode;

/**
 * An admin request in HTTP form. {@link AdminRequestParser} is the inverse.
 *
 * @param path percent-encoded
 */
public record AdminCall(String method, String path, byte[] body) {
  /** Answers while the process runs. */
  public static final String LIVENESS_PATH = "/health/live";

  /** Answers with status 200 while the node serves clients, and with 503 otherwise. */
  public static final String READINESS_PATH = "/health/ready";

  /**
   * The node's clock in a response. A request that repeats a recent value counts as sent at that
   * time, so that it overwrites no later change, however long a proxy has held it.
   */
  public static final String TIME_HEADER = "flotilla-time-ms";

  /** In a retry, the caller's own measure of the time since its first attempt. */
  public static final String RETRY_HEADER = "flotilla-retry-ms";

  /** Present in a failure whose request has changed nothing, and never will. */
  public static final String NO_EFFECT_HEADER = "flotilla-no-effect";

  /** In the health checks of a node that has joined a cluster. */
  public static final String CLUSTER_ID_HEADER = "flotilla-cluster-id";

  public static AdminCall encodeRequest(AdminRequest request) {
    AdminRoute route = AdminRoutes.getRoute(request);
    return new AdminCall(
        route.method().name(),
        route
            .path()
            .formatPath(name -> AdminJson.MAPPER.valueToTree(request).required(name).asString()),
        route.hasBody() ? encodeBody(request) : new byte[0]);
  }

  /** Omits empty topic settings, because a node of format 3 rejects that field. */
  private static byte[] encodeBody(AdminRequest request) {
    ObjectNode body = AdminJson.MAPPER.valueToTree(request);
    if (body.get("settings") instanceof ObjectNode settings && settings.isEmpty()) {
      body.remove("settings");
    }
    return AdminJson.MAPPER.writeValueAsBytes(body);
  }

  public static AdminCall createGet(String path) {
    return new AdminCall("GET", path, new byte[0]);
  }
}
