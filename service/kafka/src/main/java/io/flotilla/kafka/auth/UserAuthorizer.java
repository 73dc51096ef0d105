package io.flotilla.kafka.auth;

import io.flotilla.common.security.Grant;
import io.flotilla.common.security.Permission;
import io.flotilla.common.security.ResourceType;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import io.flotilla.kafka.api.Authorizer;
import io.flotilla.kafka.protocol.Api;
import io.flotilla.security.AuditLog;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Decides for one connection and one version of its user, and audits the decisions. */
final class UserAuthorizer implements Authorizer {
  final User user;

  private final Channel channel;
  private final AuthorizationCache cache;
  private final UsedAccess usedAccess;
  private final Runnable denialListener;
  private Api api = Api.API_VERSIONS;
  private boolean denialRecorded;
  private boolean operatorCallRecorded;

  UserAuthorizer(
      User user,
      Channel channel,
      AuthorizationCache cache,
      UsedAccess usedAccess,
      Runnable denialListener) {
    this.usedAccess = usedAccess;
    this.denialListener = denialListener;
    this.cache = cache;
    this.user = user;
    this.channel = channel;
  }

  /** Only the first denial of a request is audited, since a listing can cause thousands. */
  void startRequest(Api requestApi) {
    api = requestApi;
    denialRecorded = false;
  }

  @Override
  public boolean isAllowed(Permission permission, ResourceType resourceType, String resourceName) {
    boolean cacheable =
        resourceType == ResourceType.TOPIC
            && (permission == Permission.WRITE || permission == Permission.READ);
    if (cacheable && cache.containsName(user, permission, resourceName)) {
      return true;
    }
    if (!user.isAllowed(permission, resourceType, resourceName)) {
      if (!denialRecorded) {
        denialRecorded = true;
        AuditLog.recordDenial(
            AuditLog.Port.CLIENT,
            channel,
            user.name(),
            formatAccess(permission, resourceType, resourceName));
        denialListener.run();
      }
      return false;
    }
    if (permission == Permission.MANAGE || permission == Permission.CREATE) {
      usedAccess.addPermission(new Grant(resourceType, resourceName, permission));
      AuditLog.recordAdminCall(
          AuditLog.Port.CLIENT,
          channel,
          user.name(),
          formatAccess(permission, resourceType, resourceName));
    } else if (cacheable) {
      cache.addName(user, permission, resourceName);
    }
    return true;
  }

  @Override
  public boolean hasPermission(
      Permission permission, ResourceType resourceType, String resourceName) {
    return user.isAllowed(permission, resourceType, resourceName);
  }

  @Override
  public boolean isOperatorCallAllowed(@Nullable String call) {
    if (!user.role().includes(Role.OPERATOR)) {
      AuditLog.recordDenial(AuditLog.Port.CLIENT, channel, user.name(), api.toString());
      denialListener.run();
      return false;
    }
    usedAccess.addOperatorRole();
    if (call != null || !operatorCallRecorded) {
      operatorCallRecorded = true;
      AuditLog.recordAdminCall(
          AuditLog.Port.CLIENT,
          channel,
          user.name(),
          call == null ? api.toString() : api + ": " + call);
    }
    return true;
  }

  private String formatAccess(Permission permission, ResourceType resourceType, String name) {
    return "%s: %s on %s '%s'".formatted(api, permission, resourceType, name);
  }
}
