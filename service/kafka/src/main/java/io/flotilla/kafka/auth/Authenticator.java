package io.flotilla.kafka.auth;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Authorization;
import io.flotilla.common.security.Credential;
import io.flotilla.common.security.User;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.ClientSession;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.network.ChannelSender;
import io.flotilla.kafka.network.Connection;
import io.flotilla.kafka.network.RequestProcessor;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.security.AuditLog;
import io.flotilla.security.CertificateIdentity;
import io.flotilla.security.Passwords;
import io.flotilla.security.UnauthenticatedChannels;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * Establishes the principal of one TLS connection, from SCRAM or else from its certificate, and
 * keeps every request except ApiVersions from the handlers until then. {@link PolicyMonitor}
 * applies later policies.
 */
public final class Authenticator implements ChannelSender.Access {
  private static final String NO_CREDENTIALS =
      "The client sent no credentials; configure SASL_SSL with SCRAM, or a client certificate";

  private static final String CREDENTIALS_CHANGED =
      "The user was deleted, or its password has changed";

  /** Lets the refusal reach the client, and slows the guessing of passwords. */
  private static final long FAILURE_CLOSE_DELAY_MILLIS = 250;

  /** kafkajs takes a disconnection during SCRAM for a wrong password, and stops. */
  private static final Duration SCRAM_GRACE_PERIOD = Duration.ofSeconds(5);

  private final ClientSession client;
  private final Connection connection;
  private final Channel channel;
  private final Backend backend;
  private final PolicyMonitor monitor;
  private final Runnable fetchSessionCloser;
  private final UsedAccess usedAccess = new UsedAccess();
  private @Nullable CertificateIdentity certificate;
  private @Nullable ScramExchange exchange;
  private @Nullable UserAuthorizer authorizer;

  /** Whether the user has lost a permission since the latest request was admitted. */
  private boolean accessReduced;

  private boolean refusalRecorded;

  private Authenticator(
      ClientSession client, Backend backend, PolicyMonitor monitor, Runnable fetchSessionCloser) {
    this.client = client;
    this.connection = client.connection;
    this.channel = connection.getChannel();
    this.backend = backend;
    this.monitor = monitor;
    this.fetchSessionCloser = fetchSessionCloser;
  }

  /**
   * Returns null unless the connection of {@code client} has TLS.
   *
   * @param predecessor has authenticated the client on a handshake loop, or is null on such a loop
   */
  public static @Nullable Authenticator attachIfSecure(
      ClientSession client,
      Backend backend,
      PolicyMonitor monitor,
      Runnable fetchSessionCloser,
      @Nullable Authenticator predecessor) {
    Channel channel = client.connection.getChannel();
    if (channel.pipeline().get(SslHandler.class) == null) {
      return null;
    }
    var authenticator = new Authenticator(client, backend, monitor, fetchSessionCloser);
    monitor.addAuthenticator(authenticator, channel);
    client.accessCheck = authenticator::confirmAccess;
    client.connection.setAccess(authenticator);
    client.authorizer = (_, _, _) -> false;
    if (predecessor == null) {
      channel
          .pipeline()
          .addLast(new UnauthenticatedLimits(client.connection, authenticator::readCertificate));
    } else {
      authenticator.adoptCredentials(predecessor);
    }
    return authenticator;
  }

  /** The policy can have changed since {@code predecessor} checked them. */
  private void adoptCredentials(Authenticator predecessor) {
    certificate = predecessor.certificate;
    exchange = predecessor.exchange;
    refreshUser();
    if (authorizer == null) {
      connection.closeWithReason(CREDENTIALS_CHANGED);
    }
  }

  /** See {@link RequestProcessor#hasFinishedHandshake}. */
  public boolean hasFinishedHandshake(@Nullable Api nextApi) {
    var _ = monitor.refreshPolicy();
    // A client with a certificate can still begin a SASL exchange.
    return authorizer != null
        && (exchange == null
            ? nextApi != null && nextApi != Api.API_VERSIONS && nextApi != Api.SASL_HANDSHAKE
            : exchange.isComplete());
  }

  public void close() {
    monitor.removeAuthenticator(this);
  }

  /** Returns whether {@code frame} was a SASL token without a request header. */
  public boolean tryHandleRawToken(ByteBuf frame) {
    if (exchange == null || !exchange.usesRawTokens || exchange.isComplete()) {
      return false;
    }
    byte[] reply = evaluateToken(exchange, ByteBufUtil.getBytes(frame));
    if (reply != null) {
      ByteBuf output = connection.allocateBuffer(Integer.BYTES + reply.length);
      connection.sendResponse(output.writeInt(reply.length).writeBytes(reply));
    }
    return true;
  }

  /** Returns whether {@code request} goes to its handler. Otherwise it has been dealt with. */
  public boolean admitRequest(Request request) {
    if (request.api() == Api.API_VERSIONS) {
      return true;
    }
    // Precedes the refresh, whose policy is then at least as recent.
    client.authorizingTopologyVersion = backend.getView().getTopologyVersion();
    AccessPolicy policy = monitor.refreshPolicy();
    if (!connection.isOpen()) {
      return false;
    }
    if (policy == null) {
      // Clients treat a refusal as fatal, but try another node after a disconnection.
      connection.closeWithReason("This node has not received the users from the catalog yet");
    } else if (backend.getView().getConnectivity().accessPolicyExpired()
        // A disconnection can make kafkajs lose records, and this node can store none.
        && !(request.api() == Api.PRODUCE && client.policy.hasSplitCalls())) {
      connection.closeWithReason("This node reaches no other node, so its users have expired");
    } else if (exchange == null && request.api() == Api.SASL_HANDSHAKE) {
      startExchange(request);
    } else if (exchange != null && !exchange.isComplete()) {
      continueExchange(request, exchange);
    } else if (authorizer != null && connection.isOnHandshakeLoop()) {
      connection.closeWithReason("The user was created while its request was being admitted");
    } else {
      if (accessReduced) {
        accessReduced = false;
        // An incremental fetch does not name its topics again, so they would escape the new ACL.
        fetchSessionCloser.run();
      }
      if (authorizer != null) {
        usedAccess.clear();
        authorizer.startRequest(request.api());
        return true;
      }
      refuseRequest(request, policy);
    }
    return false;
  }

  /**
   * Returns whether a request that has waited can continue. If its user has lost any permission
   * meanwhile, the connection is closed, and the client repeats the request under the new ACL.
   */
  @Override
  public boolean confirmAccess() {
    var _ = monitor.refreshPolicy();
    if (accessReduced) {
      connection.closeWithReason("The user has lost a permission while its request was waiting");
    }
    return !accessReduced;
  }

  @Override
  public Authorization getAuthorization() {
    return usedAccess.createAuthorization(Objects.requireNonNull(findCredential()));
  }

  void applyNewPolicy(AccessPolicy policy) {
    monitor.authorizationCache.setPolicy(policy);
    User user = findUser(policy);
    if (authorizer == null) {
      setUser(user);
    } else if (user == null) {
      accessReduced = true;
      authorizer = null;
      connection.closeWithReason(CREDENTIALS_CHANGED);
    } else if (!authorizer.user.equals(user)) {
      accessReduced |= !monitor.retainsAccess(authorizer.user, user);
      setUser(user);
    }
  }

  private void readCertificate() {
    certificate = CertificateIdentity.findRemoteIdentity(channel);
    refreshUser();
  }

  private void refreshUser() {
    AccessPolicy policy = monitor.refreshPolicy();
    if (policy != null) {
      setUser(findUser(policy));
    }
  }

  private void setUser(@Nullable User user) {
    if (user == null) {
      authorizer = null;
    } else {
      authorizer =
          new UserAuthorizer(
              user, channel, monitor.authorizationCache, usedAccess, this::closeIfPolicyIsOutdated);
      client.authorizer = authorizer;
      connection.setUser(user.name());
      if (channel.pipeline().get(UnauthenticatedLimits.class) != null) {
        channel.pipeline().remove(UnauthenticatedLimits.class);
      }
    }
  }

  private @Nullable User findUser(AccessPolicy policy) {
    Credential credential = findCredential();
    return credential == null ? null : credential.findUser(policy);
  }

  private @Nullable Credential findCredential() {
    if (exchange != null && exchange.isComplete()) {
      return exchange.findCredential();
    }
    return certificate == null ? null : certificate.findCredential();
  }

  private void startExchange(Request request) {
    String name = request.parseBody(SaslHandshakeRequestData::new).mechanism();
    var response =
        new SaslHandshakeResponseData().setMechanisms(List.copyOf(ScramMechanism.mechanismNames()));
    if (ScramMechanism.isScram(name)) {
      UnauthenticatedChannels.renewGracePeriod(channel, SCRAM_GRACE_PERIOD);
      exchange =
          new ScramExchange(
              ScramMechanism.forMechanismName(name),
              backend.getView().getClusterSecret(),
              request.version() == 0);
    } else {
      response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
      failAuthentication(AuditLog.NO_PRINCIPAL, "Unsupported SASL mechanism: " + name);
    }
    request.sendResponse(response);
  }

  private void continueExchange(Request request, ScramExchange current) {
    if (request.api() != Api.SASL_AUTHENTICATE) {
      failAuthentication(current.getUserName(), "Unexpected request during SASL: " + request.api());
      return;
    }
    byte[] reply =
        evaluateToken(current, request.parseBody(SaslAuthenticateRequestData::new).authBytes());
    if (reply == null && !backend.getView().isRecent()) {
      return; // The connection is closed without a refusal; see closeIfPolicyIsOutdated.
    }
    var response = new SaslAuthenticateResponseData();
    request.sendResponse(
        reply != null
            ? response.setAuthBytes(reply)
            : response
                .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                .setErrorMessage(Passwords.FAILURE_MESSAGE));
  }

  private byte @Nullable [] evaluateToken(ScramExchange current, byte[] token) {
    AccessPolicy policy = Objects.requireNonNullElse(monitor.refreshPolicy(), AccessPolicy.EMPTY);
    byte[] reply = current.evaluateToken(token, policy);
    if (reply == null) {
      failAuthentication(current.getUserName(), Passwords.FAILURE_MESSAGE);
    } else if (current.isComplete()) {
      // A certificate's user can have opened a fetch session.
      accessReduced = true;
      setUser(findUser(policy));
    }
    return reply;
  }

  private void failAuthentication(String principal, String reason) {
    AuditLog.recordFailedAuthentication(AuditLog.Port.CLIENT, channel, principal, reason);
    connection.suspendProcessing();
    Runnable closeTask = () -> connection.closeWithReason("The client failed to authenticate");
    var _ =
        channel.eventLoop().schedule(closeTask, FAILURE_CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void refuseRequest(Request request, AccessPolicy policy) {
    if (channel.pipeline().get(UnauthenticatedLimits.class) == null || exchange != null) {
      connection.closeWithReason(CREDENTIALS_CHANGED);
      return;
    }
    String reason = certificate == null ? NO_CREDENTIALS : certificate.formatRefusal(policy);
    if (!refusalRecorded) {
      refusalRecorded = true;
      AuditLog.recordFailedAuthentication(
          AuditLog.Port.CLIENT,
          channel,
          certificate == null ? AuditLog.NO_PRINCIPAL : certificate.commonName(),
          reason);
    }
    if (certificate != null) {
      closeIfPolicyIsOutdated();
    }
    UnauthenticatedResponses.refuseRequest(request, backend, reason);
  }

  /**
   * Precedes a refusal, which is then not sent. Clients treat one as fatal, but a node that has
   * just started or is cut off can lack a new user or grant.
   */
  private void closeIfPolicyIsOutdated() {
    if (!backend.getView().isRecent()) {
      connection.closeWithReason(
          "This node would refuse the request, but has no recent copy of the users and grants");
    }
  }
}
