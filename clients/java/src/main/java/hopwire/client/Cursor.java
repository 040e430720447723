package hopwire.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * A list that is fetched a page at a time. If {@link #next} throws, it can be called again.
 *
 * @param <T> what it lists
 */
public final class Cursor<T> {
  private final Cluster cluster;
  private final Function<JsonNode, List<T>> itemsOf;
  private final Function<JsonNode, Request> following;
  private Request request;
  private Iterator<T> items = Collections.emptyIterator();

  /** {@code following} gives the request for the page after a page, or null at the end. */
  Cursor(
      Cluster cluster,
      Request first,
      Function<JsonNode, List<T>> itemsOf,
      Function<JsonNode, Request> following) {
    this.cluster = cluster;
    this.request = first;
    this.itemsOf = itemsOf;
    this.following = following;
  }

  /** The next item, or null at the end. */
  public T next() throws HopwireException {
    while (!items.hasNext() && request != null) {
      JsonNode page = cluster.await(request);
      items = itemsOf.apply(page).iterator();
      request = following.apply(page);
    }
    return items.hasNext() ? items.next() : null;
  }

  /** All the items that are left. If it throws, those that it had read are not given again. */
  public List<T> toList() throws HopwireException {
    List<T> all = new ArrayList<>();
    for (T item = next(); item != null; item = next()) {
      all.add(item);
    }
    return all;
  }
}
