// The cluster times that date a send.

/** A doubt is good for the retention from its date, so an old date would leave it little of that. */
const FRESH_FOR_MS = 30_000;

/** The tries of one send. */
export interface Tries {
  /** The date that the latest one bore. */
  latest: number;
  /** The date of the first that may have been applied. */
  doubt?: number;
}

/** Nothing is ever added to a time that was told: cluster time may have stood still since. */
export class Dates {
  /** Cluster time in milliseconds, as the latest answer told it. */
  #told = 0;
  #toldAt = 0;

  /** A node that has just started tells 0. */
  hear(time: string | undefined): void {
    if (Number(time) > 0) [this.#told, this.#toldAt] = [Number(time), performance.now()];
  }

  /** Dates the next try. One with the date 0 only asks for the time, and never runs. */
  headers(tries: Tries): Record<string, string> {
    const isFresh = performance.now() - this.#toldAt < FRESH_FOR_MS;
    tries.latest = isFresh || tries.doubt ? this.#told : 0;
    if (tries.doubt === 0) tries.doubt = tries.latest;
    const headers = { "hopwire-sent-after": String(tries.latest) };
    return tries.doubt ? { ...headers, "hopwire-doubt-after": String(tries.doubt) } : headers;
  }
}
