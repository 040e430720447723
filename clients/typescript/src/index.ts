export type * from "./answers.js";
export { Client } from "./client.js";
export type * as Declared from "./declared.js";
export { Aborted, HopwireError, Refused, Rejected, Unknown } from "./errors.js";
export type { Feeding } from "./feed.js";
export type { Options } from "./options.js";
export type { Personal, Reference } from "./personal.js";
export type { Send, State } from "./program.js";
export { type Answer, connect, TypedClient } from "./typed.js";
