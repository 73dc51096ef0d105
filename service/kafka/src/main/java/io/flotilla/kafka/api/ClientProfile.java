package io.flotilla.kafka.api;

import java.util.regex.Pattern;

/** What the requests of a connection have revealed about its client library. */
public final class ClientProfile {
  private static final String JAVA_CLIENT_NAME = "apache-kafka-java";
  private static final Pattern LIBRDKAFKA_NAME = Pattern.compile("rdkafka|confluent-kafka");

  private boolean softwareNamed;
  private boolean javaClient;
  private boolean librdkafka;

  /** Takes the name in ApiVersions 3 or later, which is empty if the version is not served. */
  public void recordSoftwareName(String softwareName) {
    softwareNamed = true;
    javaClient = softwareName.equals(JAVA_CLIENT_NAME);
    librdkafka = LIBRDKAFKA_NAME.matcher(softwareName).find();
  }

  public boolean isSoftwareNamed() {
    return softwareNamed;
  }

  public boolean isJavaClient() {
    return javaClient;
  }

  public boolean isLibrdkafka() {
    return librdkafka;
  }

  /** Returns whether {@code request} is a Produce or Metadata request that kafkajs can send. */
  public boolean canBeKafkajsProducer(Request request) {
    short version = request.version();
    return !softwareNamed
        && switch (request.api()) {
          case PRODUCE -> version >= 5 && version <= 7;
          case METADATA -> version == 6;
          default -> false;
        };
  }
}
