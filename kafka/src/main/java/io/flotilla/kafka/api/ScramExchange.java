package io.flotilla.kafka.api;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.common.security.User;
import io.flotilla.security.AuditLog;
import java.security.NoSuchAlgorithmException;
import java.util.Map;
import java.util.Objects;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.ScramCredentialCallback;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramSaslServer;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM authentication. */
final class ScramExchange {
  /** Whether the tokens are frames of their own, as after SaslHandshake version 0. */
  final boolean usesRawTokens;

  private final AccessPolicy policy;
  private final ScramSaslServer server;
  private String userName = AuditLog.NO_PRINCIPAL;
  private @Nullable PasswordVerifier verifier;

  ScramExchange(ScramMechanism mechanism, AccessPolicy policy, boolean usesRawTokens) {
    this.policy = policy;
    this.usesRawTokens = usesRawTokens;
    try {
      server =
          new ScramSaslServer(
              mechanism, Map.of(), callbacks -> supplyCredential(mechanism, callbacks));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK does not support mechanism=" + mechanism, e);
    }
  }

  /** Returns the reply to {@code token}, or null if the authentication has failed. */
  byte @Nullable [] evaluateToken(byte[] token) {
    try {
      return server.evaluateResponse(token);
    } catch (SaslException | RuntimeException _) {
      // The exception's message can quote the token, so it is neither logged nor returned.
      return null;
    }
  }

  boolean isComplete() {
    return server.isComplete();
  }

  /** Returns the name that the client has claimed, which is proven only after completion. */
  String getUserName() {
    return userName;
  }

  /** Returns the authenticated user in {@code currentPolicy}, unless its password has changed. */
  @Nullable User findUser(AccessPolicy currentPolicy) {
    User user = currentPolicy.findUser(userName);
    return user != null && user.verifiers().contains(Objects.requireNonNull(verifier))
        ? user
        : null;
  }

  /** Ignores the subclass for delegation tokens, which therefore fail as unknown users. */
  private void supplyCredential(ScramMechanism mechanism, Callback[] callbacks) {
    for (Callback callback : callbacks) {
      if (callback instanceof NameCallback name) {
        userName = name.getDefaultName();
        User user = policy.findUser(userName);
        verifier = user == null ? null : user.findVerifier(mechanism.mechanismName());
      } else if (verifier != null && callback.getClass() == ScramCredentialCallback.class) {
        ((ScramCredentialCallback) callback)
            .scramCredential(
                new ScramCredential(
                    verifier.salt(),
                    verifier.storedKey(),
                    verifier.serverKey(),
                    verifier.iterationCount()));
      }
    }
  }
}
