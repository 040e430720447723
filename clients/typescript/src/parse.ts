// A JSON parser whose integers are `bigint`s. `JSON.parse` rounds them, and the parser of
// `lossless-json` takes 32 bytes for each character of a string. Both need the text in one string.

import { demandRoomFor } from "./pieces.js";

const BLANKS = /[ \t\n\r]*/y;
const NUMBER = /-?(?:0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?/y;
const PLAIN_NAME = /"\w*"/y;
const ORDINARY = { writable: true, enumerable: true, configurable: true };
const [SPACE, QUOTE, BACKSLASH] = [32, 34, 92];
const WORDS = [true, false, null];
/** No number or word is longer, so none is cut in two where a piece ends. */
const LOOKAHEAD = 1 << 10;

export function parse(pieces: string[]): unknown {
  const parser = new Parser(pieces);
  const value = parser.value();
  if (parser.peek() !== undefined) parser.fail();
  return value;
}

/** An assignment to `__proto__` would set the object's prototype. */
export function setMember(object: Record<string, unknown>, name: string, value: unknown): void {
  if (name !== "__proto__") object[name] = value;
  else Object.defineProperty(object, name, { ...ORDINARY, value });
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
    const isFarFromEnd = this.#text.length - this.#at >= LOOKAHEAD;
    if (isFarFromEnd && this.#text.charCodeAt(this.#at) > SPACE) return this.#text[this.#at];
    do if (this.#text.charAt(this.#at) <= " ") this.#match(BLANKS);
    while (this.#text.length - this.#at < LOOKAHEAD && this.#takePiece());
    return this.#text[this.#at];
  }

  fail(): never {
    throw new SyntaxError(`not JSON at position ${this.#at}`);
  }

  value(): unknown {
    const first = this.peek();
    if (first === '"') return this.#string();
    if (first === "[") return this.#array();
    if (first === "{") return this.#object();
    const number = this.#match(NUMBER);
    if (number) return number[1] || number[2] ? Number(number[0]) : BigInt(number[0]);
    const word = WORDS.find((it) => this.#take(String(it)));
    return word === undefined ? this.fail() : word;
  }

  #array(): unknown[] {
    const items: unknown[] = [];
    this.#at++;
    if (this.#take("]")) return items;
    do items.push(this.value());
    while (this.#take(","));
    return this.#take("]") ? items : this.fail();
  }

  #object(): object {
    const members: Record<string, unknown> = {};
    this.#at++;
    if (this.#take("}")) return members;
    do {
      const name = this.peek() === '"' ? this.#name() : this.fail();
      setMember(members, name, this.#take(":") ? this.value() : this.fail());
    } while (this.#take(","));
    return this.#take("}") ? members : this.fail();
  }

  /** A slice keeps all of its text alive, but not once it has become the name of a member. */
  #name(): string {
    PLAIN_NAME.lastIndex = this.#at;
    if (!PLAIN_NAME.test(this.#text)) return this.#string();
    return this.#text.slice(this.#at + 1, (this.#at = PLAIN_NAME.lastIndex) - 1);
  }

  #string(): string {
    let end = this.#at + 1;
    for (;;) {
      const text = this.#text;
      for (let code; end < text.length && (code = text.charCodeAt(end)) !== QUOTE;) {
        end += code === BACKSLASH ? 2 : 1;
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
    const isNext =
      this.peek() === token[0] && (token.length === 1 || this.#text.startsWith(token, this.#at));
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
