package io.flotilla.kafka.produce;

import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.api.Transactions;
import java.util.OptionalLong;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;

/** InitProducerId. A producer that already has an ID gets a new one too, as in Kafka. */
public final class InitProducerIdHandler implements ApiHandler {
  private final Backend backend;

  public InitProducerIdHandler(Backend backend) {
    this.backend = backend;
  }

  @Override
  public void handleRequest(Request request) {
    if (request.parseBody(InitProducerIdRequestData::new).transactionalId() != null) {
      request.sendResponse(createErrorResponse(Transactions.ERROR));
      return;
    }
    request.<OptionalLong>callNode(
        backend.logService()::allocateProducerId,
        producerId -> {
          if (producerId.isEmpty()
              && request.client().profile.ignoresProducerIdError(request.version())) {
            request.getConnection().closeAfterResponses();
            return;
          }
          producerId.ifPresent(request.client().policy::recordProducerId);
          request.sendResponse(
              producerId.isPresent()
                  ? new InitProducerIdResponseData().setProducerId(producerId.getAsLong())
                  : createErrorResponse(Errors.COORDINATOR_LOAD_IN_PROGRESS));
          if (producerId.isEmpty() && backend.getView().getBrokers().size() > 1) {
            request.client().recordFailedDiscovery();
          }
        });
  }

  private static InitProducerIdResponseData createErrorResponse(Errors error) {
    return new InitProducerIdResponseData().setErrorCode(error.code()).setProducerEpoch((short) -1);
  }
}
