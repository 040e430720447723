// The functions that the JavaScript engine gives to this SDK alone. They are in crates/vm/quickjs.

/** In the order of the engine's `Sort`. */
// prettier-ignore
export const SORTS = [
  "bool", "i32", "i64", "string", "id", "enum", "i128", "decimal", "time",
  "optional", "array", "map", "record", "tally",
] as const;

/** A type, as the engine's encoder needs to know it. */
export interface Layout {
  sort: number;
  /** What a value must be, for messages. */
  expected: string;
  /** How an id begins, an enum's words, a record's members, or what anything else holds. */
  of?: string | readonly string[] | MemberLayout[] | Layout | undefined;
  /** The most elements of an array. */
  most?: number;
  /** What a retired field stores, if its sort does not say. */
  blank?: unknown;
  /** What the host demands of a string. The engine leaves that check to the host. */
  pattern?: RegExp;
}

export interface MemberLayout {
  name: string;
  layout: Layout;
  fallback: unknown;
}

interface MessageLayout {
  name: string;
  kind: number;
  creates: boolean;
  parameters: Layout;
  result: Layout | undefined;
  handler: unknown;
}

interface Engine {
  declareKind(name: string, fields: Layout): number;
  declareMessage(message: MessageLayout): number;
  declareProgram(schema: string, messages: number[]): void;
  get(id: string): object;
  find(id: string): object | null;
  at(cut: string, id: string): object | null;
  prefetch(id: string, cut: string): void;
  create(id: string, fields: object): object;
  destroy(id: string): void;
  send(message: number, to: string, args: unknown, due?: Date): `letter:${string}`;
  cancel(letter: string): boolean;
  callerName(): string;
  callerRole(): number;
  now(): number;
  requestTime(): number;
  refuse(code: string, message?: string): never;
  log(line: string): void;
  declareLackingHooks(
    numberMember: (object: object, key: string | symbol) => number,
    reportUse: (number: number) => void,
  ): void;
  declareLacking(object: object): void;
}

export const engine: Engine = Reflect.get(globalThis, "__hopwire");
Reflect.deleteProperty(globalThis, "__hopwire");
