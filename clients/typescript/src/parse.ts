// A JSON parser whose integers are `bigint`s. `JSON.parse` rounds them, and the parser of
// `lossless-json` takes 32 bytes for each character of a string.

const BLANKS = /[ \t\n\r]*/y;
const NUMBER = /-?(?:0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?/y;
const WORDS = [true, false, null];

export function parse(text: string): unknown {
  const parser = new Parser(text);
  const value = parser.value();
  if (parser.peek() !== undefined) parser.fail();
  return value;
}

class Parser {
  #at = 0;
  readonly #text: string;

  constructor(text: string) {
    this.#text = text;
  }

  /** The next character that is no blank. */
  peek(): string | undefined {
    if (this.#text.charAt(this.#at) <= " ") this.#match(BLANKS);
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
    const start = this.#at++;
    while (this.#at < this.#text.length && this.#text[this.#at] !== '"') {
      this.#at += this.#text[this.#at] === "\\" ? 2 : 1;
    }
    return JSON.parse(this.#text.slice(start, ++this.#at)) as string;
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
