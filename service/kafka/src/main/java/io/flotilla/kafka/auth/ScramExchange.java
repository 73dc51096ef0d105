package io.flotilla.kafka.auth;

import io.flotilla.common.security.AccessPolicy;
import io.flotilla.common.security.Credential;
import io.flotilla.common.security.PasswordVerifier;
import io.flotilla.security.AuditLog;
import io.flotilla.security.Passwords;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one SCRAM authentication (RFC 5802). Kafka's own {@code ScramSaslServer} is
 * not used, because it refuses the nonce that older versions of librdkafka send.
 */
final class ScramExchange {
  private record Challenge(
      ScramFormatter formatter,
      PasswordVerifier verifier,
      ClientFirstMessage request,
      ServerFirstMessage reply) {}

  /** Whether the tokens are frames of their own, as after SaslHandshake version 0. */
  final boolean usesRawTokens;

  private final ScramMechanism mechanism;
  private final byte[] clusterSecret;
  private String userName = AuditLog.NO_PRINCIPAL;
  private @Nullable Challenge challenge;
  private @Nullable PasswordVerifier provenVerifier;

  ScramExchange(ScramMechanism mechanism, byte[] clusterSecret, boolean usesRawTokens) {
    this.mechanism = mechanism;
    this.clusterSecret = clusterSecret;
    this.usesRawTokens = usesRawTokens;
  }

  /** Returns the reply to {@code token}, or null after a failure, which must end the exchange. */
  byte @Nullable [] evaluateToken(byte[] token, AccessPolicy policy) {
    try {
      return challenge == null
          ? createChallenge(new ClientFirstMessage(token), policy)
          : checkProof(challenge, new ClientFinalMessage(token));
    } catch (SaslException | GeneralSecurityException | IllegalArgumentException _) {
      // The exception's message can quote the token, so it is neither logged nor returned.
      return null;
    }
  }

  boolean isComplete() {
    return provenVerifier != null;
  }

  /** Returns the name that the client has claimed, which is proven only after completion. */
  String getUserName() {
    return userName;
  }

  /** Returns null until the exchange is complete. */
  @Nullable Credential findCredential() {
    return provenVerifier == null ? null : new Credential.Password(userName, provenVerifier);
  }

  private byte @Nullable [] createChallenge(ClientFirstMessage request, AccessPolicy policy)
      throws GeneralSecurityException {
    userName = ScramFormatter.username(request.saslName());
    PasswordVerifier verifier =
        Passwords.getVerifierOrDecoy(policy, clusterSecret, userName, mechanism.mechanismName());
    boolean actsAsOtherUser =
        !request.authorizationId().isEmpty() && !request.authorizationId().equals(userName);
    if (actsAsOtherUser) {
      return null;
    }
    var formatter = new ScramFormatter(mechanism);
    var reply =
        new ServerFirstMessage(
            request.nonce(),
            formatter.secureRandomString(),
            verifier.salt(),
            verifier.iterationCount());
    challenge = new Challenge(formatter, verifier, request, reply);
    return reply.toBytes();
  }

  private byte @Nullable [] checkProof(Challenge sent, ClientFinalMessage message)
      throws GeneralSecurityException {
    ScramFormatter formatter = sent.formatter();
    PasswordVerifier verifier = sent.verifier();
    byte[] signature =
        formatter.clientSignature(verifier.storedKey(), sent.request(), sent.reply(), message);
    // Older versions of librdkafka repeat their own nonce in front. The proof covers the server's
    // nonce in either form, so it cannot be replayed.
    if (!message.nonce().endsWith(sent.reply().nonce())
        || !MessageDigest.isEqual(
            formatter.storedKey(signature, message.proof()), verifier.storedKey())) {
      return null;
    }
    provenVerifier = verifier;
    return new ServerFinalMessage(
            null,
            formatter.serverSignature(verifier.serverKey(), sent.request(), sent.reply(), message))
        .toBytes();
  }
}
