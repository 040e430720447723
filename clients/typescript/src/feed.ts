// Reading the change feed several pages at a time.
//
// A page says where the next one starts, so pages alone would come one to a round trip. But each also
// suggests cuts further on, and the spans between those are asked for side by side. Every span begins
// where the one before it ends, so no suggestion can cause a gap or a repeat.

import type { Cut, Transaction } from "./answers.js";
import type { Cluster } from "./cluster.js";
import { Rejected } from "./errors.js";
import { path } from "./http.js";

const SPANS_MAX = 8;
const MEMBERS = ["transactions", "next", "caughtUp"];

export interface Feeding {
  /** The last `historyId` that you dealt with. Without it, the feed starts at the beginning. */
  after?: Cut | undefined;
  /** The cut to stop at. */
  at?: Cut | undefined;
  /** Only the transactions that addressed or changed an object of one of these kinds. */
  kinds?: readonly string[] | undefined;
  /** Without `at`: go on past the present, and wait for news. */
  follow?: boolean | undefined;
}

/** Nodes of earlier releases give neither `at` nor `ahead`. */
interface Page {
  transactions: Transaction[];
  next: string;
  caughtUp: boolean;
  at?: string;
  ahead?: string[];
}

interface Span {
  /** Absent if it goes to the feed's end. Such a span is asked for only when there is no other. */
  through: string | undefined;
  page: Promise<Page>;
}

/** With no `at`, it goes on for ever. */
export async function* feed(
  cluster: Cluster,
  { after, at: end, kinds }: Feeding,
): AsyncIterable<Transaction> {
  const ask = (after: Cut | undefined, through?: string): Span => {
    const at = through ?? end;
    const wanted = path(["feed"], { after, at, kinds, wait: at === undefined || undefined });
    const page = cluster.ask({ method: "GET", path: wanted, members: MEMBERS, names: {} });
    // A span that is abandoned may fail with nobody waiting for it.
    page.catch(() => undefined);
    return { through, page: page as Promise<Page> };
  };
  let spans = [ask(after)];
  for (let span; (span = spans.shift());) {
    const { through } = span;
    let page: Page;
    try {
      page = await span.page;
    } catch (failure) {
      // A restore may have dropped the suggested cut, and not this reader's own place.
      const isAbandoned = failure instanceof Rejected && failure.code === "abandoned_history";
      if (!isAbandoned || through === undefined) throw failure;
      spans = [ask(after)];
      continue;
    }
    const { transactions, next, caughtUp, at, ahead = [] } = page;
    after = next;
    // A date becomes an identifier, which can be compared with the suggestions.
    if (through === undefined && end !== undefined) end = at ?? end;
    if (through !== undefined && !caughtUp) {
      // If much is left, the traffic has grown, and the later spans are too long as well.
      spans = (ahead[2] ?? through) < through ? [] : [ask(next, through), ...spans];
    }
    if (through !== undefined || end === undefined || !caughtUp) {
      let asked = spans.at(-1)?.through ?? next;
      for (const cut of ahead) {
        if (asked < cut && spans.length < SPANS_MAX && (end === undefined || cut < end)) {
          spans.push(ask(asked, cut));
          asked = cut;
        }
      }
      if (spans.length === 0) spans.push(ask(next));
    }
    yield* transactions;
  }
}
