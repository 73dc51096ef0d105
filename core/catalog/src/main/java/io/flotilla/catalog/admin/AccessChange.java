package io.flotilla.catalog.admin;

import io.flotilla.common.quota.Quota;
import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.Revocations;
import io.flotilla.common.security.Role;
import io.flotilla.common.security.User;
import io.flotilla.common.security.UserEdit;
import io.flotilla.schema.Since;
import io.flotilla.schema.Tag;
import java.util.List;
import java.util.Map;

/** A change to users, to the revoked certificates, or to quotas. */
public sealed interface AccessChange {
  String user();

  /** Returns whether a node that lacks the change can allow what the change forbids. */
  default boolean canRemoveAccess() {
    return switch (this) {
      case CreateUser _, RestoreUser _, AddGrants _, SetQuotas _ -> false;
      case SetPassword _, DeleteUser _, RevokeCertificates _, RemoveGrants _, SetRetiredHosts _ ->
          true;
      case SetRole set -> set.role() != Role.OPERATOR;
      case EditUsers(List<UserEdit> edits) ->
          !edits.stream()
              .allMatch(edit -> edit.equals(UserEdit.createGrant(edit.user(), edit.addedGrants())));
    };
  }

  /**
   * Creates a user of a backup with its grants, unless the name exists or was deleted since.
   *
   * @param deletedAtMs the last deletion of the name that the backup knows, or 0
   */
  @Tag(7412)
  @Since(5)
  record RestoreUser(
      String user,
      Role role,
      List<PasswordVerifier> verifiers,
      List<Grant> grants,
      long deletedAtMs)
      implements AccessChange {
    public User createUser() {
      return new User(user, role, verifiers, grants.stream().distinct().toList());
    }
  }

  /** Without {@code verifiers}, the user can authenticate only with a certificate. */
  @Tag(0xc86eff07)
  record CreateUser(String user, Role role, List<PasswordVerifier> verifiers)
      implements AccessChange {}

  @Tag(0xd98847d8)
  record SetRole(String user, Role role) implements AccessChange {}

  /** Empty {@code verifiers} remove the password. */
  @Tag(0x228600fd)
  record SetPassword(String user, List<PasswordVerifier> verifiers) implements AccessChange {}

  /** Deletes the user's grants too, and from format version 4 on revokes its certificates. */
  @Tag(0xdffff436)
  record DeleteUser(String user) implements AccessChange {}

  @Tag(4200)
  @Since(4)
  record RevokeCertificates(Revocations revocations) implements AccessChange {
    /** Returns a name that no user has. */
    @Override
    public String user() {
      return "";
    }
  }

  @Tag(0x62e12ab8)
  record AddGrants(String user, List<Grant> grants) implements AccessChange {}

  @Tag(0xc24f289b)
  record RemoveGrants(String user, List<Grant> grants) implements AccessChange {}

  /** Replaces the quotas with the same entity and key. */
  @Tag(5720)
  @Since(4)
  record SetQuotas(List<Quota> quotas) implements AccessChange {
    /** Returns a name that no user has. */
    @Override
    public String user() {
      return "";
    }
  }

  /** Has at most one edit for each user. */
  @Tag(6901)
  @Since(4)
  record EditUsers(List<UserEdit> edits) implements AccessChange {
    /** Returns a name that no user has. */
    @Override
    public String user() {
      return "";
    }
  }

  /** Replaces {@link AccessPolicy#retiredAtMsByHost}. Only the catalog's leader requests it. */
  @Tag(7413)
  @Since(5)
  record SetRetiredHosts(Map<String, Long> retiredAtMsByHost) implements AccessChange {
    /** Returns a name that no user has. */
    @Override
    public String user() {
      return "";
    }
  }
}
