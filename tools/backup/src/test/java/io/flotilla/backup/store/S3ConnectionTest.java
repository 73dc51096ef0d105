package io.flotilla.backup.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.text.ParseException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.SdkClientException;

class S3ConnectionTest {
  @Test
  void retriesIoFailureUnlessTheCertificateIsUntrusted() {
    assertThat(isRetriable(new IOException(new ParseException("Invalid header", 0)))).isTrue();
    assertThat(isRetriable(new SSLHandshakeException("PKIX", new CertificateException())))
        .isFalse();
  }

  private static boolean isRetriable(Throwable cause) {
    return S3Connection.isRetriable(SdkClientException.create("The request has failed", cause));
  }
}
