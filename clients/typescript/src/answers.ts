// What calls return. History identifiers are strings, and compare in their serial order.

import type { Type } from "./values.js";

/** A program's value. Every integer that is read is a `bigint`, however small. */
export type Value = null | boolean | bigint | number | string | readonly Value[] | Fields;

/** A history identifier, or a time, which means the cut just before it. */
export type Cut = string | Date;

/** A place in the serial order, and its time. */
export interface Stamped {
  historyId: string;
  time: Date;
}

/** An object's state, or a message's arguments. */
export type Fields = { readonly [name: string]: Value };

/** What a handler returned. */
export interface Returned<Result> {
  result: Result;
  /** Its type in the version that ran. Absent if the handler returns nothing. */
  resultType?: Type;
}

/** A transaction that is saved. A resend with `key` gets the same `historyId` and `result`. */
export interface Committed<Result = Value> extends Returned<Result> {
  key: string;
  historyId: string;
  /** The time of `historyId`. Only an older node leaves it out. */
  committedAt?: Date;
  hops: number;
  attempts: number;
}

/** What a query returned at the cut `at`. */
export interface Queried<Result = Value> extends Returned<Result> {
  at: string;
  /** Of that cut. */
  time: Date;
}

/** A living object as of the cut `at`. `historyId` is the transaction that last changed it. */
export interface HopwireObject<State = Fields> extends Stamped {
  id: string;
  seq: number;
  fields: State;
  at: string;
}

/** What a transaction did to one object. */
export interface Step<State = Fields> {
  /** From 1, with no gaps. */
  seq: number;
  change: "created" | "rewritten" | "added" | "destroyed";
  /** The state afterwards; null after a destroy. */
  fields: State | null;
  hash: string;
}

/** One step of a history, made by the send whose key is `request`. */
export interface Entry<State = Fields> extends Step<State>, Stamped {
  request: string;
}

/** An entry of a history, with its amounts. */
export interface StatementEntry<State = Fields> extends Entry<State> {
  /** For each tally, they add up to its change. Null if the caller may not read the entry before. */
  lines: Line[] | null;
}

/** One amount that was added to a tally. Only `post` gives it the last three. */
export interface Line {
  tally: string;
  amount: bigint;
  /** The tally after this line. */
  balance: bigint;
  message: string | null;
  counterparty: string | null;
  ref: string | null;
}

/** Which part of an index to read. */
export interface Search {
  /** The values of the index's first fields. A member gives its own name first. */
  is?: readonly unknown[] | undefined;
  /** The next field is at least this. */
  from?: unknown;
  /** The next field is below this. */
  to?: unknown;
  order?: "asc" | "desc" | undefined;
  /** Only ids that end in `@home`. Then only that home's controllers need be up. */
  home?: string | undefined;
  limit?: number | undefined;
  /** The last page's `next`. It never expires. */
  after?: string | undefined;
  /** The last page's `at`, to stay at one cut. It lasts a minute. */
  at?: Cut | undefined;
}

/** It may be short. The list ends when `next` is null. */
export interface Page<Listed = HopwireObject> {
  objects: Listed[];
  next: string | null;
  at: string;
}

/** What one transaction changed of a member's objects. With no entries, it is only a newer place. */
export interface Event<Changed = Change> extends Stamped {
  entries: Changed[];
}

export interface Change<State = Fields> extends Omit<Step<State>, "hash"> {
  object: string;
}

/** A whole transaction, from the feed. */
export interface Transaction extends Stamped {
  object: string;
  message: string;
  arguments: Fields;
  caller: { role: string; name: string };
  request: string;
  /** The hash of the program version that it ran. */
  program: string;
  outcome: "committed" | "refused";
  result: Value;
  /** Why it was refused. */
  code?: string;
  /** The text of that refusal. */
  reason?: string;
  /** Only for the delivery of a letter that its target refused. */
  delivery?: { target: string; message: string; refused: string; tries: number; again: boolean };
  entries: (Step & { object: string })[];
}
