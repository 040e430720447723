// The cluster times that date a send.

/** When one try of a send left. */
export interface Departure {
  at: number;
  /** Fixed as early as it is known, since this process may stand still with its clock. */
  date: number | undefined;
}

export class Dates {
  /** Cluster time in milliseconds, as the latest answer told it. */
  #told = 0;
  #toldAt = 0;
  /** No send can have run before, since it bore the date 0. */
  #first = 0;

  /** A node that has just started tells 0. */
  hear(time: string | undefined): void {
    if (Number(time) > 0) [this.#told, this.#toldAt] = [Number(time), performance.now()];
    this.#first ||= this.#told;
  }

  depart(): Departure {
    const at = performance.now();
    return { at, date: this.#reckon(at) };
  }

  /** `doubted` is the first try that may have been applied. */
  headers(doubted: Departure | undefined): Record<string, string> {
    const headers = { "hopwire-sent-after": String(this.#told) };
    const reckoned = doubted && this.#reckon(doubted.at);
    if (!doubted || reckoned === undefined) return headers;
    doubted.date ??= Math.min(reckoned, this.#first);
    return { ...headers, "hopwire-doubt-after": String(Math.min(doubted.date, reckoned)) };
  }

  #reckon(at: number): number | undefined {
    return this.#told ? Math.max(Math.floor(this.#told + at - this.#toldAt), 0) : undefined;
  }
}
