package io.flotilla.kafka.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.apache.kafka.common.quota.ClientQuotaEntity.CLIENT_ID;
import static org.apache.kafka.common.quota.ClientQuotaEntity.IP;
import static org.apache.kafka.common.quota.ClientQuotaEntity.USER;
import static org.apache.kafka.common.requests.DescribeClientQuotasRequest.MATCH_TYPE_DEFAULT;
import static org.apache.kafka.common.requests.DescribeClientQuotasRequest.MATCH_TYPE_EXACT;
import static org.apache.kafka.common.requests.DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED;

import io.flotilla.common.quota.Quota;
import io.flotilla.common.quota.QuotaEntity;
import io.flotilla.common.quota.QuotaKey;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.quota.QuotaAddresses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** DescribeClientQuotas and AlterClientQuotas, for operators. */
public final class QuotaHandlers {
  private static final List<String> ENTITY_TYPES = List.of(USER, CLIENT_ID, IP);

  private final Backend backend;

  public QuotaHandlers(Backend backend) {
    this.backend = backend;
  }

  public void describeQuotas(Request request) {
    DescribeClientQuotasRequestData body = request.parseBody(DescribeClientQuotasRequestData::new);
    if (!request.isOperatorCallAllowed(/* call= */ null)) {
      request.sendResponse(createFailure(Errors.CLUSTER_AUTHORIZATION_FAILED, null));
      return;
    }
    Map<String, @Nullable String> filter;
    try {
      filter = parseFilter(body);
    } catch (InvalidRequestException e) {
      request.sendResponse(
          createFailure(
              Errors.INVALID_REQUEST,
              TopicChangeBatch.truncateMessage(String.valueOf(e.getMessage()))));
      return;
    }
    // Without the catalog, the answer has the quotas that this node enforces.
    request.<Boolean>callNode(
        backend.topicService()::refreshTopics,
        _ -> request.sendResponse(listMatches(filter, body.strict())));
  }

  private static DescribeClientQuotasResponseData createFailure(
      Errors error, @Nullable String message) {
    return new DescribeClientQuotasResponseData()
        .setErrorCode(error.code())
        .setErrorMessage(message)
        .setEntries(null);
  }

  /** Returns the required value of each entity type, or null where any value matches. */
  private static Map<String, @Nullable String> parseFilter(DescribeClientQuotasRequestData body) {
    Map<String, @Nullable String> filter = new HashMap<>();
    for (var component : body.components()) {
      checkEntityType(filter, component.entityType());
      filter.put(
          component.entityType(),
          switch (component.matchType()) {
            case MATCH_TYPE_EXACT -> parseName(component.entityType(), component.match());
            case MATCH_TYPE_DEFAULT -> QuotaEntity.DEFAULT;
            case MATCH_TYPE_SPECIFIED -> null;
            default ->
                throw new InvalidRequestException(
                    "match_type must be 0, 1 or 2, but is " + component.matchType());
          });
    }
    return filter;
  }

  private DescribeClientQuotasResponseData listMatches(
      Map<String, @Nullable String> filter, boolean strict) {
    var response = new DescribeClientQuotasResponseData();
    backend.listQuotas().stream()
        .filter(quota -> matchesFilter(listComponents(quota.entity()), filter, strict))
        .collect(groupingBy(Quota::entity, LinkedHashMap::new, toList()))
        .forEach((entity, quotas) -> response.entries().add(describeEntity(entity, quotas)));
    return response;
  }

  private static boolean matchesFilter(
      Map<String, String> components, Map<String, @Nullable String> filter, boolean strict) {
    return components.keySet().containsAll(filter.keySet())
        && (!strict || components.size() == filter.size())
        && components.entrySet().stream()
            .allMatch(
                entry ->
                    filter.get(entry.getKey()) == null
                        || entry.getValue().equals(filter.get(entry.getKey())));
  }

  private static DescribeClientQuotasResponseData.EntryData describeEntity(
      QuotaEntity entity, List<Quota> quotas) {
    var entry = new DescribeClientQuotasResponseData.EntryData();
    listComponents(entity)
        .forEach(
            (type, name) ->
                entry
                    .entity()
                    .add(
                        new DescribeClientQuotasResponseData.EntityData()
                            .setEntityType(type)
                            .setEntityName(name.equals(QuotaEntity.DEFAULT) ? null : name)));
    for (Quota quota : quotas) {
      entry
          .values()
          .add(
              new DescribeClientQuotasResponseData.ValueData()
                  .setKey(quota.key().getKey())
                  .setValue(quota.value()));
    }
    return entry;
  }

  private static Map<String, String> listComponents(QuotaEntity entity) {
    Map<String, String> components = new LinkedHashMap<>();
    components.put(USER, entity.user());
    components.put(CLIENT_ID, entity.clientId());
    components.put(IP, entity.address());
    components.values().removeIf(QuotaEntity.ABSENT::equals);
    return components;
  }

  /** The valid entries are applied together. */
  public void alterQuotas(Request request) {
    AlterClientQuotasRequestData body = request.parseBody(AlterClientQuotasRequestData::new);
    var response = new AlterClientQuotasResponseData();
    List<AlterClientQuotasResponseData.EntryData> validResults = new ArrayList<>();
    List<Quota> changes = new ArrayList<>();
    for (var entry : body.entries()) {
      var result = createResult(entry);
      response.entries().add(result);
      try {
        changes.addAll(parseChanges(entry));
        validResults.add(result);
      } catch (InvalidRequestException e) {
        result
            .setErrorCode(Errors.INVALID_REQUEST.code())
            .setErrorMessage(TopicChangeBatch.truncateMessage(String.valueOf(e.getMessage())));
      }
    }
    if (!PolicyCalls.authorizeEntries(request, changes)) {
      setErrors(response.entries(), Errors.CLUSTER_AUTHORIZATION_FAILED, null);
      request.sendResponse(response);
    } else if (body.validateOnly() || changes.isEmpty()) {
      request.sendResponse(response);
    } else {
      new PolicyCalls(backend, request)
          .changePolicy(
              (service, callback) -> service.setQuotas(changes, callback),
              /* isRemoval= */ false,
              error -> {
                setErrors(validResults, error.error(), error.message());
                request.sendResponse(response);
              });
    }
  }

  private static AlterClientQuotasResponseData.EntryData createResult(
      AlterClientQuotasRequestData.EntryData entry) {
    return new AlterClientQuotasResponseData.EntryData()
        .setErrorMessage(null)
        .setEntity(
            entry.entity().stream()
                .map(
                    component ->
                        new AlterClientQuotasResponseData.EntityData()
                            .setEntityType(component.entityType())
                            .setEntityName(component.entityName()))
                .toList());
  }

  private static void setErrors(
      List<AlterClientQuotasResponseData.EntryData> results,
      Errors error,
      @Nullable String message) {
    results.forEach(result -> result.setErrorCode(error.code()).setErrorMessage(message));
  }

  private static List<Quota> parseChanges(AlterClientQuotasRequestData.EntryData entry) {
    Map<String, String> names = new HashMap<>();
    for (var component : entry.entity()) {
      checkEntityType(names, component.entityType());
      names.put(component.entityType(), parseName(component.entityType(), component.entityName()));
    }
    var entity =
        new QuotaEntity(
            names.getOrDefault(USER, QuotaEntity.ABSENT),
            names.getOrDefault(CLIENT_ID, QuotaEntity.ABSENT),
            names.getOrDefault(IP, QuotaEntity.ABSENT));
    checkNoError(entity.findError());
    List<Quota> changes = new ArrayList<>();
    for (var operation : entry.ops()) {
      QuotaKey key = parseKey(operation.key());
      checkNoError(operation.remove() ? null : Quota.findValueError(key, operation.value()));
      changes.add(new Quota(entity, key, operation.remove() ? Quota.NONE : operation.value()));
    }
    return changes;
  }

  private static void checkEntityType(
      Map<String, ? extends @Nullable String> earlier, String type) {
    if (!ENTITY_TYPES.contains(type) || earlier.containsKey(type)) {
      throw new InvalidRequestException(
          "Each entity type must be one of %s and occur once, but one is '%s'"
              .formatted(ENTITY_TYPES, type));
    }
  }

  private static String parseName(String type, @Nullable String name) {
    if (name == null) {
      return QuotaEntity.DEFAULT;
    }
    if (name.equals(QuotaEntity.ABSENT) || name.equals(QuotaEntity.DEFAULT)) {
      throw new InvalidRequestException(
          "The %s '%s' cannot have a quota; use the default entity".formatted(type, name));
    }
    return type.equals(IP) ? QuotaAddresses.normalizeAddress(name) : name;
  }

  private static QuotaKey parseKey(String name) {
    for (QuotaKey key : QuotaKey.values()) {
      if (key.getKey().equals(name)) {
        return key;
      }
    }
    throw new InvalidRequestException(
        "A quota's key must be one of %s, but is '%s'"
            .formatted(Arrays.stream(QuotaKey.values()).map(QuotaKey::getKey).toList(), name));
  }

  private static void checkNoError(@Nullable String error) {
    if (error != null) {
      throw new InvalidRequestException(error);
    }
  }
}
