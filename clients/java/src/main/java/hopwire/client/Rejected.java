package hopwire.client;

/** The request was bad. Nothing was applied, and sending it again will not help. */
public final class Rejected extends HopwireException {
  private static final long serialVersionUID = 1;

  Rejected(Failure failure, String key) {
    super(failure, key);
  }
}
