// Gathers the sends of one turn of the event loop into one `POST /v1/sends`.
//
// It stands in for one try of each, and no more. A send gets the response that it would have had
// alone, so the rules for trying again know nothing of this.

import { Aborted, HopwireError, Rejected, Unknown } from "./errors.js";
import { type Request, type Response, success } from "./http.js";
import type { Node } from "./node.js";

/** At one node. It is about as many as HTTP/2 would let go alone. Further ones wait their turn. */
const OPEN_MAX = 16_000;
const SENDS_MAX = 1_000;
/** With one more send, a body still fits a node's window, and so takes no second round trip. */
const BODY_BYTES = 224 << 10;
/** A larger send gains nothing from company. */
const SEND_BYTES_MAX = 16 << 10;
const DATE = "hopwire-sent-after";

interface Passenger {
  send: Request;
  text: string;
  /** Only the first call of these two counts. Null says that it has not run, and is to go alone. */
  resolve: (response: Response | null) => void;
  reject: (failure: HopwireError) => void;
}

interface Batch {
  passengers: Passenger[];
  bytes: number;
  /** The earliest of their dates. Either all are 0, which only asks for the time, or none is. */
  date: number;
  waitMs: number;
  /** When it began to wait for places. */
  queuedAt: number;
}

/** One node's. */
export class Gatherer {
  readonly #node: Node;
  /** The request that has yet to leave. */
  #boarding: Batch | undefined;
  readonly #waiting: Batch[] = [];
  #open = 0;

  constructor(node: Node) {
    this.#node = node;
  }

  /** One in doubt goes alone, since the dates of a request hold for all that is in it. */
  async exchange(send: Request, waitMs: number): Promise<Response> {
    const mayShare = send.message !== undefined && !send.headers?.["hopwire-doubt-after"];
    const shared = mayShare ? await this.#board(send, waitMs) : null;
    return shared ?? this.#node.exchange(send, waitMs);
  }

  #board(send: Request, waitMs: number): Promise<Response | null> | null {
    const names = { object: send.names?.id, message: send.message, key: send.names?.key };
    const text = `${JSON.stringify(names).slice(0, -1)},"arguments":${send.body}}`;
    const [bytes, date] = [Buffer.byteLength(text), Number(send.headers?.[DATE])];
    if (bytes > SEND_BYTES_MAX) return null;
    const batch = this.#batchFor(date, waitMs);
    batch.bytes += bytes;
    batch.date = Math.min(batch.date, date);
    return new Promise((resolve, reject) => batch.passengers.push({ send, text, resolve, reject }));
  }

  #batchFor(date: number, waitMs: number): Batch {
    const open = this.#boarding;
    const hasRoom = open && open.passengers.length < SENDS_MAX && open.bytes < BODY_BYTES;
    if (hasRoom && (open.date === 0) === (date === 0)) return open;
    const batch: Batch = { passengers: [], bytes: 0, date, waitMs, queuedAt: 0 };
    // Node.js would not have written a request to its socket before then.
    setImmediate(() => {
      if (this.#boarding === batch) this.#boarding = undefined;
      if (batch.passengers.length === 1) return batch.passengers[0]!.resolve(null);
      batch.queuedAt = performance.now();
      this.#waiting.push(batch);
      this.#freePlaces(0);
    });
    return (this.#boarding = batch);
  }

  #freePlaces(count: number): void {
    this.#open -= count;
    for (let next; this.#open < OPEN_MAX && (next = this.#waiting.shift());) {
      if (performance.now() - next.queuedAt < next.waitMs) {
        this.#open += next.passengers.length;
        void this.#carry(next);
        continue;
      }
      for (const { reject } of next.passengers) {
        reject(new Aborted("overloaded", "this client has too many sends open"));
      }
    }
  }

  async #carry(batch: Batch): Promise<void> {
    const { passengers, waitMs } = batch;
    const unanswered = new Map(passengers.entries());
    try {
      const request = this.#request(batch, unanswered);
      const response = await this.#node.exchange(request, waitMs);
      if (unanswered.size === 0) return;
      const isShared = this.#refusal(response, request).code === "too_old";
      for (const { send, resolve } of passengers) {
        resolve(isShared ? addressed(response, send) : null);
      }
    } catch (error) {
      const { code, message } =
        error instanceof HopwireError ? error : new Unknown("no_answer", `${error}`);
      const Failure = error instanceof Aborted ? Aborted : Unknown;
      // Each caller writes its own key on its failure.
      for (const { reject } of unanswered.values()) {
        reject(Object.assign(new Failure(code, ""), { message }));
      }
    } finally {
      const count = unanswered.size;
      unanswered.clear();
      this.#freePlaces(count);
    }
  }

  #request({ passengers, date }: Batch, unanswered: Map<number, Passenger>): Request {
    const { "idempotency-key": _, ...headers } = passengers[0]!.send.headers ?? {};
    if (DATE in headers) headers[DATE] = String(date);
    return {
      method: "POST",
      path: "/v1/sends",
      headers: { ...headers, accept: "application/x-ndjson" },
      body: `{"sends":[${passengers.map(({ text }) => text).join(",")}]}`,
      onLine: (body, toldAtFirst) => {
        const answer = JSON.parse(body.join(""));
        const { index, status, retry_after: seconds = 0, time = toldAtFirst } = answer;
        const passenger = unanswered.get(index);
        if (!passenger || !Number.isInteger(status)) throw new TypeError("no send's answer");
        unanswered.delete(index);
        this.#freePlaces(1);
        if (status >= 500) this.#node.noteFailure();
        passenger.resolve({ status, retryAfterMs: seconds * 1000, time: String(time), body });
      },
    };
  }

  /** Only a node's own refusal of the whole request proves that none of its sends ran. */
  #refusal(response: Response, request: Request): HopwireError {
    try {
      success(response, request);
    } catch (failure) {
      if (failure instanceof Aborted || failure instanceof Rejected) return failure;
    }
    this.#node.noteFailure();
    throw new Unknown("no_answer", `HTTP ${response.status}, without this send's answer`);
  }
}

function addressed(response: Response, send: Request): Response {
  const refusal = JSON.parse(response.body.join(""));
  return { ...response, body: [JSON.stringify({ ...refusal, ...send.names })] };
}
