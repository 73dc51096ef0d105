package io.flotilla.kafka.protocol;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Bounds the array elements of a request before it is parsed, by walking its bytes with Kafka's
 * schema.
 *
 * <p>An element of four bytes becomes objects of over a hundred and work for the node thread. The
 * generated classes also put some arrays into hash tables, in time quadratic in the number of equal
 * keys.
 */
public final class ElementLimits {
  private static final int MAX_ARRAY_LENGTH = 10_000;

  /** These can name every partition or member, and their arrays are parsed into plain lists. */
  private static final Set<Api> APIS_WITHOUT_ARRAY_LIMIT =
      EnumSet.of(
          Api.FETCH,
          Api.LIST_OFFSETS,
          Api.METADATA,
          Api.OFFSET_COMMIT,
          Api.OFFSET_FETCH,
          Api.SYNC_GROUP,
          Api.DESCRIBE_CONFIGS);

  /** The same holds for the field "partitions" of these. */
  private static final Set<Api> APIS_WITHOUT_PARTITION_LIMIT =
      EnumSet.of(Api.OFFSET_FOR_LEADER_EPOCH, Api.DESCRIBE_LOG_DIRS);

  private final Api api;
  private final boolean flexible;
  private final ByteBuffer body;
  private final int maxElementCount;
  private long elementCount;

  private ElementLimits(Api api, boolean flexible, ByteBuffer body, int maxElementCount) {
    this.api = api;
    this.flexible = flexible;
    this.body = body;
    this.maxElementCount = maxElementCount;
  }

  /**
   * Throws {@link InvalidRequestException} if an array is too long, or if all together have more
   * than {@code maxElementCount} elements, and another runtime exception if {@code body} is
   * malformed. Does not consume {@code body}.
   */
  public static void checkBody(Api api, short version, ByteBuffer body, int maxElementCount) {
    // An element has at least one byte.
    if (body.remaining()
        > (APIS_WITHOUT_ARRAY_LIMIT.contains(api) ? maxElementCount : MAX_ARRAY_LENGTH)) {
      Schema schema = ApiKeys.forId(api.getKey()).messageType.requestSchemas()[version];
      new ElementLimits(api, api.isFlexible(version), body.duplicate(), maxElementCount)
          .skipValue("", schema);
    }
  }

  private void skipValue(String fieldName, Type type) {
    if (type instanceof Schema schema) {
      for (BoundField field : schema.fields()) {
        skipValue(field.def.name, field.def.type);
      }
    } else if (type instanceof TaggedFields) {
      skipTaggedFields();
    } else if (type.isArray()) {
      skipArray(fieldName, type.arrayElementType().orElseThrow());
    } else {
      var _ = type.read(body);
    }
  }

  private void skipArray(String fieldName, Type elementType) {
    int length = flexible ? ByteUtils.readUnsignedVarint(body) - 1 : body.getInt();
    if (length > MAX_ARRAY_LENGTH && hasArrayLimit(fieldName)) {
      throw new InvalidRequestException(
          "%s must have at most %d elements: api=%s length=%d"
              .formatted(fieldName, MAX_ARRAY_LENGTH, api, length));
    }
    countElements(length);
    for (int i = 0; i < length; i++) {
      skipValue(fieldName, elementType);
    }
  }

  private boolean hasArrayLimit(String fieldName) {
    return !APIS_WITHOUT_ARRAY_LIMIT.contains(api)
        && !(APIS_WITHOUT_PARTITION_LIMIT.contains(api) && fieldName.equals("partitions"));
  }

  private void skipTaggedFields() {
    int fieldCount = ByteUtils.readUnsignedVarint(body);
    countElements(fieldCount);
    for (int i = 0; i < fieldCount; i++) {
      int unusedTag = ByteUtils.readUnsignedVarint(body);
      int fieldBytes = ByteUtils.readUnsignedVarint(body);
      InvalidRequestException.checkRange("taggedFieldLength", fieldBytes, body.remaining());
      body.position(body.position() + fieldBytes);
    }
  }

  /** A negative {@code count} stands for a null array. */
  private void countElements(int count) {
    elementCount += Math.max(0, count);
    InvalidRequestException.checkRange("elementCount", elementCount, maxElementCount);
  }
}
