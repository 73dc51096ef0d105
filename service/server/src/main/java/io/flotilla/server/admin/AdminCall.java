package io.flotilla.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.catalog.admin.AdminRequest;
import java.net.URLEncoder;
import java.util.Locale;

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

  public static AdminCall encodeRequest(AdminRequest request) {
    return switch (request) {
      case AdminRequest.Init _ -> createPost("/v1/init", request);
      case AdminRequest.GetStatus _ -> createGet("/v1/status");
      case AdminRequest.ListProblems _ -> createGet("/v1/problems");
      case AdminRequest.SetMaintenance _ -> createPost("/v1/nodes/maintenance", request);
      case AdminRequest.FinishUpgrade _ -> createPost("/v1/upgrade/finish", request);
      case AdminRequest.ReinstateNodes _ -> createPost("/v1/nodes/reinstate", request);
      case AdminRequest.ScrubNode _ -> createPost("/v1/nodes/scrub", request);
      case AdminRequest.ListBusiestPartitions _ -> createPost("/v1/partitions/top", request);
      case AdminRequest.RecoverGroup _ -> createPost("/v1/recovery", request);
      case AdminRequest.GetRecovery _ -> createGet("/v1/recovery");
      case AdminRequest.ResumePartitions _ -> createPost("/v1/partitions/resume", request);
      case AdminRequest.ListSettings _ -> createGet("/v1/settings");
      case AdminRequest.SetSetting _ -> createPost("/v1/settings", request);
      case AdminRequest.CreateTopics _ -> createPost("/v1/topics", request);
      case AdminRequest.AlterTopic _ -> createPost("/v1/topics/alter", request);
      case AdminRequest.ExtendTopic _ -> createPost("/v1/topics/extend", request);
      case AdminRequest.DeleteTopic _ -> createPost("/v1/topics/delete", request);
      case AdminRequest.ListTopics _ -> createGet("/v1/topics");
      case AdminRequest.DescribeTopic(String name) ->
          createGet("/v1/topics/" + URLEncoder.encode(name, UTF_8));
      case AdminRequest.SubmitOperation _ -> createPost("/v1/operations", request);
      case AdminRequest.ListUsers _ -> createGet("/v1/users");
      case AdminRequest.ChangeAccess _ -> createPost("/v1/users", request);
      case AdminRequest.ListOperations _ -> createGet("/v1/operations");
      case AdminRequest.GetOperation(long operationId) ->
          createGet("/v1/operations/" + operationId);
      case AdminRequest.ControlOperation(long operationId, AdminRequest.Action action) ->
          new AdminCall(
              "POST", "/v1/operations/" + operationId + "/" + formatAction(action), new byte[0]);
    };
  }

  public static AdminCall createGet(String path) {
    return new AdminCall("GET", path, new byte[0]);
  }

  static String formatAction(AdminRequest.Action action) {
    return action.name().toLowerCase(Locale.ROOT);
  }

  private static AdminCall createPost(String path, AdminRequest request) {
    return new AdminCall("POST", path, AdminJson.MAPPER.writeValueAsBytes(request));
  }
}
