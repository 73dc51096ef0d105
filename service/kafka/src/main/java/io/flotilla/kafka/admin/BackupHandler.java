package io.flotilla.kafka.admin;

import io.flotilla.common.backup.BackupRequest;
import io.flotilla.common.backup.BackupResponse;
import io.flotilla.common.backup.BackupService;
import io.flotilla.common.consumer.ConsumerGroupService;
import io.flotilla.common.log.BatchImport;
import io.flotilla.common.log.RequestSender;
import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Backend;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.batch.BatchValidator;
import io.flotilla.kafka.batch.InvalidBatchException;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import org.apache.kafka.common.message.EnvelopeRequestData;
import org.apache.kafka.common.message.EnvelopeResponseData;

/** Authorizes a {@link BackupRequest}, validates its batches, and passes it to the node. */
public record BackupHandler(Backend backend, Executor validationExecutor) implements ApiHandler {
  /** How long a client waits for a change of the catalog. */
  private static final int CATALOG_TIMEOUT_MILLIS = 30_000;

  private static final ThreadLocal<BatchValidator> VALIDATORS =
      ThreadLocal.withInitial(BatchValidator::new);

  @Override
  public void handleRequest(Request request) {
    // Nothing is decoded for other principals.
    if (!request.isOperatorCallAllowed(null)) {
      sendResponse(
          request,
          new BackupResponse.Failure(
              /* retriable= */ false, "backups, restores and mirrors need the role 'operator'"));
      return;
    }
    BackupRequest body =
        request.parseBody(
            (input, version) ->
                BackupRequest.CODEC.decode(new EnvelopeRequestData(input, version).requestData()));
    switch (body) {
      case BackupRequest.ImportBatches batches ->
          validationExecutor.execute(() -> validateImports(request, batches));
      case BackupRequest _
          when body instanceof BackupRequest.ReadCatalog || body.changesCatalog() -> {
        var _ = request.isOperatorCallAllowed(body.toString());
        submitRequest(request, body);
      }
      default ->
          request.reserveCopiedState(
              BackupRequest.MAX_BATCH_BYTES, () -> submitRequest(request, body));
    }
  }

  private void validateImports(Request request, BackupRequest.ImportBatches body) {
    Runnable nextStep = prepareImports(request, body);
    request.getConnection().submitFromOtherThread(() -> request.runIfOpen(nextStep));
  }

  private Runnable prepareImports(Request request, BackupRequest.ImportBatches body) {
    try {
      for (BatchImport batchImport : body.imports()) {
        VALIDATORS.get().prepareImport(batchImport);
      }
      return () -> submitRequest(request, body);
    } catch (InvalidBatchException e) {
      return () ->
          sendResponse(
              request,
              new BackupResponse.Failure(/* retriable= */ false, String.valueOf(e.getMessage())));
    }
  }

  private void submitRequest(Request request, BackupRequest body) {
    ConsumerGroupService groups = backend.requireConsumerGroups();
    RequestSender sender =
        body.changesCatalog() ? request.getConnection().createSender(CATALOG_TIMEOUT_MILLIS) : null;
    request.<BackupResponse>callNode(
        callback ->
            new BackupService(
                    backend.logService(),
                    groups,
                    sender == null
                        ? backend.topicService()
                        : backend.topicService().bindSender(sender),
                    backend.clusterViews())
                .executeRequest(body, callback),
        response -> sendResponse(request, response));
  }

  private static void sendResponse(Request request, BackupResponse response) {
    request.sendResponse(
        new EnvelopeResponseData()
            .setResponseData(ByteBuffer.wrap(BackupResponse.CODEC.encode(response))));
  }
}
