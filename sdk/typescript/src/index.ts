// All that `import { ... } from "hopwire"` gives.

import "./globals.js";

export { type Database, type Frozen, type Stored, schema } from "./database.js";
export { type Handlers, type Kind, type Message, kind } from "./kinds.js";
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
export { type FieldType, type Id, type Infer, type Tally, type Type, t } from "./types.js";
