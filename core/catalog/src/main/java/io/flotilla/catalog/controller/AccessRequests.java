package io.flotilla.catalog.controller;

import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.state.AccessRules;
import io.flotilla.catalog.state.CatalogCommand;
import io.flotilla.common.messaging.Messenger;
import java.util.List;

/** The requests about users and ACLs, on the catalog's leader. */
final class AccessRequests {
  private AccessRequests() {}

  static void changeAccess(
      ControllerContext context, AccessChange change, Messenger.Callback<AdminResponse> callback) {
    String error = AccessRules.findProposalError(context.state().getAccessPolicy(), change);
    if (error != null) {
      callback.handleResponse(new AdminResponse.Failure(AdminResponse.FailureKind.REFUSED, error));
      return;
    }
    context
        .steps()
        .commitCommand(
            new CatalogCommand.ChangeAccess(
                change,
                context.steps().getMessenger().getFormatVersion() >= 4
                    ? context.scheduler().getWallClockMillis()
                    : 0),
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
