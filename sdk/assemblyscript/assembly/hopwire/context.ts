import * as host from "./host";
import { decodeText } from "./text";

const OPERATOR = 1;

/** Who sent the message. */
@global @final export class Caller {
  constructor(readonly name: string, readonly isOperator: bool) {}
}

let known: Caller | null = null;

@global export function caller(): Caller {
  if (!known) {
    const length = host.callerName(0, 0);
    const bytes = heap.alloc(length);
    host.callerName(bytes, length);
    known = new Caller(decodeText(bytes, length), host.callerRole() == OPERATOR);
  }
  return changetype<Caller>(known);
}

/** Milliseconds since 1970. It is the time of the transaction's history identifier. */
@global export function now(): i64 {
  return host.now();
}
