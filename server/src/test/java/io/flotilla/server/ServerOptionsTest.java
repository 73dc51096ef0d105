package io.flotilla.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerOptionsTest {
  @Test
  void appliesDefaults() {
    ServerOptions options = createBuilder().build();

    assertThat(options.stateDirectory()).isEqualTo(Path.of("/srv/node1.state"));
    assertThat(options.getPeerAddress()).isEqualTo("127.0.0.1:9440");
    assertThat(options.host()).isEqualTo("127.0.0.1");
  }

  @Test
  void bracketsIpv6Hosts() {
    ServerOptions options =
        createBuilder().setListenHost("::1").setJoinAddresses(List.of("[::1]:9441")).build();

    assertThat(options.getPeerAddress()).isEqualTo("[::1]:9440");
  }

  @Test
  void requiresInsecureFlagForPublicListenHost() {
    ServerOptions.Builder builder = createBuilder().setListenHost("0.0.0.0");
    assertRefused(builder, "--insecure");
    assertRefused(builder.setInsecure(true), "--advertised-host");
    assertThat(builder.setAdvertisedHost("node1").build().host()).isEqualTo("node1");
  }

  @Test
  void namesFlagAndValueOfInvalidInput() {
    assertRefused(
        ServerOptions.createBuilder(0, Path.of("d")), "--node-id must be positive, but is 0");
    assertRefused(createBuilder().setPorts(1, 70000, 3), "--peer-port must be from 1 to 65535");
    assertRefused(createBuilder().setPorts(1, 2, 1), "must differ");
    assertRefused(createBuilder().setJoinAddresses(List.of("node2")), "contains 'node2'");
    assertRefused(createBuilder().setAdvertisedHost("node1:9092"), "is 'node1:9092'");
    assertRefused(
        createBuilder().setStateDirectory(Path.of("/srv/node1/state")), "must be outside");
  }

  private static ServerOptions.Builder createBuilder() {
    return ServerOptions.createBuilder(1, Path.of("/srv/node1/"));
  }

  private static void assertRefused(ServerOptions.Builder builder, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(builder::build)
        .withMessageContaining(expectedMessage);
  }
}
