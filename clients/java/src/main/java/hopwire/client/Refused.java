package hopwire.client;

/** The program said no, or trapped. Nothing changed, and a resend gets this answer. */
public final class Refused extends HopwireException {
  private static final long serialVersionUID = 1;

  Refused(Failure failure, String key) {
    super(failure, key);
  }
}
