export type * from "./answers.js";
export { Client } from "./client.js";
export { Aborted, HopwireError, Refused, Rejected, Unknown } from "./errors.js";
export type { Options } from "./options.js";
