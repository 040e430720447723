// What calls return. History identifiers are strings, and compare in their serial order.

/** A program's value. Every integer that is read is a `bigint`, however small. */
export type Value = null | boolean | bigint | number | string | readonly Value[] | Fields;

/** An object's state, or a message's arguments. */
export type Fields = { readonly [name: string]: Value };

/** A transaction that is saved. A resend with `key` gets the same `historyId` and `result`. */
export interface Committed<Result = Value> {
  key: string;
  historyId: string;
  result: Result;
  hops: number;
  attempts: number;
}

/** A living object as of the cut `at`. `historyId` is the transaction that last changed it. */
export interface HopwireObject<State = Fields> {
  id: string;
  seq: number;
  historyId: string;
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
export interface Entry<State = Fields> extends Step<State> {
  historyId: string;
  request: string;
}

/** A whole transaction, from the feed. */
export interface Transaction {
  historyId: string;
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
  entries: (Step & { object: string })[];
}
