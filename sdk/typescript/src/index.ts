// All that `import { ... } from "hopwire"` gives.

import "./globals.js";

export { type Endpoint, call, endpoint } from "./calls.js";
export type { Queue, Sorted } from "./collections/types.js";
export { type Cut, type Database, type Stored, schema } from "./database.js";
export {
  type Duration,
  type Handlers,
  type JobRun,
  type Kind,
  type Message,
  type Query,
  kind,
} from "./kinds.js";
export { type Posting, post } from "./statements.js";
export {
  type Caller,
  caller,
  cancel,
  datedId,
  homeOf,
  nameOf,
  now,
  refuse,
  send,
  sendAt,
} from "./transaction.js";
export {
  type FieldType,
  type Frozen,
  type Id,
  type Infer,
  type Personal,
  type Tally,
  type Type,
  t,
} from "./types.js";
