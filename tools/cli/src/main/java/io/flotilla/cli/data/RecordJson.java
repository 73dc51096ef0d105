package io.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flotilla.client.StoredRecord;
import io.flotilla.server.admin.AdminJson;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of a record, from which its bytes can be restored. */
final class RecordJson {
  private RecordJson() {}

  static byte[] encodeRecord(StoredRecord record) {
    ObjectNode document = AdminJson.MAPPER.createObjectNode();
    document.put("offset", record.offset()).put("timestamp", record.timestamp());
    putBytes(document, "key", record.key());
    putBytes(document, "value", record.value());
    ArrayNode headers = document.putArray("headers");
    for (StoredRecord.Header header : record.headers()) {
      putBytes(headers.addObject().put("key", header.key()), "value", header.value());
    }
    return AdminJson.MAPPER.writeValueAsBytes(document);
  }

  /** Bytes that are not UTF-8 get another field name, so that no reader takes Base64 for text. */
  private static void putBytes(ObjectNode object, String field, byte @Nullable [] bytes) {
    try {
      object.put(
          field,
          bytes == null ? null : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
    } catch (CharacterCodingException _) {
      object.put(field + "_base64", bytes);
    }
  }
}
