package io.flotilla.kafka.metadata;

import io.flotilla.kafka.api.ApiHandler;
import io.flotilla.kafka.api.Request;
import io.flotilla.kafka.network.IdleConnectionDrain;
import io.flotilla.kafka.protocol.Api;
import java.util.EnumSet;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.Errors;

/** ApiVersions. */
public final class ApiVersionsHandler implements ApiHandler {
  private final IdleConnectionDrain idleConnections;

  public ApiVersionsHandler(IdleConnectionDrain idleConnections) {
    this.idleConnections = idleConnections;
  }

  @Override
  public void handleRequest(Request request) {
    boolean served = Api.API_VERSIONS.isServed(request.version());
    String softwareName =
        served ? request.parseBody(ApiVersionsRequestData::new).clientSoftwareName() : "";
    request.client().profile.recordApiVersionsRequest(request.version(), softwareName);
    if (request.client().profile.refreshesRoutesAtClosure()) {
      idleConnections.addConnection(request.getConnection());
    }
    var response = new ApiVersionsResponseData();
    for (Api api : EnumSet.complementOf(EnumSet.of(Api.BACKUP))) {
      response
          .apiKeys()
          .add(
              new ApiVersion()
                  .setApiKey(api.getKey())
                  .setMinVersion(api.getMinAdvertisedVersion())
                  .setMaxVersion(api.getMaxVersion()));
    }
    if (served) {
      request.sendResponse(response);
    } else {
      // Every client can parse version 0, and then retries within the listed range.
      request.sendResponse(response.setErrorCode(Errors.UNSUPPORTED_VERSION.code()), (short) 0);
    }
  }
}
