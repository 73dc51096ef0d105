package io.flotilla.kafka.auth;

import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.protocol.Api;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * The SASL requests that {@link Authenticator} does not take: those on a server without TLS, and
 * those after a completed exchange.
 */
public final class SaslHandler implements ApiHandler {
  @Override
  public void handleRequest(Request request) {
    short errorCode = Errors.ILLEGAL_SASL_STATE.code();
    request.sendResponse(
        request.api() == Api.SASL_HANDSHAKE
            ? new SaslHandshakeResponseData().setErrorCode(errorCode)
            : new SaslAuthenticateResponseData()
                .setErrorCode(errorCode)
                .setErrorMessage("No SASL exchange is in progress"));
  }
}
