package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.state.AccessRules;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.common.messaging.Messenger;
import io.flotilla.common.security.AccessPolicy;
import java.util.List;

/** The requests about users and ACLs, on the catalog's leader. */
final class AccessRequests {
  private AccessRequests() {}

  static void changeAccess(
      ControllerContext context, AccessChange change, Messenger.Callback<AdminResponse> callback) {
    AccessPolicy policy = context.state().getAccessPolicy();
    String error = AccessRules.findProposalError(policy, change);
    if (error != null) {
      callback.handleResponse(new AdminResponse.Failure(AdminResponse.FailureKind.REFUSED, error));
      return;
    }
    // A restore detects a deletion by its time, so that rises also if this leader's clock is
    // behind.
    long atMillis =
        Math.max(
            context.scheduler().getWallClockMillis(),
            policy.getRevocations().getDeletionMillis(change.user()) + 1);
    context
        .steps()
        .commitCommand(
            new CatalogCommand.ChangeAccess(
                change, context.steps().getMessenger().getFormatVersion() >= 4 ? atMillis : 0),
            applied -> {
              if (!applied) {
                callback.handleResponse(null);
              } else if (AccessRules.isInEffect(context.state().getAccessPolicy(), change)) {
                callback.handleResponse(new AdminResponse.AccessChanged(List.of()));
              } else {
                // A concurrent change came first, so the request is validated again.
                changeAccess(context, change, callback);
              }
            });
  }
}
