package io.flotilla.kafka.admin;

import static java.util.stream.Collectors.flatMapping;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Grant;
import io.flotilla.common.security.UserEdit;
import io.flotilla.kafka.admin.AclBindings.Acl;
import io.flotilla.kafka.api.Authorizer;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.protocol.InvalidRequestException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData.DeleteAclsFilter;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;

/** DescribeAcls, CreateAcls and DeleteAcls, for operators. */
public final class AclHandlers {
  /** Each filter is compared with every grant, on an event loop. */
  private static final long MAX_COMPARISON_COUNT = 10_000_000;

  private final Backend backend;

  public AclHandlers(Backend backend) {
    this.backend = backend;
  }

  public void describeAcls(Request request) {
    DescribeAclsRequestData body = request.parseBody(DescribeAclsRequestData::new);
    AclBindingFilter filter =
        parseFilter(
            new DeleteAclsFilter()
                .setResourceTypeFilter(body.resourceTypeFilter())
                .setResourceNameFilter(body.resourceNameFilter())
                .setPatternTypeFilter(body.patternTypeFilter())
                .setPrincipalFilter(body.principalFilter())
                .setHostFilter(body.hostFilter())
                .setOperation(body.operation())
                .setPermissionType(body.permissionType()));
    Consumer<ApiError> failureHandler =
        error ->
            request.sendResponse(
                new DescribeAclsResponseData()
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message()));
    ApiError error = checkFilters(request, /* auditedEntries= */ List.of(), List.of(filter));
    if (error.isFailure()) {
      failureHandler.accept(error);
      return;
    }
    new PolicyCalls(backend, request)
        .readPolicy(
            policy -> {
              List<AclBinding> matches =
                  AclBindings.listAcls(policy).stream()
                      .flatMap(acl -> acl.bindings().stream())
                      .filter(filter::matches)
                      .toList();
              request.sendResponse(
                  new DescribeAclsResponseData()
                      .setResources(DescribeAclsResponse.aclsResources(matches)));
            },
            failureHandler);
  }

  /** The supported bindings are applied together. */
  public void createAcls(Request request) {
    CreateAclsRequestData body = request.parseBody(CreateAclsRequestData::new);
    var response = new CreateAclsResponseData();
    Map<AclBinding, List<AclCreationResult>> resultsByBinding = new LinkedHashMap<>();
    for (var creation : body.creations()) {
      var result = new AclCreationResult();
      response.results().add(result);
      try {
        AclBinding binding = CreateAclsRequest.aclBinding(creation);
        if (binding.isUnknown()) {
          throw new IllegalArgumentException("The ACL has an unknown code: " + creation);
        }
        resultsByBinding.computeIfAbsent(binding, _ -> new ArrayList<>()).add(result);
      } catch (IllegalArgumentException e) {
        setErrors(List.of(result), createInvalidRequest(e));
      }
    }
    ApiError accessError = checkAccess(request, resultsByBinding.keySet());
    if (accessError.isFailure()) {
      setErrors(response.results(), accessError);
      request.sendResponse(response);
      return;
    }
    List<Acl> acls = new ArrayList<>();
    List<AclCreationResult> validResults = new ArrayList<>();
    resultsByBinding.forEach(
        (binding, results) -> {
          try {
            acls.add(AclBindings.parseBinding(binding, resultsByBinding.keySet()));
            validResults.addAll(results);
          } catch (InvalidRequestException e) {
            setErrors(results, createInvalidRequest(e));
          }
        });
    new PolicyCalls(backend, request)
        .editUsers(
            createEdits(acls, UserEdit::createGrant),
            /* isRemoval= */ false,
            error -> {
              setErrors(validResults, error);
              request.sendResponse(response);
            });
  }

  /** A filter that matches one operation of a grant removes the whole grant, and reports that. */
  public void deleteAcls(Request request) {
    List<AclBindingFilter> filters =
        request.parseBody(DeleteAclsRequestData::new).filters().stream()
            .map(AclHandlers::parseFilter)
            .toList();
    Consumer<ApiError> failureHandler =
        error -> {
          var result =
              new DeleteAclsFilterResult()
                  .setErrorCode(error.error().code())
                  .setErrorMessage(error.message());
          request.sendResponse(
              new DeleteAclsResponseData()
                  .setFilterResults(filters.stream().map(_ -> result).toList()));
        };
    ApiError error = checkFilters(request, filters, filters);
    if (error.isFailure()) {
      failureHandler.accept(error);
      return;
    }
    var calls = new PolicyCalls(backend, request);
    calls.readPolicy(
        policy -> deleteMatches(calls, policy, filters, failureHandler), failureHandler);
  }

  private static void deleteMatches(
      PolicyCalls calls,
      AccessPolicy policy,
      List<AclBindingFilter> filters,
      Consumer<ApiError> failureHandler) {
    List<Acl> acls = AclBindings.listAcls(policy);
    if ((long) acls.size() * filters.size() > MAX_COMPARISON_COUNT) {
      failureHandler.accept(
          PolicyCalls.createError(
              Errors.INVALID_REQUEST,
              "With aclCount=%d, a request can have %d filters, but it has %d"
                  .formatted(acls.size(), MAX_COMPARISON_COUNT / acls.size(), filters.size())));
      return;
    }
    var response = new DeleteAclsResponseData();
    Set<Acl> matches = new LinkedHashSet<>();
    Map<Acl, List<Acl>> partsByAcl = new LinkedHashMap<>();
    acls.forEach(acl -> partsByAcl.put(acl, AclBindings.splitAcl(acl)));
    for (AclBindingFilter filter : filters) {
      var result = new DeleteAclsFilterResult().setErrorMessage(null);
      response.filterResults().add(result);
      for (Acl acl : findMatches(partsByAcl, filter)) {
        if (matches.add(acl)) {
          acl.bindings()
              .forEach(
                  binding ->
                      result
                          .matchingAcls()
                          .add(DeleteAclsResponse.matchingAcl(binding, ApiError.NONE)));
        }
      }
    }
    calls.editUsers(
        createEdits(matches, UserEdit::createRevocation),
        /* isRemoval= */ true,
        error -> {
          if (error.isFailure()) {
            failureHandler.accept(error);
          } else {
            calls.request().sendResponse(response);
          }
        });
  }

  /** A filter for one operation also finds that part of an ACL that is listed as ALL. */
  private static List<Acl> findMatches(Map<Acl, List<Acl>> partsByAcl, AclBindingFilter filter) {
    List<Acl> matches = new ArrayList<>();
    partsByAcl.forEach(
        (acl, parts) -> {
          if (hasMatch(acl, filter)) {
            matches.add(acl);
          } else if (parts.size() > 1) {
            parts.stream().filter(part -> hasMatch(part, filter)).forEach(matches::add);
          }
        });
    return matches;
  }

  private static boolean hasMatch(Acl acl, AclBindingFilter filter) {
    return acl.bindings().stream().anyMatch(filter::matches);
  }

  private static List<UserEdit> createEdits(
      Collection<Acl> acls, BiFunction<String, List<Grant>, UserEdit> editFactory) {
    Map<String, List<Grant>> grantsByUser =
        acls.stream()
            .collect(
                groupingBy(
                    Acl::user, TreeMap::new, flatMapping(acl -> acl.grants().stream(), toList())));
    return grantsByUser.entrySet().stream()
        .map(entry -> editFactory.apply(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static AclBindingFilter parseFilter(DeleteAclsFilter filter) {
    AclOperation operation = AclOperation.fromCode(filter.operation());
    return new AclBindingFilter(
        new ResourcePatternFilter(
            ResourceType.fromCode(filter.resourceTypeFilter()),
            filter.resourceNameFilter(),
            PatternType.fromCode(filter.patternTypeFilter())),
        new AccessControlEntryFilter(
            filter.principalFilter(),
            filter.hostFilter(),
            // Both are stored as the permission DESCRIBE.
            operation == AclOperation.DESCRIBE_CONFIGS ? AclOperation.DESCRIBE : operation,
            AclPermissionType.fromCode(filter.permissionType())));
  }

  private static ApiError checkFilters(
      Request request, Collection<?> auditedEntries, List<AclBindingFilter> filters) {
    ApiError error = checkAccess(request, auditedEntries);
    return filters.stream()
        .filter(filter -> error.isSuccess() && filter.isUnknown())
        .map(
            filter ->
                PolicyCalls.createError(
                    Errors.INVALID_REQUEST, "The filter has an unknown code: " + filter))
        .findFirst()
        .orElse(error);
  }

  private static ApiError checkAccess(Request request, Collection<?> auditedEntries) {
    if (request.client().authorizer.equals(Authorizer.ALLOW_ALL)) {
      return new ApiError(
          Errors.SECURITY_DISABLED, "This cluster runs without TLS, so it checks no ACLs");
    }
    return PolicyCalls.authorizeEntries(request, auditedEntries)
        ? ApiError.NONE
        : PolicyCalls.NO_OPERATOR;
  }

  private static ApiError createInvalidRequest(RuntimeException cause) {
    return PolicyCalls.createError(Errors.INVALID_REQUEST, String.valueOf(cause.getMessage()));
  }

  private static void setErrors(List<AclCreationResult> results, ApiError error) {
    results.forEach(
        result -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
  }
}
