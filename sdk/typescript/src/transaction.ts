// What a handler can ask and do, besides using objects.

import { EngineDate } from "./dates.js";
import { engine } from "./engine.js";
import { DeclaredMessage, type Message } from "./kinds.js";
import type { Id } from "./types.js";

let reservedCode: string | undefined;

/** @internal For the rest of this transaction, refusing with this code is a trap. */
export function reserveCode(code: string): void {
  reservedCode = code;
}

/**
 * Ends the transaction, and undoes it. It is not an exception, so no `catch` or `finally` runs.
 * A code is 1 to 64 of `a-z`, `0-9` and `_`.
 */
export function refuse(code: string, message?: string): never {
  if (reservedCode !== undefined && code === reservedCode)
    engine.refuse("trapped", `the code ${code} is reserved; refuse with another`);
  engine.refuse(code, message);
}

export interface Caller {
  /** The name that its token was issued for. */
  name: string;
  /** An auditor can only ask queries. */
  role: "member" | "operator" | "auditor";
}

const ROLES = ["member", "operator", "auditor"] as const;

/** In a letter, it is whoever made the first request. */
export function caller(): Caller {
  return { name: engine.callerName(), role: ROLES[engine.callerRole()] };
}

/** The time of the transaction's history identifier, or of the query's cut. `new Date()` gives the same. */
export function now(): Date {
  return new EngineDate(engine.now());
}

/** `kind:~MILLISECONDS-name`, for an object that will be destroyed and can then be forgotten. */
export function datedId<K extends string>(kind: K, name: string): Id<K> {
  return `${kind}:~${engine.requestTime()}-${name}`;
}

/** What follows the colon. */
export function nameOf(id: Id): string {
  return id.slice(id.indexOf(":") + 1);
}

/** What follows the first `@`. Objects with one home share a controller. */
export function homeOf(id: Id): string | null {
  const at = id.indexOf("@");
  return at < 0 ? null : id.slice(at + 1);
}

type Posted<K extends string, Args> = Message<K, string, Args, unknown, true>;

function numberOf(message: unknown): number {
  if (message instanceof DeclaredMessage && message.schema.posted) return message.number;
  refuse("trapped", "only a message that is declared with `posted: true` can be sent");
}

/** Saved with this transaction, and then delivered exactly once, as its own. */
export function send<K extends string, Args>(
  message: Posted<K, Args>,
  to: NoInfer<Id<K>>,
  args: NoInfer<Args>,
): Id<"letter"> {
  return engine.send(numberOf(message), to, args);
}

/** The same, but no earlier than `due`. */
export function sendAt<K extends string, Args>(
  due: Date,
  message: Posted<K, Args>,
  to: NoInfer<Id<K>>,
  args: NoInfer<Args>,
): Id<"letter"> {
  return engine.send(numberOf(message), to, args, due);
}

/** True if the letter was still waiting. */
export const cancel: (letter: Id<"letter">) => boolean = engine.cancel;
