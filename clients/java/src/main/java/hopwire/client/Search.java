package hopwire.client;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** Which part of an index to read. Each method sets one condition, and returns this search. */
public final class Search {
  private final String kind;
  private final Map<String, String> parameters = new LinkedHashMap<>();

  /** A search of the whole of an index that the kind's program declares. */
  public Search(String kind, String index) {
    this.kind = kind;
    parameters.put("index", index);
  }

  /** The values of the index's first fields. A member gives its own name first. */
  public Search is(Object... values) {
    return with("is", Json.encode(Arrays.asList(values)));
  }

  /** The next field is at least this. */
  public Search from(Object value) {
    return with("from", Json.encode(value));
  }

  /** The next field is below this. */
  public Search to(Object value) {
    return with("to", Json.encode(value));
  }

  /** The largest values come first. */
  public Search descending() {
    return with("order", "desc");
  }

  /** Only ids that end in {@code @home}. Then only that home's controllers need be up. */
  public Search home(String home) {
    return with("home", home);
  }

  /** The cut to read at, which is now by default. A cut lasts a minute. */
  public Search at(String cut) {
    return with("at", cut);
  }

  Search copy() {
    Search copy = new Search(kind, parameters.get("index"));
    copy.parameters.putAll(parameters);
    return copy;
  }

  Route route() {
    Route route = new Route("kinds", kind, "objects");
    parameters.forEach(route::with);
    return route;
  }

  private Search with(String name, String value) {
    parameters.put(name, value);
    return this;
  }
}
