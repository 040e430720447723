package hopwire.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** JSON as nodes read and write it. No integer passes through a float. */
final class Json {
  private static final ObjectMapper MAPPER =
      // The table of names refuses a map whose keys share a hash, and any member can store one.
      new ObjectMapper(
              new JsonFactoryBuilder()
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
          .registerModule(
              new SimpleModule()
                  .addSerializer(BigInteger.class, as(Json::wideInteger))
                  .addSerializer(BigDecimal.class, as(BigDecimal::toPlainString))
                  .addSerializer(Instant.class, as(Json::time)));

  private Json() {}

  static ObjectNode empty() {
    return MAPPER.createObjectNode();
  }

  /** Half a surrogate pair is escaped, so that a node rejects it and does not store a "?". */
  static String encode(Object value) {
    try {
      return new String(MAPPER.writeValueAsBytes(value), StandardCharsets.UTF_8);
    } catch (JsonProcessingException error) {
      throw new IllegalArgumentException("cannot be sent: " + error.getOriginalMessage(), error);
    }
  }

  /** What cannot be read has no members, and so passes for no node's answer. */
  static JsonNode decode(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JsonProcessingException | RuntimeException | VirtualMachineError unreadable) {
      return empty();
    }
  }

  static <T> List<T> listOf(JsonNode array, Function<JsonNode, T> read) {
    List<T> items = new ArrayList<>(array.size());
    array.forEach(item -> items.add(read.apply(item)));
    return List.copyOf(items);
  }

  static Instant timeOf(JsonNode answer) {
    return Instant.parse(answer.path("time").asText());
  }

  /** Hopwire's times are whole milliseconds, and {@code Instant.now()} has more digits. */
  static String time(Instant time) {
    return time.truncatedTo(ChronoUnit.MILLIS).toString();
  }

  private static Object wideInteger(BigInteger value) {
    return value.bitLength() < Long.SIZE ? (Object) value.longValue() : value.toString();
  }

  private static <T> JsonSerializer<T> as(Function<T, Object> convert) {
    return new JsonSerializer<>() {
      @Override
      public void serialize(T value, JsonGenerator output, SerializerProvider provider)
          throws IOException {
        provider.defaultSerializeValue(convert.apply(value), output);
      }
    };
  }
}
