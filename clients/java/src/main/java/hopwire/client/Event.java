package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;

/**
 * What one transaction changed of a member's objects. With no entries, it is only a newer place.
 */
public record Event(String historyId, Instant time, List<Change> entries) {
  static Event of(JsonNode event) {
    return new Event(
        event.path("history_id").asText(),
        Json.timeOf(event),
        Json.listOf(event.path("entries"), Change::of));
  }
}
