package io.flotilla.security;

import java.nio.file.Path;

/**
 * The PEM files of {@code --tls-ca}, {@code --tls-cert} and {@code --tls-key}.
 *
 * @param caFile one or more trusted certificates
 * @param certificateFile the holder's certificate, followed by any intermediate ones
 */
public record TlsFiles(Path caFile, Path certificateFile, Path keyFile) {}
