package io.flotilla.server.admin;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.common.log.ClusterView;
import io.flotilla.common.security.Role;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@link AdminRoutes}.
 *
 * @param audited whether calls are written to the audit log
 * @param defaults the values of the optional fields of the body, by JSON name
 */
record AdminRoute(
    HttpMethod method,
    PathTemplate path,
    Role role,
    boolean audited,
    Map<String, Supplier<@Nullable Object>> defaults,
    ResponseSize responseSize,
    Handler handler) {
  /** What answers a route. */
  sealed interface Handler {}

  /** The node executes a request that is read from the path parameters, or else from the body. */
  record RequestHandler(Class<? extends AdminRequest> type) implements Handler {}

  /** Answers with status 200 if {@code check} passes, and with 503 otherwise. */
  record HealthHandler(String fieldName, Predicate<AdminServer.Backend> check) implements Handler {}

  /** Answers with a {@link Document}. */
  @FunctionalInterface
  non-sealed interface DocumentHandler extends Handler {
    /** Throws {@link IllegalArgumentException} if a parameter of {@code uri} is malformed. */
    CompletableFuture<Document> loadDocument(
        AdminServer.Documents documents, QueryStringDecoder uri, Executor adminThread);
  }

  /** Estimates the memory of a response that grows with the cluster. */
  @FunctionalInterface
  interface ResponseSize {
    long estimateBytes(ClusterView view, Map<String, String> encodedPathParameters);
  }

  /** A GET for the read-only role. */
  static AdminRoute createQuery(String path, Class<? extends AdminRequest> type) {
    return createGet(path, Role.READ_ONLY, new RequestHandler(type));
  }

  /** An audited POST for operators. */
  static AdminRoute createCommand(String path, Class<? extends AdminRequest> type) {
    return new AdminRoute(
        HttpMethod.POST,
        new PathTemplate(path),
        Role.OPERATOR,
        /* audited= */ true,
        Map.of(),
        (_, _) -> 0,
        new RequestHandler(type));
  }

  /** A GET for the read-only role. */
  static AdminRoute createDocument(String path, DocumentHandler handler) {
    return createGet(path, Role.READ_ONLY, handler);
  }

  /** A GET that needs no credentials. */
  static AdminRoute createHealthCheck(
      String path, String fieldName, Predicate<AdminServer.Backend> check) {
    return createGet(path, Role.NONE, new HealthHandler(fieldName, check));
  }

  private static AdminRoute createGet(String path, Role role, Handler handler) {
    return new AdminRoute(
        HttpMethod.GET,
        new PathTemplate(path),
        role,
        /* audited= */ false,
        Map.of(),
        (_, _) -> 0,
        handler);
  }

  /** Load balancers also check health with HEAD or OPTIONS. */
  boolean acceptsMethod(HttpMethod requested) {
    return method.equals(requested)
        || (handler instanceof HealthHandler
            && (requested.equals(HttpMethod.HEAD) || requested.equals(HttpMethod.OPTIONS)));
  }

  boolean hasBody() {
    return method.equals(HttpMethod.POST) && !path.hasParameters();
  }

  /** Makes {@code field} of the body optional. */
  AdminRoute withDefault(String field, @Nullable Object value) {
    return withSupplier(field, () -> value);
  }

  /** Gives each call without a {@code request_id} a new one. */
  AdminRoute withRandomRequestId() {
    return withSupplier("request_id", () -> UUID.randomUUID().toString());
  }

  AdminRoute withResponseSize(ResponseSize size) {
    return new AdminRoute(method, path, role, audited, defaults, size, handler);
  }

  private AdminRoute withSupplier(String field, Supplier<@Nullable Object> supplier) {
    Map<String, Supplier<@Nullable Object>> extended = new HashMap<>(defaults);
    extended.put(field, supplier);
    return new AdminRoute(method, path, role, audited, Map.copyOf(extended), responseSize, handler);
  }
}
