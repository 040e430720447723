package hopwire.client;

/** Patience ran out, and none of this call's tries applied anything. */
public final class Aborted extends HopwireException {
  private static final long serialVersionUID = 1;

  Aborted(Failure failure, String key) {
    super(failure, key);
  }
}
