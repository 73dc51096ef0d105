package io.flotilla.bench.load;

import io.flotilla.client.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Expresses {@link Credentials} as the settings of Apache Kafka's Java client. */
public final class StockCredentials {
  private StockCredentials() {}

  public static Map<String, Object> createSettings(Credentials credentials) throws IOException {
    Map<String, Object> settings = new HashMap<>();
    if (credentials.usesTls()) {
      settings.put("security.protocol", "SSL");
    }
    Path caFile = credentials.caFile();
    if (caFile != null) {
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", caFile.toString());
    }
    Path certificateFile = credentials.certificateFile();
    Path keyFile = credentials.keyFile();
    if (certificateFile != null && keyFile != null) {
      settings.put("ssl.keystore.type", "PEM");
      settings.put("ssl.keystore.certificate.chain", Files.readString(certificateFile));
      settings.put("ssl.keystore.key", Files.readString(keyFile));
    }
    String user = credentials.user();
    String password = credentials.password();
    if (user != null && password != null) {
      settings.put("security.protocol", "SASL_SSL");
      settings.put("sasl.mechanism", "SCRAM-SHA-256");
      settings.put(
          "sasl.jaas.config",
          "org.apache.kafka.common.security.scram.ScramLoginModule required username=%s password=%s;"
              .formatted(quoteValue(user), quoteValue(password)));
    }
    return settings;
  }

  private static String quoteValue(String value) {
    return '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
