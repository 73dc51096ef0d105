package io.flotilla.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.catalog.admin.AdminResponse.Failure;
import io.flotilla.catalog.admin.AdminResponse.FailureKind;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Authorization;
import io.flotilla.common.security.Credential;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import io.flotilla.security.AuditLog;
import io.flotilla.security.CertificateIdentity;
import io.flotilla.security.Passwords;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates and authorizes each request before its body is buffered, and again with each part
 * of that.
 */
final class AdminAccessHandler extends ChannelDuplexHandler {
  /** The access by which the request was admitted. Null if it needs none. */
  static final AttributeKey<Authorization> AUTHORIZATION =
      AttributeKey.valueOf("admin-authorization");

  private static final String BASIC_PREFIX = "Basic ";
  private static final String EXPIRED_POLICY_MESSAGE =
      "This node has reached no other node for 30 s and can have missed the deletion of a user, so it accepts only an operator certificate. A restart makes it accept its users for another 30 s";

  private final Supplier<@Nullable AccessPolicy> policies;
  private final BooleanSupplier isPolicyExpired;
  private final BooleanSupplier isPolicyRecent;
  private @Nullable Failure refusal;

  AdminAccessHandler(
      Supplier<@Nullable AccessPolicy> policies,
      BooleanSupplier isPolicyExpired,
      BooleanSupplier isPolicyRecent) {
    this.policies = policies;
    this.isPolicyExpired = isPolicyExpired;
    this.isPolicyRecent = isPolicyRecent;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (refusal == null && message instanceof HttpRequest request) {
      refusal = findRefusal(context.channel(), request);
    } else if (refusal == null) {
      refusal = findLostAccess(context.channel());
      if (refusal != null && !(message instanceof LastHttpContent)) {
        // A slow body would keep its connection and its memory without a limit.
        AdminHandler.sendResponse(context.pipeline().lastContext(), refusal);
      }
    }
    if (refusal == null) {
      context.fireChannelRead(message);
      return;
    }
    // Closing with unread input would reset the connection and discard the response.
    if (message instanceof LastHttpContent) {
      AdminHandler.sendResponse(context.pipeline().lastContext(), refusal);
    }
    ReferenceCountUtil.release(message);
  }

  /** Makes a browser ask for a password, but never for a connection without TLS. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof HttpResponse response
        && response.status().equals(HttpResponseStatus.UNAUTHORIZED)
        && hasTls(context.channel())) {
      response
          .headers()
          .set(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"Flotilla\", charset=\"UTF-8\"");
    }
    var _ = context.write(message, promise);
  }

  private @Nullable Failure findLostAccess(Channel channel) {
    Authorization authorization = channel.attr(AUTHORIZATION).get();
    AccessPolicy policy = policies.get();
    if (authorization == null || policy == null || authorization.isGrantedBy(policy)) {
      return null;
    }
    String reason = authorization.formatRefusal();
    AuditLog.recordDenial(AuditLog.Port.ADMIN, channel, authorization.credential().name(), reason);
    return new Failure(
        authorization.credential().findUser(policy) == null
            ? FailureKind.UNAUTHENTICATED
            : FailureKind.FORBIDDEN,
        reason);
  }

  private @Nullable Failure findRefusal(Channel channel, HttpRequest request) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    Role requiredRole = AdminRoutes.getRequiredRole(request.method(), path);
    if (requiredRole == Role.NONE) {
      return null;
    }
    boolean expired = isPolicyExpired.getAsBoolean();
    // Read before the policy, which is then at least that recent.
    boolean outdated = expired || !isPolicyRecent.getAsBoolean();
    AccessPolicy policy = policies.get();
    if (expired) {
      policy = Objects.requireNonNullElse(policy, AccessPolicy.EMPTY).withUsers(Map.of());
    }
    AccessPolicy knownPolicy = Objects.requireNonNullElse(policy, AccessPolicy.EMPTY);
    Credential credential;
    try {
      credential = authenticate(channel, request, knownPolicy);
    } catch (AuthenticationException e) {
      if (policy == null && !e.principal.equals(AuditLog.NO_PRINCIPAL)) {
        return new Failure(
            FailureKind.NOT_INITIALIZED,
            "This node has not received the users from the catalog, so it accepts only an operator certificate");
      }
      String reason = expired ? EXPIRED_POLICY_MESSAGE : String.valueOf(e.getMessage());
      AuditLog.recordFailedAuthentication(AuditLog.Port.ADMIN, channel, e.principal, reason);
      return outdated && !e.principal.equals(AuditLog.NO_PRINCIPAL)
          ? createRetriableRefusal(reason)
          : new Failure(FailureKind.UNAUTHENTICATED, reason);
    }
    User user = Objects.requireNonNull(credential.findUser(knownPolicy));
    String denial = findDenial(user, requiredRole, request, path);
    if (denial != null) {
      AuditLog.recordDenial(AuditLog.Port.ADMIN, channel, user.name(), denial);
      return outdated && !user.role().includes(requiredRole)
          ? createRetriableRefusal(denial)
          : new Failure(FailureKind.FORBIDDEN, denial);
    }
    channel.attr(AUTHORIZATION).set(new Authorization(credential, requiredRole, List.of()));
    return null;
  }

  /** A node that has just started or is cut off can lack a new user, password or role. */
  private static Failure createRetriableRefusal(String reason) {
    return new Failure(
        FailureKind.UNAVAILABLE,
        "This node has no recent copy of the users, so repeat the request: " + reason);
  }

  private static @Nullable String findDenial(
      User user, Role requiredRole, HttpRequest request, String path) {
    if (!user.role().includes(requiredRole)) {
      return "User '%s' has the role %s, but %s %s requires %s"
          .formatted(user.name(), user.role(), request.method(), path, requiredRole);
    }
    return findOriginDenial(request, path);
  }

  /** Any web page can make a browser send a request, to which that adds its stored credentials. */
  static @Nullable String findOriginDenial(HttpRequest request, String path) {
    return !request.method().equals(HttpMethod.GET)
            && request.headers().contains(HttpHeaderNames.ORIGIN)
        ? "%s %s is not accepted from a web page".formatted(request.method(), path)
        : null;
  }

  private static Credential authenticate(Channel channel, HttpRequest request, AccessPolicy policy)
      throws AuthenticationException {
    if (!hasTls(channel)) {
      throw new AuthenticationException(
          AuditLog.NO_PRINCIPAL,
          "This cluster requires TLS; give --tls-ca, with --tls-cert and --tls-key or with --user");
    }
    String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (authorization != null) {
      return checkPassword(authorization, policy);
    }
    CertificateIdentity certificate = CertificateIdentity.findRemoteIdentity(channel);
    if (certificate == null) {
      throw new AuthenticationException(
          AuditLog.NO_PRINCIPAL,
          "The request has no credentials; give --tls-cert and --tls-key from this cluster's authority, or --user and a password");
    }
    Credential credential = certificate.findCredential();
    if (credential == null || credential.findUser(policy) == null) {
      throw new AuthenticationException(
          certificate.commonName(), certificate.formatRefusal(policy));
    }
    return credential;
  }

  private static Credential checkPassword(String authorization, AccessPolicy policy)
      throws AuthenticationException {
    String[] parts = decodeBasicCredentials(authorization).split(":", 2);
    if (parts.length != 2) {
      throw new AuthenticationException(
          AuditLog.NO_PRINCIPAL, "The Authorization header is not of the scheme Basic");
    }
    User user = policy.findUser(parts[0]);
    // The password is checked first, so that the delay does not reveal whether the user exists.
    if (parts[1].isEmpty() || !Passwords.hasPassword(user, parts[1]) || user == null) {
      throw new AuthenticationException(parts[0], Passwords.FAILURE_MESSAGE);
    }
    return new Credential.Password(user.name(), user.verifiers().getFirst());
  }

  /** Returns an empty string for a malformed header. */
  private static String decodeBasicCredentials(String authorization) {
    try {
      return authorization.regionMatches(true, 0, BASIC_PREFIX, 0, BASIC_PREFIX.length())
          ? new String(
              Base64.getDecoder().decode(authorization.substring(BASIC_PREFIX.length())), UTF_8)
          : "";
    } catch (IllegalArgumentException _) {
      return "";
    }
  }

  private static boolean hasTls(Channel channel) {
    return channel.pipeline().get(SslHandler.class) != null;
  }

  private static final class AuthenticationException extends Exception {
    final String principal;

    AuthenticationException(String principal, String reason) {
      super(reason);
      this.principal = principal;
    }
  }
}
