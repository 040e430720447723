package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * What a transaction did to one object.
 *
 * @param seq its number in the object's history, from 1 and with no gaps
 * @param change {@code created}, {@code rewritten}, {@code added} or {@code destroyed}
 * @param fields the state afterwards, which is JSON's null after a destroy
 */
public record Change(String object, long seq, String change, JsonNode fields) {
  static Change of(JsonNode entry) {
    return of(entry.path("object").asText(), entry);
  }

  static Change of(String object, JsonNode entry) {
    return new Change(
        object, entry.path("seq").asLong(), entry.path("change").asText(), entry.path("fields"));
  }
}
