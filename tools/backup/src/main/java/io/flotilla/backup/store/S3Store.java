package io.flotilla.backup.store;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Stores objects under a prefix of an S3 bucket. It has no lock: every write is conditional on a
 * free name, so only one of two concurrent backups completes.
 */
public final class S3Store implements ObjectStore {
  private static final String PROBE_NAME = "conditional-write-probe";

  /** The metadata by which a retry recognizes the object of an attempt without a response. */
  private static final String UPLOAD_ID_KEY = "upload-id";

  /** An upload is in memory, and those of 64 workers take at most a quarter of the heap. */
  private static final int PACK_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 1 << 20, 16 << 20);

  private final String bucket;
  private final String prefix;
  private final S3Connection connection;

  /** {@code prefix} is empty or ends with a slash. */
  private S3Store(String bucket, String prefix) throws BackupException {
    this.bucket = bucket;
    this.prefix = prefix;
    connection = new S3Connection(getLocation());
  }

  /** Takes the endpoint, region and credentials from the AWS variables and configuration files. */
  public static ObjectStore openStore(String bucket, String prefix) throws BackupException {
    return new S3Store(bucket, prefix.isEmpty() || prefix.endsWith("/") ? prefix : prefix + "/");
  }

  @Override
  public String getLocation() {
    return "s3://%s/%s".formatted(bucket, prefix);
  }

  @Override
  public int getPackBytes() {
    return PACK_BYTES;
  }

  @Override
  public Closeable beginWrites() throws IOException {
    // A PUT can create a missing bucket on some servers, and a listing reports it.
    var _ = listObjects(PROBE_NAME);
    List<byte[]> content = List.of(new byte[1]);
    boolean created = putIfAbsent(PROBE_NAME, content);
    if (created && putIfAbsent(PROBE_NAME, content)) {
      throw new BackupException(
          "the server of %s ignores If-None-Match, so backups could overwrite each other; use a server with conditional writes"
              .formatted(getLocation()));
    }
    return () -> {};
  }

  @Override
  public Upload startUpload(String name) {
    List<byte[]> parts = new ArrayList<>();
    return new Upload() {
      @Override
      public void writeBytes(ByteBuffer bytes) {
        byte[] part = new byte[bytes.remaining()];
        bytes.get(part);
        parts.add(part);
      }

      @Override
      public void commitObject() throws IOException {
        if (!putIfAbsent(name, parts)) {
          throw new RetriableException(
              "another backup is writing to %s, and has created %s; wait until it has ended"
                  .formatted(getLocation(), name));
        }
      }

      @Override
      public void close() {
        parts.clear();
      }
    };
  }

  /** Returns false if another upload has taken {@code name}. */
  private boolean putIfAbsent(String name, List<byte[]> parts) throws IOException {
    String uploadId = UUID.randomUUID().toString();
    var request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(prefix + name)
            .ifNoneMatch("*")
            .metadata(Map.of(UPLOAD_ID_KEY, uploadId))
            .build();
    var body =
        RequestBody.fromContentProvider(
            () ->
                new SequenceInputStream(
                    Collections.enumeration(
                        parts.stream().map(ByteArrayInputStream::new).toList())),
            parts.stream().mapToLong(part -> part.length).sum(),
            "application/octet-stream");
    boolean created =
        connection.executeRequest(
            "write " + name,
            client -> {
              try {
                client.putObject(request, body);
                return true;
              } catch (S3Exception e) {
                if (e.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
                  return false;
                }
                throw e;
              }
            });
    return created
        || findObject(name)
            .filter(object -> uploadId.equals(object.metadata().get(UPLOAD_ID_KEY)))
            .isPresent();
  }

  @Override
  public OptionalLong findSize(String name) throws IOException {
    return findObject(name).stream().mapToLong(HeadObjectResponse::contentLength).findAny();
  }

  private Optional<HeadObjectResponse> findObject(String name) throws IOException {
    return connection.executeRequest(
        "read " + name,
        client -> {
          try {
            return Optional.of(
                client.headObject(request -> request.bucket(bucket).key(prefix + name)));
          } catch (NoSuchKeyException _) {
            return Optional.empty();
          }
        });
  }

  @Override
  public byte[] readRange(String name, long position, int sizeBytes) throws IOException {
    String range = "bytes=" + position + "-" + (position + sizeBytes - 1);
    return connection.executeRequest(
        "read " + name,
        client ->
            client.getObject(
                request -> request.bucket(bucket).key(prefix + name).range(range),
                (_, input) -> {
                  byte[] bytes = new byte[sizeBytes];
                  if (input.readNBytes(bytes, 0, sizeBytes) < sizeBytes) {
                    throw new EOFException("the response for %s is truncated".formatted(range));
                  }
                  return bytes;
                }));
  }

  @Override
  public Map<String, Long> listObjects(String directory) throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    var request = ListObjectsV2Request.builder().bucket(bucket).prefix(prefix + directory + "/");
    while (true) {
      ListObjectsV2Response page =
          connection.executeRequest(
              "list the objects", client -> client.listObjectsV2(request.build()));
      page.contents()
          .forEach(object -> sizes.put(object.key().substring(prefix.length()), object.size()));
      if (!page.isTruncated()) {
        return sizes;
      }
      request.continuationToken(page.nextContinuationToken());
    }
  }
}
