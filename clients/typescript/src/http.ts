// Requests and responses as HTTP carries them, and what a response proves.

import { Aborted, type HopwireError, Refused, Rejected, Unknown } from "./errors.js";
import { decode } from "./json.js";

export interface Request {
  method: "GET" | "POST" | "PUT" | "DELETE";
  path: string;
  headers?: Record<string, string>;
  body?: string;
  /** What a node's success has. A proxy may answer 200 too. */
  members?: string[];
  /** What every answer to it names. */
  names?: Names;
  /** A read, though its method is POST. */
  isQuery?: boolean;
  /** Only a send has one. */
  message?: string;
  /** Takes each line of a 200 as it comes, with the response's time. They are not in its body. */
  onLine?: (line: string[], time: string | undefined) => void;
  /** Only for an answer that has no end. */
  stream?: Stream;
}

export interface Stream {
  /** Hangs up. */
  signal: AbortSignal;
  /** No more is read until this has resolved. */
  drained(): Promise<void>;
  /** If so, it must not be asked for again from the same place. */
  hasAdvanced(): boolean;
  /** Why the node has ended it, if it said so. */
  failure?: HopwireError | undefined;
}

export interface Names {
  id?: string;
  key?: string;
}

export interface Response {
  status: number;
  retryAfterMs: number;
  /** A time that the cluster's had reached, as the node wrote it. */
  time?: string | undefined;
  /** In pieces, since it may be longer than a string can be. */
  body: string[];
}

interface Problem {
  outcome?: string;
  code?: string;
  message?: string;
  object?: string;
  controller?: number | null;
  limit?: string;
  historyId?: string;
  /** A query's cut. */
  at?: string;
}

const FAILURES = new Map<string, typeof HopwireError>([
  ["refused", Refused],
  ["rejected", Rejected],
  ["aborted", Aborted],
]);

/** Any other request may have changed something, even if it got no answer. */
export function isRead({ method, isQuery = false }: Request): boolean {
  return method === "GET" || isQuery;
}

/** The body of a node's success with this request. Anything else is thrown. */
export function success({ status, body }: Response, { members = [], names = {} }: Request): object {
  const found = decodeObject(body);
  if (found && !hasNames(found, names)) {
    const stray = new Unknown("no_answer", `HTTP ${status}, and not about this object and key`);
    throw Object.assign(stray, { status });
  }
  const problem: Problem = found ?? {};
  const isWhole = found && members.every((name) => name in found);
  if (status === 200 && isWhole && (problem.outcome ?? "committed") === "committed") return found;
  // Only a node's own word proves that nothing was applied: a proxy's 503 does not.
  const failure =
    (status !== 200 && failureOf(problem)) ||
    new Unknown("no_answer", `HTTP ${status}, and not from a Hopwire node`);
  throw Object.assign(failure, { status });
}

/** Nothing, unless the problem is a node's. */
export function failureOf(problem: Problem): HopwireError | undefined {
  const { outcome, code, message = "", object, controller, limit, at, historyId = at } = problem;
  if (!outcome || !code) return undefined;
  const failure = new (FAILURES.get(outcome) ?? Unknown)(code, message);
  Object.assign(failure, { object, controller, limit }, historyId && { historyId });
  return failure;
}

export function path(segments: string[], query: Record<string, unknown> = {}): string {
  // The word "null" would pass for a name.
  const given = Object.entries(query).filter(([, value]) => value !== undefined && value !== null);
  const spell = (it: unknown): string => (it instanceof Date ? it.toISOString() : String(it));
  const pairs = given.map(([name, value]) => `${name}=${encodeURIComponent(spell(value))}`);
  const start = `/v1/${segments.map((it) => encodeURIComponent(short("id or name", it))).join("/")}`;
  return pairs.length > 0 ? `${start}?${pairs.join("&")}` : start;
}

export function headerText(what: string, text: string): string {
  // HTTP would drop spaces at either end, and so make two keys into one.
  if (/^[ -~]+$/.test(text) && text === text.trim()) return short(what, text);
  throw new TypeError(`the ${what} must be printable ASCII, with no space at either end`);
}

/** A request whose head is too large gets no node's answer, and so would end as unknown. */
function short(what: string, text: string): string {
  if (Buffer.byteLength(text) <= 1 << 10) return text;
  throw new TypeError(`the ${what} is too long`);
}

function hasNames(body: Names, { id, key }: Names): boolean {
  return body.id === id && body.key === key?.replace(/^[ \t]+|[ \t]+$/g, "");
}

function decodeObject(body: string[]): object | null {
  try {
    const found = decode(body);
    return typeof found === "object" ? found : null;
  } catch (error) {
    if (error instanceof Unknown) throw error;
    return null;
  }
}
