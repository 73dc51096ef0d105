package io.flotilla.kafka.admin;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.User;
import io.flotilla.common.security.UserEdit;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.security.Passwords;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData.UserName;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/** DescribeUserScramCredentials and AlterUserScramCredentials, for operators. */
public final class ScramHandlers {
  /** The entries of one request for one user. */
  private record Alteration(
      String user,
      List<ScramCredentialUpsertion> upsertions,
      List<ScramCredentialDeletion> deletions) {
    Alteration(String user) {
      this(user, new ArrayList<>(), new ArrayList<>());
    }

    ApiError checkEntries(AccessPolicy policy) {
      List<ScramMechanism> mechanisms =
          Stream.concat(
                  upsertions.stream().map(ScramCredentialUpsertion::mechanism),
                  deletions.stream().map(ScramCredentialDeletion::mechanism))
              .map(ScramMechanism::fromType)
              .toList();
      if (mechanisms.contains(ScramMechanism.UNKNOWN)) {
        return new ApiError(
            Errors.UNSUPPORTED_SASL_MECHANISM, "mechanism must be SCRAM-SHA-256 or SCRAM-SHA-512");
      }
      if (mechanisms.stream().distinct().count() < mechanisms.size()) {
        return new ApiError(
            Errors.DUPLICATE_RESOURCE, "The request names one mechanism of the user twice");
      }
      if (upsertions.stream().anyMatch(upsertion -> upsertion.saltedPassword().length == 0)) {
        return new ApiError(Errors.UNACCEPTABLE_CREDENTIAL, "salted_password is empty");
      }
      // The catalog would refuse the other users of the request too.
      String error =
          Stream.concat(
                  Stream.ofNullable(User.findNameError(user)),
                  createEdit().verifiers().stream()
                      .flatMap(verifier -> Stream.ofNullable(verifier.findError())))
              .findFirst()
              .orElse(null);
      if (error != null) {
        return PolicyCalls.createError(Errors.UNACCEPTABLE_CREDENTIAL, error);
      }
      User existing = policy.findUser(user);
      return listRemovedMechanisms().stream()
          .filter(mechanism -> existing == null || existing.findVerifier(mechanism) == null)
          .map(
              mechanism ->
                  new ApiError(
                      Errors.RESOURCE_NOT_FOUND, "The user has no credential for " + mechanism))
          .findFirst()
          .orElse(ApiError.NONE);
    }

    UserEdit createEdit() {
      List<PasswordVerifier> verifiers =
          upsertions.stream()
              .map(
                  entry ->
                      Passwords.createVerifier(
                          getMechanismName(entry.mechanism()),
                          entry.saltedPassword(),
                          entry.salt(),
                          entry.iterations()))
              .toList();
      return new UserEdit(user, List.of(), List.of(), verifiers, listRemovedMechanisms());
    }

    private List<String> listRemovedMechanisms() {
      return deletions.stream().map(deletion -> getMechanismName(deletion.mechanism())).toList();
    }
  }

  private final Backend backend;

  public ScramHandlers(Backend backend) {
    this.backend = backend;
  }

  public void describeCredentials(Request request) {
    List<UserName> names = request.parseBody(DescribeUserScramCredentialsRequestData::new).users();
    var response = new DescribeUserScramCredentialsResponseData();
    Consumer<ApiError> failureHandler =
        error ->
            request.sendResponse(
                response.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    if (!request.isOperatorCallAllowed(/* call= */ null)) {
      failureHandler.accept(PolicyCalls.NO_OPERATOR);
      return;
    }
    new PolicyCalls(backend, request)
        .readPolicy(
            policy -> {
              Stream<String> selectedNames =
                  names == null || names.isEmpty()
                      ? policy.usersByName().values().stream()
                          .filter(user -> !user.verifiers().isEmpty())
                          .map(User::name)
                      : names.stream().map(UserName::name).distinct();
              request.sendResponse(
                  response.setResults(
                      selectedNames.map(name -> describeUser(policy, name)).toList()));
            },
            failureHandler);
  }

  private static DescribeUserScramCredentialsResult describeUser(AccessPolicy policy, String name) {
    var result = new DescribeUserScramCredentialsResult().setUser(name);
    User user = policy.findUser(name);
    if (user == null || user.verifiers().isEmpty()) {
      return result
          .setErrorCode(Errors.RESOURCE_NOT_FOUND.code())
          .setErrorMessage("The user has no password");
    }
    return result.setCredentialInfos(
        user.verifiers().stream()
            .map(
                verifier ->
                    new CredentialInfo()
                        .setMechanism(ScramMechanism.fromMechanismName(verifier.mechanism()).type())
                        .setIterations(verifier.iterationCount()))
            .toList());
  }

  /** The valid alterations are applied together. */
  public void alterCredentials(Request request) {
    var body = request.parseBody(AlterUserScramCredentialsRequestData::new);
    Map<String, Alteration> alterations = new LinkedHashMap<>();
    body.upsertions()
        .forEach(
            entry ->
                alterations.computeIfAbsent(entry.name(), Alteration::new).upsertions.add(entry));
    body.deletions()
        .forEach(
            entry ->
                alterations.computeIfAbsent(entry.name(), Alteration::new).deletions.add(entry));
    Map<String, ApiError> errorsByUser = new LinkedHashMap<>();
    Consumer<ApiError> responder =
        commonError ->
            request.sendResponse(
                new AlterUserScramCredentialsResponseData()
                    .setResults(
                        alterations.keySet().stream()
                            .map(
                                user ->
                                    createResult(
                                        user, errorsByUser.getOrDefault(user, commonError)))
                            .toList()));
    if (!PolicyCalls.authorizeEntries(
        request, alterations.keySet().stream().map(user -> "user " + user).toList())) {
      responder.accept(PolicyCalls.NO_OPERATOR);
      return;
    }
    var calls = new PolicyCalls(backend, request);
    calls.readPolicy(
        policy -> {
          List<UserEdit> edits = new ArrayList<>();
          for (Alteration alteration : alterations.values()) {
            ApiError error = alteration.checkEntries(policy);
            if (error.isFailure()) {
              errorsByUser.put(alteration.user, error);
            } else {
              edits.add(alteration.createEdit());
            }
          }
          calls.editUsers(
              edits, edits.stream().anyMatch(edit -> endsPassword(edit, policy)), responder);
        },
        responder);
  }

  private static boolean endsPassword(UserEdit edit, AccessPolicy policy) {
    User user = policy.findUser(edit.user());
    return user != null && !user.verifiers().isEmpty();
  }

  private static AlterUserScramCredentialsResult createResult(String user, ApiError error) {
    return new AlterUserScramCredentialsResult()
        .setUser(user)
        .setErrorCode(error.error().code())
        .setErrorMessage(error.message());
  }

  private static String getMechanismName(byte type) {
    return ScramMechanism.fromType(type).mechanismName();
  }
}
