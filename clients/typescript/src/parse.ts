// A JSON parser whose integers are `bigint`s. `JSON.parse` rounds them, and the parser of
// `lossless-json` takes 32 bytes for each character of a string. Both need the text in one string.

import { demandRoomFor } from "./pieces.js";

const BLANKS = /[ \t\n\r]*/y;
const NUMBER = /-?(?:0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?/y;
const WORDS = [true, false, null];
/** No number or word is longer, so none is cut in two where a piece ends. */
const LOOKAHEAD = 1 << 10;

export function parse(pieces: string[]): unknown {
  const parser = new Parser(pieces);
  const value = parser.value();
  if (parser.peek() !== undefined) parser.fail();
  return value;
}

class Parser {
  #at = 0;
  #text = "";
  #taken = 0;
  readonly #pieces: string[];

  constructor(pieces: string[]) {
    this.#pieces = pieces;
  }

  /** The next character that is no blank. */
  peek(): string | undefined {
    do if (this.#text.charAt(this.#at) <= " ") this.#match(BLANKS);
    while (this.#text.length - this.#at < LOOKAHEAD && this.#takePiece());
    return this.#text[this.#at];
  }

  fail(): never {
    throw new SyntaxError(`not JSON at position ${this.#at}`);
  }

  value(): unknown {
    if (this.#take("[")) return this.#listUntil("]", () => this.value());
    if (this.#take("{")) return Object.fromEntries(this.#listUntil("}", () => this.#member()));
    if (this.peek() === '"') return this.#string();
    const number = this.#match(NUMBER);
    if (number) return number[1] || number[2] ? Number(number[0]) : BigInt(number[0]);
    const word = WORDS.find((it) => this.#take(String(it)));
    return word === undefined ? this.fail() : word;
  }

  #listUntil<Item>(end: string, item: () => Item): Item[] {
    const items: Item[] = [];
    if (this.#take(end)) return items;
    do items.push(item());
    while (this.#take(","));
    return this.#take(end) ? items : this.fail();
  }

  #member(): [string, unknown] {
    const name = this.peek() === '"' ? this.#string() : this.fail();
    return this.#take(":") ? [name, this.value()] : this.fail();
  }

  #string(): string {
    let end = this.#at + 1;
    for (;;) {
      while (end < this.#text.length && this.#text[end] !== '"') {
        end += this.#text[end] === "\\" ? 2 : 1;
      }
      if (end < this.#text.length) break;
      end -= this.#at;
      if (!this.#takePiece()) this.fail();
    }
    return JSON.parse(this.#text.slice(this.#at, (this.#at = end + 1))) as string;
  }

  /** Joins it to what has not been read, which then begins at 0. */
  #takePiece(): boolean {
    if (this.#taken === this.#pieces.length) return false;
    demandRoomFor(this.#pieces);
    this.#text = [this.#text.slice(this.#at), this.#pieces[this.#taken++]].join("");
    this.#at = 0;
    return true;
  }

  #take(token: string): boolean {
    const isNext = this.peek() === token[0] && this.#text.startsWith(token, this.#at);
    if (isNext) this.#at += token.length;
    return isNext;
  }

  #match(pattern: RegExp): RegExpExecArray | null {
    pattern.lastIndex = this.#at;
    const found = pattern.exec(this.#text);
    if (found) this.#at = pattern.lastIndex;
    return found;
  }
}
