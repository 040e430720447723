package hopwire.client;

/** The send may or may not be applied. Send it again with the same key to find out. */
public final class Unknown extends HopwireException {
  private static final long serialVersionUID = 1;

  Unknown(Failure failure, String key) {
    super(failure, key);
  }
}
