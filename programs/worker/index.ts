// The program that `hopwire worker install` deploys. Only operators can send its messages.

/** Says which worker runs one feed, job or endpoint, and how far a feed has come. */
@object class HopwireLease {
  /** Differs each time that the lease is taken. Empty once it is given up. */
  holder: string = "";
  /** In milliseconds of cluster time. */
  until: i64 = 0;
  /** Counts the holder's saves, so that a late one cannot undo a newer one. */
  saves: i64 = 0;
  /** The history identifier up to which everything is delivered. Empty at the beginning. */
  cursor: string = "";
  /** The tag of the last restore that the receiver was told of. */
  era: string = "";
  /** Why the work has stopped, and since when. */
  problem: string = "";
  failingSince: i64 = 0;
  /** The event after the cursor, if the receiver does not take it. */
  stuckAt: string = "";

  @create open(cursor: string, era: string): void {
    this.cursor = cursor;
    this.era = era;
  }

  @message take(holder: string, span: i64): void {
    if (this.holder != "" && this.until > now()) refuse("held", "another worker holds this lease");
    this.holder = holder;
    this.until = now() + span;
    this.saves = 0;
  }

  /** A `span` of 0 gives the lease up. */
  @message save(
    holder: string,
    saves: i64,
    span: i64,
    cursor: string,
    era: string,
    problem: string,
    stuckAt: string,
  ): void {
    if (holder != this.holder || saves <= this.saves)
      refuse("not_holder", "another worker or an operator has taken this lease");
    if (span == 0) this.holder = "";
    this.until = now() + span;
    this.saves = saves;
    this.cursor = cursor;
    this.era = era;
    if (problem == "") this.failingSince = 0;
    else if (this.problem == "") this.failingSince = now();
    this.problem = problem;
    this.stuckAt = stuckAt;
  }

  @message skip(event: string): void {
    if (event == "" || event != this.stuckAt)
      refuse("not_stuck", "the feed is not stuck at that event");
    this.seek(event);
  }

  /** The holder's next save is refused, and a worker then begins again from `cursor`. */
  @message seek(cursor: string): void {
    this.holder = "";
    this.cursor = cursor;
    this.problem = "";
    this.failingSince = 0;
    this.stuckAt = "";
  }
}
