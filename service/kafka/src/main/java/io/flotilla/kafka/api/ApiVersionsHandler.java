package io.flotilla.kafka.api;

import io.flotilla.kafka.protocol.Api;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.Errors;

/** ApiVersions. */
final class ApiVersionsHandler implements ApiHandler {
  private static final int FIRST_VERSION_WITH_SOFTWARE_NAME = 3;
  private static final String JAVA_CLIENT_NAME = "apache-kafka-java";
  private static final Pattern LIBRDKAFKA_NAME = Pattern.compile("rdkafka|confluent-kafka");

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
      String softwareName = request.parseBody(ApiVersionsRequestData::new).clientSoftwareName();
      request.client().javaClient = softwareName.equals(JAVA_CLIENT_NAME);
      if (LIBRDKAFKA_NAME.matcher(softwareName).find()) {
        request.client().gapErrors = new LibrdkafkaGapErrors();
      }
      request.sendResponse(response);
    } else {
      // Every client can parse version 0, and then retries within the listed range.
      request.sendResponse(response.setErrorCode(Errors.UNSUPPORTED_VERSION.code()), (short) 0);
    }
  }
}
