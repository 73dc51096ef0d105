package io.flotilla.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import io.flotilla.catalog.admin.OperationState;
import io.flotilla.common.log.RequestSender;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
class AdminServerTest {
  private static final class RecordingBackend implements AdminServer.Backend {
    final List<AdminRequest> requests = new CopyOnWriteArrayList<>();
    volatile AdminResponse response = new AdminResponse.Submitted(7);
    volatile boolean ready;

    @Override
    public void executeRequest(
        AdminRequest request, RequestSender sender, Consumer<AdminResponse> callback) {
      requests.add(request);
      callback.accept(response);
    }

    @Override
    public boolean isReady() {
      return ready;
    }
  }

  private final RecordingBackend backend = new RecordingBackend();
  private AdminServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = AdminServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), backend);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  static List<AdminRequest> listRequests() {
    return List.of(
        new AdminRequest.Init(4, 12, 5),
        new AdminRequest.GetStatus(),
        new AdminRequest.CreateTopics("a", List.of("auth", "refunds"), 4000),
        new AdminRequest.CreateTopics("g", List.of("auth"), 1, 86_400_000, 0),
        new AdminRequest.AlterTopic("auth", null, 5L),
        new AdminRequest.ListTopics(),
        new AdminRequest.DescribeTopic("a/b c+?%"),
        new AdminRequest.SubmitOperation("b", new OperationSpec.Resize(4, List.of(13, 14)), true),
        new AdminRequest.SubmitOperation("c", new OperationSpec.Rebalance(), false),
        new AdminRequest.SubmitOperation("d", new OperationSpec.Move(List.of("auth:1"), 2), false),
        new AdminRequest.SubmitOperation("e", new OperationSpec.ReplaceNode(1, 2), false),
        new AdminRequest.SubmitOperation("f", new OperationSpec.RetireNodes(List.of(3)), false),
        new AdminRequest.ReinstateNodes(List.of(3)),
        new AdminRequest.ListOperations(),
        new AdminRequest.GetOperation(9),
        new AdminRequest.ControlOperation(9, AdminRequest.Action.RESUME));
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void deliversEncodedRequestUnchanged(AdminRequest request) throws IOException {
    AdminCall call = AdminCall.encodeRequest(request);

    assertThat(sendRequest(call.method(), call.path(), new String(call.body(), UTF_8)))
        .startsWith("HTTP/1.1 200")
        .endsWith("{\"operation_id\":7}");
    assertThat(backend.requests).containsExactly(request);
  }

  @Test
  void writesFieldsAndEnumsInSnakeCase() throws IOException {
    backend.response =
        new AdminResponse.Operation(
            1, "move", OperationState.RUNNING, 2, 1, 9, 3, null, null, 5, 7);

    assertThat(sendRequest("GET", "/v1/operations/1", ""))
        .contains("\"state\":\"running\"", "\"bytes_total\":9", "\"blocked_reason\":null");
  }

  @Test
  void mapsFailureToHttpStatus() throws IOException {
    backend.response = new AdminResponse.Failure(AdminResponse.FailureKind.NOT_INITIALIZED, "x");

    assertThat(sendRequest("GET", "/v1/topics", ""))
        .startsWith("HTTP/1.1 503")
        .endsWith("{\"kind\":\"not_initialized\",\"message\":\"x\"}");
  }

  @Test
  void appliesDefaultsOfOptionalFields() throws IOException {
    sendRequest("POST", "/v1/init", "{\"groups\": 2, \"expected_nodes\": 6}");

    String requestId = ((AdminRequest.Init) backend.requests.getFirst()).requestId();
    assertThat(requestId).isNotEmpty();
    assertThat(backend.requests).containsExactly(new AdminRequest.Init(2, 6, 3, requestId));
  }

  @Test
  void retiresNoNodesByDefault() throws IOException {
    sendRequest(
        "POST",
        "/v1/operations",
        "{\"request_id\": \"r\", \"spec\": {\"type\": \"resize\", \"groups\": 2}}");

    assertThat(backend.requests)
        .containsExactly(
            new AdminRequest.SubmitOperation("r", new OperationSpec.Resize(2, List.of()), false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST | /v1/init | {"groups": 2} | 400 | expected_nodes
          POST | /v1/init | {"groups": 2.5, "expected_nodes": 3} | 400 | groups
          POST | /v1/init | [] | 400 | JSON object
          POST | /v1/topics | {"names": [null]} | 400 | names
          POST | /v1/topics | {"names": | 400 | invalid body
          POST | /v1/operations | {"spec": {"type": "rebalance"}, "dryrun": true} | 400 | dryrun
          POST | /v1/operations | {"spec": {"type": "split"}} | 400 | split
          POST | /v1/operations | {"spec": null} | 400 | spec
          POST | /v1/operations?dry_run=true | {"spec": {"type": "rebalance"}} | 400 | dry_run=true
          POST | /v1/operations/1/cancel | {"dry_run": true} | 400 | dry_run
          POST | /v1/topics/delete | {"name": "auth", "topic_id": ""} | 400 | topic_id
          POST | /v1/topics/delete | {"name": "auth", "topic_id": " "} | 400 | topic_id
          POST | /v1/recovery | {"group": 1, "accept_data_loss": true, "plan_id": ""} | 400 | plan_id
          POST | /v1/settings | {"key": "dead_node_delay", "value": ""} | 400 | value
          POST | /v1/users | {"change": {"type": "set_role", "user": "u", "role": 2}} | 400 | role
          GET | /v1/operations/first | '' | 400 | first
          POST | /v1/operations/1/undo | '' | 404 | undo
          DELETE | /v1/topics | '' | 404 | DELETE /v1/topics
          """)
  void rejectsInvalidRequest(
      String method, String path, String body, int expectedStatus, String expectedText)
      throws IOException {
    assertThat(sendRequest(method, path, body))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains(expectedText);
    assertThat(backend.requests).isEmpty();
  }

  @Test
  void deletesTopicWithoutTopicId() throws IOException {
    assertThat(sendRequest("POST", "/v1/topics/delete", "{\"name\": \"auth\"}"))
        .startsWith("HTTP/1.1 200");

    assertThat(backend.requests).containsExactly(new AdminRequest.DeleteTopic("auth", null));
  }

  static List<Arguments> listOversizedRequests() {
    String longText = "x".repeat(7_000_000);
    List<String> partitions = Collections.nCopies(900_000, "t:0");
    return List.of(
        Arguments.of(
            "partitions",
            new AdminRequest.SubmitOperation("r", new OperationSpec.Move(partitions, 2), false)),
        Arguments.of(
            "nodes", new AdminRequest.SetMaintenance(Collections.nCopies(900_000, 1), "", true)),
        Arguments.of(
            "names", new AdminRequest.CreateTopics("r", Collections.nCopies(900_000, "t"), 1)),
        Arguments.of("request_id", new AdminRequest.CreateTopics(longText, List.of("t"), 1)),
        Arguments.of("request_id", new AdminRequest.ScrubNode("x".repeat(201), 1)),
        Arguments.of("names", new AdminRequest.CreateTopics("r", List.of(longText), 1)),
        Arguments.of("zone", new AdminRequest.SetMaintenance(List.of(), longText, true)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listOversizedRequests")
  void rejectsOversizedField(String expectedField, AdminRequest request) throws IOException {
    AdminCall call = AdminCall.encodeRequest(request);

    assertThat(sendRequest(call.method(), call.path(), new String(call.body(), UTF_8)))
        .startsWith("HTTP/1.1 400")
        .contains(expectedField + " must have ");
    assertThat(backend.requests).isEmpty();
  }

  @Test
  void rejectsOversizedBodyBeforeReadingIt() throws IOException {
    assertThat(
            sendText(
                "POST /v1/topics HTTP/1.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
                    .formatted(AdminServer.MAX_BODY_BYTES + 1)))
        .startsWith("HTTP/1.1 400")
        .contains("\"kind\":\"invalid_request\"", "at most " + AdminServer.MAX_BODY_BYTES);
  }

  @Test
  void answersClientThatSendsOrAnnouncesOversizedBody() throws IOException {
    int bodyBytes = 4 * AdminServer.MAX_BODY_BYTES;
    assertThat(sendRequest("POST", "/v1/topics", " ".repeat(bodyBytes))).startsWith("HTTP/1.1 400");
    assertThat(
            sendText(
                "POST /v1/topics HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
                    .formatted(bodyBytes)))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void refusesChangeFromWebPageWithoutTls() throws IOException {
    assertThat(
            sendText(
                "POST /v1/operations/1/cancel HTTP/1.1\r\nOrigin: http://example.test\r\n\r\n"))
        .startsWith("HTTP/1.1 403");
    assertThat(backend.requests).isEmpty();
  }

  @Test
  void acceptsEmptyObjectAsBodyWithoutParameters() throws IOException {
    assertThat(sendRequest("POST", "/v1/operations/1/pause", "{}")).startsWith("HTTP/1.1 200");
  }

  @Test
  void reportsLivenessAndReadinessSeparately() throws IOException {
    assertThat(sendRequest("GET", "/health/live", "")).startsWith("HTTP/1.1 200");
    assertThat(sendRequest("GET", "/health/ready", "")).startsWith("HTTP/1.1 503");
    backend.ready = true;
    assertThat(sendRequest("GET", "/health/ready", "")).startsWith("HTTP/1.1 200");
  }

  @Test
  void namesFlagWhenPortIsInUse() {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort());

    assertThatThrownBy(() -> AdminServer.start(address, backend))
        .hasMessageContaining("--admin-port " + server.getPort());
  }

  private String sendRequest(String method, String path, String body) throws IOException {
    return sendText(
        "%s %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(method, path, body.getBytes(UTF_8).length, body));
  }

  private String sendText(String request) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void silentConnectionsGiveWayToRequests() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
      // Connections are accepted in order, so the grace period has begun after this response.
      assertThat(sendRequest("GET", "/health/live", "")).startsWith("HTTP/1.1 200");
      while (sockets.size() < 256) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
      }
      Thread.sleep(1000);
      assertThat(sendRequest("GET", "/health/live", "")).startsWith("HTTP/1.1 200");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
