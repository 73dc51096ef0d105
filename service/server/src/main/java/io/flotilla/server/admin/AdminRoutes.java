package io.flotilla.server.admin;

import static io.flotilla.server.admin.AdminRoute.createCommand;
import static io.flotilla.server.admin.AdminRoute.createDocument;
import static io.flotilla.server.admin.AdminRoute.createHealthCheck;
import static io.flotilla.server.admin.AdminRoute.createQuery;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.common.log.Retention;
import io.flotilla.common.security.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every route of the admin port. The server and the command line both work from this table. */
final class AdminRoutes {
  private static final List<AdminRoute> ROUTES =
      List.of(
          createHealthCheck(AdminCall.LIVENESS_PATH, "live", _ -> true),
          createHealthCheck(AdminCall.READINESS_PATH, "ready", AdminServer.Backend::isReady),
          createDocument("/metrics", (documents, _, thread) -> documents.collectMetrics(thread)),
          createDocument("/v1/activity", AdminServer.Documents::collectActivity)
              .withResponseSize((view, _) -> ResponseSizes.estimateActivity(view)),
          createResource("/", "index.html", "text/html"),
          createResource("/status-page.css", "status-page.css", "text/css"),
          createResource("/status-page.js", "status-page.js", "text/javascript"),
          createResource("/latency-chart.js", "latency-chart.js", "text/javascript"),
          createResource("/usage-tables.js", "usage-tables.js", "text/javascript"),
          createResource("/elements.js", "elements.js", "text/javascript"),

          // Cluster
          createCommand("/v1/init", AdminRequest.Init.class)
              .withRandomRequestId()
              .withDefault("replication_factor", 3),
          createQuery("/v1/status", AdminRequest.GetStatus.class)
              .withResponseSize((view, _) -> ResponseSizes.estimateStatus(view)),
          createQuery("/v1/problems", AdminRequest.ListProblems.class)
              .withResponseSize((view, _) -> ResponseSizes.estimateStatus(view)),
          createQuery("/v1/settings", AdminRequest.ListSettings.class),
          createCommand("/v1/settings", AdminRequest.SetSetting.class),
          createCommand("/v1/upgrade/finish", AdminRequest.FinishUpgrade.class)
              .withDefault("without_nodes", List.of()),

          // Nodes
          createCommand("/v1/nodes/maintenance", AdminRequest.SetMaintenance.class)
              .withDefault("nodes", List.of())
              .withDefault("zone", ""),
          createCommand(
              "/v1/nodes/maintenance/progress", AdminRequest.GetMaintenanceProgress.class),
          createCommand("/v1/nodes/reinstate", AdminRequest.ReinstateNodes.class),
          createCommand("/v1/nodes/confirm-disk", AdminRequest.ConfirmDisks.class),
          createCommand("/v1/nodes/scrub", AdminRequest.ScrubNode.class).withRandomRequestId(),

          // Topics and partitions
          createQuery("/v1/topics", AdminRequest.ListTopics.class)
              .withResponseSize((view, _) -> ResponseSizes.estimateTopicList(view)),
          createQuery("/v1/topics/{name}", AdminRequest.DescribeTopic.class)
              .withResponseSize(ResponseSizes::estimateTopic),
          createCommand("/v1/topics", AdminRequest.CreateTopics.class)
              .withRandomRequestId()
              .withDefault("partition_count", 1)
              .withDefault("retention_ms", Retention.UNLIMITED)
              .withDefault("retention_bytes", Retention.UNLIMITED)
              .withDefault("settings", Map.of()),
          createCommand("/v1/topics/alter", AdminRequest.AlterTopic.class)
              .withDefault("retention_ms", null)
              .withDefault("retention_bytes", null)
              .withDefault("settings", Map.of()),
          createCommand("/v1/topics/extend", AdminRequest.ExtendTopic.class),
          createCommand("/v1/topics/delete", AdminRequest.DeleteTopic.class)
              .withDefault("topic_id", null),
          createCommand("/v1/partitions/top", AdminRequest.ListBusiestPartitions.class)
              .withDefault("limit", 20),
          createCommand("/v1/partitions/resume", AdminRequest.ResumePartitions.class)
              .withDefault("partitions", List.of())
              .withDefault("all", false),
          createCommand("/v1/topics/promote", AdminRequest.PromoteTopics.class)
              .withDefault("names", List.of()),
          createCommand("/v1/topics/promote-drained", AdminRequest.PromoteDrainedTopics.class),

          // Operations
          createQuery("/v1/operations", AdminRequest.ListOperations.class)
              .withResponseSize((_, _) -> ResponseSizes.OPERATION_LIST_BYTES),
          createQuery("/v1/operations/{operation_id}", AdminRequest.GetOperation.class),
          createCommand("/v1/operations", AdminRequest.SubmitOperation.class)
              .withRandomRequestId()
              .withDefault("dry_run", false),
          createCommand(
              "/v1/operations/{operation_id}/{action:pause|resume|cancel}",
              AdminRequest.ControlOperation.class),

          // Recovery
          createQuery("/v1/recovery", AdminRequest.GetRecovery.class),
          createCommand("/v1/recovery", AdminRequest.RecoverGroup.class)
              .withDefault("accept_data_loss", false)
              .withDefault("dry_run", false)
              .withDefault("generation", null)
              .withDefault("plan_id", null)
              .withDefault("lost_nodes", List.of()),

          // Clients
          addRankingDefaults(
              createCommand("/v1/clients/top", AdminRequest.ListBusiestClients.class)),
          addRankingDefaults(createQuery("/v1/clients", AdminRequest.ListBusiestClients.class)),
          createQuery("/v1/consumers", AdminRequest.ListConsumerLag.class)
              .withResponseSize((_, _) -> ResponseSizes.LAG_LIST_BYTES),
          createQuery("/v1/consumers/{group}", AdminRequest.DescribeConsumerLag.class)
              .withResponseSize((view, _) -> ResponseSizes.estimateAllPartitions(view)),
          createQuery("/v1/quotas", AdminRequest.ListQuotas.class)
              .withResponseSize((view, _) -> ResponseSizes.estimateQuotaList(view)),
          // Users
          createQuery("/v1/users", AdminRequest.ListUsers.class)
              .withResponseSize((view, _) -> ResponseSizes.estimateUserList(view)),
          createCommand("/v1/users", AdminRequest.ChangeAccess.class));

  /** A route with the percent-encoded parameters of one path. */
  record Match(AdminRoute route, Map<String, String> encodedParameters) {}

  private AdminRoutes() {}

  static @Nullable Match findMatch(HttpMethod method, String rawPath) {
    for (AdminRoute route : ROUTES) {
      Map<String, String> parameters =
          route.acceptsMethod(method) ? route.path().matchPath(rawPath) : null;
      if (parameters != null) {
        return new Match(route, parameters);
      }
    }
    return null;
  }

  static AdminRoute getRoute(AdminRequest request) {
    var handler = new AdminRoute.RequestHandler(request.getClass());
    return ROUTES.stream()
        .filter(route -> route.handler().equals(handler))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("No route has " + handler));
  }

  /** A call without a route needs credentials too. */
  static Role getRequiredRole(HttpMethod method, String rawPath) {
    Match match = findMatch(method, rawPath);
    if (match != null) {
      return match.route().role();
    }
    return method.equals(HttpMethod.GET) ? Role.READ_ONLY : Role.OPERATOR;
  }

  /** A call without a route is audited unless it is a GET. */
  static boolean isAudited(HttpMethod method, String rawPath) {
    Match match = findMatch(method, rawPath);
    return match == null ? !method.equals(HttpMethod.GET) : match.route().audited();
  }

  private static AdminRoute addRankingDefaults(AdminRoute route) {
    return route
        .withDefault("by", List.of("user", "client_id", "address"))
        .withDefault("sort", "bytes")
        .withDefault("limit", 20);
  }

  private static AdminRoute createResource(String path, String name, String contentType) {
    return createDocument(path, (documents, _, _) -> documents.readResource(name, contentType));
  }
}
