package io.flotilla.security;

import java.nio.file.Path;

/**
 * The PEM files of {@code --tls-ca}, {@code --tls-cert} and {@code --tls-key}.
 *
 * @param caFile one or more trusted certificates
 * @param certificateFile the holder's certificate, followed by any intermediate ones
 */
public record TlsFiles(Path caFile, Path certificateFile, Path keyFile) {
  /**
   * Returns the paths under which {@link CertificateAuthority} stores the files of {@code name}.
   */
  public static TlsFiles locateFiles(Path directory, String name) {
    return new TlsFiles(
        directory.resolve(CertificateAuthority.AUTHORITY_NAME + ".crt"),
        directory.resolve(name + ".crt"),
        directory.resolve(name + ".key"));
  }
}
