// Follows a member's stream of server-sent events, from one node and then from another.

import type { Cut, Event } from "./answers.js";
import type { Cluster } from "./cluster.js";
import { failureOf, path, type Stream } from "./http.js";
import { decode } from "./json.js";

export interface Watching {
  /**
   * The last `historyId` that you dealt with, or a page's `at`. Without it, the stream has all that
   * this client sends after the call.
   */
  after?: Cut | undefined;
  /** Whose changes. Operators and auditors must give it. */
  member?: string | undefined;
}

/** A place that the caller did not give is its first event. */
export async function* watch(
  cluster: Cluster,
  kinds: readonly string[],
  start: Cut | Promise<string>,
  member: string | undefined,
): AsyncIterable<Event> {
  let after = await start;
  let seen = start instanceof Promise ? undefined : start;
  for (;;) {
    const wanted = path(["watch"], { kinds: kinds.join(), after, member });
    for await (const event of untilItBreaks(cluster, wanted, seen)) {
      after = seen = event.historyId;
      yield event;
    }
  }
}

/** It throws if patience runs out before any event beyond `after` has come. */
async function* untilItBreaks(
  cluster: Cluster,
  path: string,
  after: unknown,
): AsyncIterable<Event> {
  const [events, abort] = [[] as Event[], new AbortController()];
  let [hasAdvanced, hasEnded, isError] = [false, false, false];
  let wakeReader: (() => void) | undefined;
  let wakeConnection: (() => void) | undefined;
  const onLine = ([start = "", ...rest]: string[]): void => {
    const data = (): unknown => decode([start.slice("data:".length), ...rest]);
    if (!start.startsWith("data:")) isError = start === "event: error";
    else if (isError) stream.failure = failureOf(data() as object);
    else {
      const event = data() as Event;
      if (!event.historyId || !event.entries) throw new TypeError("not an event");
      if (event.historyId !== after) hasAdvanced = events.push(event) > 0;
      after = event.historyId;
    }
    wakeReader?.();
  };
  const stream: Stream = {
    signal: abort.signal,
    hasAdvanced: () => hasAdvanced,
    drained: () => new Promise<void>((resolve) => (wakeConnection = resolve)),
  };
  const asked = cluster.ask({ method: "GET", path, members: ["entries"], onLine, stream });
  const noteEnd = (): void => {
    hasEnded = true;
    wakeReader?.();
  };
  asked.then(noteEnd, noteEnd);
  try {
    for (;;) {
      while (events.length > 0) yield* events.splice(0);
      if (hasEnded) return void (await asked);
      wakeConnection?.();
      await new Promise<void>((resolve) => (wakeReader = resolve));
    }
  } finally {
    abort.abort();
  }
}
