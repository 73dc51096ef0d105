package io.flotilla.server.admin;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.flotilla.catalog.admin.AccessChange;
import io.flotilla.catalog.admin.AdminResponse;
import io.flotilla.catalog.admin.OperationSpec;
import java.util.UUID;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MutableConfigOverride;
import tools.jackson.databind.json.JsonMapper;

/** The JSON conventions of the admin API: fields and enum constants are in snake case. */
public final class AdminJson {
  /**
   * Ignores unknown fields and reads an unknown problem kind as null, so that a client can read the
   * responses of a newer server. Other enums stay strict, because commands branch on their values.
   */
  public static final JsonMapper MAPPER =
      createBuilder()
          .withConfigOverride(AdminResponse.ProblemKind.class, AdminJson::allowUnknownConstants)
          .build();

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = OperationSpec.Resize.class, name = "resize"),
    @JsonSubTypes.Type(
        value = OperationSpec.SetReplicationFactor.class,
        name = "set_replication_factor"),
    @JsonSubTypes.Type(value = OperationSpec.Rebalance.class, name = "rebalance"),
    @JsonSubTypes.Type(value = OperationSpec.Move.class, name = "move"),
    @JsonSubTypes.Type(value = OperationSpec.ReplaceNode.class, name = "replace_node"),
    @JsonSubTypes.Type(value = OperationSpec.RetireNodes.class, name = "retire_nodes")
  })
  private interface OperationSpecTypes {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = AccessChange.CreateUser.class, name = "create_user"),
    @JsonSubTypes.Type(value = AccessChange.RestoreUser.class, name = "restore_user"),
    @JsonSubTypes.Type(value = AccessChange.SetRole.class, name = "set_role"),
    @JsonSubTypes.Type(value = AccessChange.SetPassword.class, name = "set_password"),
    @JsonSubTypes.Type(value = AccessChange.DeleteUser.class, name = "delete_user"),
    @JsonSubTypes.Type(value = AccessChange.RevokeCertificates.class, name = "revoke_certificates"),
    @JsonSubTypes.Type(value = AccessChange.SetQuotas.class, name = "set_quotas"),
    @JsonSubTypes.Type(value = AccessChange.EditUsers.class, name = "edit_users"),
    @JsonSubTypes.Type(value = AccessChange.AddGrants.class, name = "add_grants"),
    @JsonSubTypes.Type(value = AccessChange.RemoveGrants.class, name = "remove_grants")
  })
  private interface AccessChangeTypes {}

  private AdminJson() {}

  /** Rejects unknown, missing and null fields: a misspelled "dry_run" must not start a resize. */
  static JsonMapper createRequestMapper() {
    return createBuilder()
        .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        // An unset shell variable must not turn into the default of an optional parameter.
        .withCoercionConfigDefaults(
            config -> config.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
        .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
        // A boxed Long and a UUID are optional parameters.
        .withConfigOverride(UUID.class, AdminJson::allowNull)
        .withConfigOverride(Long.class, AdminJson::allowNull)
        .build();
  }

  private static void allowNull(MutableConfigOverride override) {
    override.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.SET));
  }

  private static void allowUnknownConstants(MutableConfigOverride override) {
    override.setFormat(
        JsonFormat.Value.empty().withFeature(JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL));
  }

  private static JsonMapper.Builder createBuilder() {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
        .addMixIn(AccessChange.class, AccessChangeTypes.class)
        .addMixIn(OperationSpec.class, OperationSpecTypes.class);
  }
}
