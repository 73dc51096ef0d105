package io.flotilla.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.flotilla.catalog.admin.AdminRequest;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.common.log.RequestSender;
import io.flotilla.server.admin.AdminCall;
import io.flotilla.server.admin.AdminServer;
import io.flotilla.server.transport.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class AuditLogTest {
  private final Logger logger = (Logger) LoggerFactory.getLogger("io.flotilla.audit");
  private final List<String> lines = new CopyOnWriteArrayList<>();
  private final AppenderBase<ILoggingEvent> appender =
      new AppenderBase<>() {
        @Override
        protected void append(ILoggingEvent event) {
          lines.add(event.getFormattedMessage());
        }
      };
  private AdminServer server;

  @BeforeEach
  void startServer() throws IOException {
    appender.start();
    logger.addAppender(appender);
    logger.setLevel(Level.INFO);
    server =
        AdminServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new AdminServer.Backend() {
              @Override
              public void executeRequest(
                  AdminRequest request, RequestSender sender, Consumer<AdminResponse> callback) {
                callback.accept(new AdminResponse.TopicList(List.of()));
              }

              @Override
              public boolean isReady() {
                return true;
              }
            });
  }

  @AfterEach
  void stopServer() {
    server.close();
    logger.setLevel(null);
    logger.detachAppender(appender);
  }

  @Test
  void recordsWholeBody() throws IOException {
    List<String> names = IntStream.range(0, 500).mapToObj(index -> "topic-" + index).toList();

    sendCall(AdminCall.encodeRequest(new AdminRequest.CreateTopics("id", names, 1)));

    assertThat(lines).anyMatch(line -> line.contains("topic-499"));
  }

  @Test
  void queryDisplacesNeitherBodyNorStatus() throws IOException {
    byte[] body = "{\"name\": \"payments\"}".getBytes(UTF_8);

    sendCall(new AdminCall("POST", "/v1/topics/delete?" + "x".repeat(2000), body));

    assertThat(lines)
        .anyMatch(line -> line.contains("payments"))
        .anyMatch(line -> line.contains("/v1/topics/delete returned 400"));
  }

  @Test
  void recordsOversizedCall() throws IOException {
    sendCall(new AdminCall("POST", "/v1/settings", new byte[9 << 20]));

    assertThat(lines).anyMatch(line -> line.contains("/v1/settings returned 400"));
  }

  private void sendCall(AdminCall call) throws IOException {
    var address = new HostAndPort("127.0.0.1", server.getPort());
    var _ = AdminHttp.sendCall(address, call, AdminCredentials.NONE, Duration.ofSeconds(30));
  }
}
