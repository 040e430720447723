package hopwire.client;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/** A path under {@code /v1} with its query, in which users' text stays text. */
final class Route {
  /** A request whose head is too large gets no node's answer, and so would end as unknown. */
  private static final int TEXT_BYTES_MAX = 1 << 10;

  private static final int ROUTE_CHARACTERS_MAX = 15 << 10;

  private final StringBuilder text = new StringBuilder("/v1");
  private char separator = '?';

  Route(String... segments) {
    for (String segment : segments) {
      if (segment.isEmpty() || segment.getBytes(StandardCharsets.UTF_8).length > TEXT_BYTES_MAX) {
        throw new IllegalArgumentException("an id, a name or a key must have 1 to 1,024 bytes");
      }
      text.append('/').append(escape(segment));
    }
  }

  /** HTTP would drop spaces at either end, and so make two keys into one. */
  static String headerText(String what, String text) {
    boolean isPrintable = text.chars().allMatch(letter -> letter >= ' ' && letter <= '~');
    if (text.isEmpty() || !isPrintable || !text.equals(text.strip())) {
      throw new IllegalArgumentException(
          "the " + what + " must be printable ASCII, with no space at either end");
    }
    if (text.length() > TEXT_BYTES_MAX) {
      throw new IllegalArgumentException("the " + what + " is too long");
    }
    return text;
  }

  /** A null value is left out. */
  Route with(String name, Object value) {
    if (value != null) {
      text.append(separator).append(name).append('=').append(escape(value.toString()));
      separator = '&';
    }
    if (text.length() > ROUTE_CHARACTERS_MAX) {
      throw new IllegalArgumentException("`" + name + "` is too long for a URL");
    }
    return this;
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private static String escape(String text) {
    // It would become a "?", and so name something else.
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("half of a surrogate pair cannot be sent");
    }
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
