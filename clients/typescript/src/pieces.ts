// A text in pieces, since one transaction's JSON may be longer than a string can be.

import { constants } from "node:buffer";
import { getHeapStatistics } from "node:v8";

import { Unknown } from "./errors.js";

const PIECE_LENGTH = 4 << 20;

export function append(pieces: string[], text: string): void {
  if (pieces.length > 0 && pieces.at(-1)!.length < PIECE_LENGTH) pieces.push(pieces.pop() + text);
  else pieces.push(text);
}

/** Node.js ends a process whose heap is full. So a text that no string can hold is given up first. */
export function demandRoomFor(pieces: string[]): void {
  if (pieces.length * PIECE_LENGTH <= constants.MAX_STRING_LENGTH) return;
  const { used_heap_size: used, heap_size_limit: limit } = getHeapStatistics();
  if (used < (limit * 3) / 4) return;
  const advice = "give Node.js a larger --max-old-space-size";
  throw new Unknown("no_answer", `an answer of over 512 MB does not fit in the heap; ${advice}`);
}
