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

    assertThat(options.stateDirectory()).isEqualTo(Path.of("/srv/flotilla.state"));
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
    assertThat(builder.setAdvertisedHost("host-a").build().host()).isEqualTo("host-a");
  }

  @Test
  void namesFlagAndValueOfInvalidInput() {
    assertRefused(
        ServerOptions.createBuilder(0, Path.of("d")), "--node-id must be positive, but is 0");
    assertRefused(createBuilder().setPorts(1, 70000, 3), "--peer-port must be from 1 to 65535");
    assertRefused(createBuilder().setPorts(1, 2, 1), "must differ");
    assertRefused(createBuilder().setJoinAddresses(List.of("host-b")), "contains 'host-b'");
    assertRefused(createBuilder().setAdvertisedHost("host-a:9092"), "is 'host-a:9092'");
    assertRefused(
        createBuilder().setStateDirectory(Path.of("/srv/flotilla/state")), "must be outside");
  }

  private static ServerOptions.Builder createBuilder() {
    return ServerOptions.createBuilder(1, Path.of("/srv/flotilla/"));
  }

  private static void assertRefused(ServerOptions.Builder builder, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(builder::build)
        .withMessageContaining(expectedMessage);
  }
}
