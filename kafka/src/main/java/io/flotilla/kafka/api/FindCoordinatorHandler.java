package io.flotilla.kafka.api;

import io.flotilla.kafka.protocol.InvalidRequestException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.Errors;

/** FindCoordinator, which refuses groups and transactions with codes that clients do not retry. */
final class FindCoordinatorHandler implements ApiHandler {
  private static final byte TRANSACTION_KEY_TYPE = 1;
  private static final int FIRST_BATCHED_VERSION = 4;
  private static final int MAX_KEY_COUNT = 10_000;
  private static final String GROUP_MESSAGE =
      "Flotilla does not support consumer groups; remove group.id and assign partitions";

  @Override
  public void handleRequest(Request request) {
    FindCoordinatorRequestData body = request.parseBody(FindCoordinatorRequestData::new);
    InvalidRequestException.checkRange("keyCount", body.coordinatorKeys().size(), MAX_KEY_COUNT);
    boolean transactional = body.keyType() == TRANSACTION_KEY_TYPE;
    short errorCode = (transactional ? Transactions.ERROR : Errors.UNSUPPORTED_VERSION).code();
    String message = transactional ? Transactions.MESSAGE : GROUP_MESSAGE;
    var response = new FindCoordinatorResponseData();
    if (request.version() < FIRST_BATCHED_VERSION) {
      response
          .setErrorCode(errorCode)
          .setErrorMessage(message)
          .setNodeId(Brokers.NO_NODE)
          .setPort(-1);
    }
    for (String key : body.coordinatorKeys()) {
      response
          .coordinators()
          .add(
              new Coordinator()
                  .setKey(key)
                  .setErrorCode(errorCode)
                  .setErrorMessage(message)
                  .setNodeId(Brokers.NO_NODE)
                  .setPort(-1));
    }
    request.sendResponse(response);
  }
}
