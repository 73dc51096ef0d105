package io.flotilla.cli.demo;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.cli.admin.AdminConnection;
import io.flotilla.cli.admin.UserCommand;
import io.flotilla.cli.console.CommandException;
import io.flotilla.cli.console.Deadline;
import io.flotilla.cli.local.LocalCluster;
import io.flotilla.cli.local.LocalNode;
import io.flotilla.cli.local.LocalSecurity;
import io.flotilla.client.Credentials;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Role;
import io.flotilla.security.Passwords;
import io.flotilla.server.transport.HostAndPort;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;

/** The steps that {@code --secure} adds to a season. */
final class ResizeScenarioSecurity {
  private static final String LOAD_USER = "payments";
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private ResizeScenarioSecurity() {}

  /** Creates a SCRAM user without a role, whose ACLs cover only the topic of the load. */
  static Credentials createLoadUser(LocalCluster cluster) throws InterruptedException {
    AdminConnection admin = cluster.createAdminConnection();
    String password = Passwords.generatePassword();
    UserCommand.applyChange(
        admin,
        new AccessChange.CreateUser(LOAD_USER, Role.NONE, Passwords.createVerifiers(password)));
    UserCommand.applyChange(
        admin,
        new AccessChange.AddGrants(
            LOAD_USER,
            Stream.of(Permission.MANAGE, Permission.WRITE, Permission.READ)
                .map(permission -> new Grant(ResourceType.TOPIC, DemoOptions.TOPIC, permission))
                .toList()));
    return Credentials.createForPassword(
        cluster.getSecurity().getOperatorFiles().caFile(), LOAD_USER, password);
  }

  /** Replaces the key and certificate of every node, and waits until each presents its new one. */
  static void rotateCertificates(LocalCluster cluster) throws IOException, InterruptedException {
    LocalSecurity security = cluster.getSecurity();
    Map<LocalNode, Certificate> oldCertificates = new LinkedHashMap<>();
    for (LocalNode node : cluster.listPresentNodes()) {
      oldCertificates.put(node, fetchCertificate(security, node.getKafkaAddress()));
      var _ = security.issueNodeCertificate(node);
    }
    Deadline deadline = Deadline.createAfter(RELOAD_TIMEOUT);
    for (Map.Entry<LocalNode, Certificate> old : oldCertificates.entrySet()) {
      while (fetchCertificate(security, old.getKey().getKafkaAddress()).equals(old.getValue())) {
        if (deadline.isExpired()) {
          throw new CommandException(
              "node %d still presents its old certificate; see %s"
                  .formatted(old.getKey().id(), old.getKey().getLogFile()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Uses a new context, because a resumed session would report the earlier certificate. */
  private static Certificate fetchCertificate(LocalSecurity security, HostAndPort address)
      throws IOException {
    var context =
        (JdkSslContext) security.getOperatorCredentials().createSslContext(SslProvider.JDK);
    try (var socket =
        (SSLSocket)
            context.context().getSocketFactory().createSocket(address.host(), address.port())) {
      socket.setSoTimeout((int) RELOAD_TIMEOUT.toMillis());
      socket.startHandshake();
      return socket.getSession().getPeerCertificates()[0];
    }
  }
}
