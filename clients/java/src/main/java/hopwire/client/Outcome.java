package hopwire.client;

/** The end of one of many sends. It is a {@link Committed} or a {@link HopwireException}. */
public sealed interface Outcome permits Committed, HopwireException {}
