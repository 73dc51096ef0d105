package io.flotilla.kafka.api;

import io.flotilla.kafka.protocol.Api;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.Errors;

/** ApiVersions. The request body only describes the client, so it is not parsed. */
final class ApiVersionsHandler implements ApiHandler {
  private static final int FIRST_VERSION_WITH_SOFTWARE_NAME = 3;

  @Override
  public void handleRequest(Request request) {
    request.client().softwareNamed |= request.version() >= FIRST_VERSION_WITH_SOFTWARE_NAME;
    var response = new ApiVersionsResponseData();
    for (Api api : Api.values()) {
      response
          .apiKeys()
          .add(
              new ApiVersion()
                  .setApiKey(api.getKey())
                  .setMinVersion(api.getMinAdvertisedVersion())
                  .setMaxVersion(api.getMaxVersion()));
    }
    if (Api.API_VERSIONS.isServed(request.version())) {
      request.sendResponse(response);
    } else {
      // Every client can parse version 0, and then retries within the listed range.
      request.sendResponse(response.setErrorCode(Errors.UNSUPPORTED_VERSION.code()), (short) 0);
    }
  }
}
