// The deployed programs' kinds, as last heard.

import type { Client } from "./client.js";
import { type Member, revive, type Type } from "./values.js";

/** A deployment may widen an `i32` into an `i64`, which no answer would show. */
const BELIEVED_MS = 10_000;

export interface KindSchema {
  name: string;
  fields: Member[];
  renamed?: { field: string; was: string }[];
  messages: Handler[];
  queries: Handler[];
}

interface Handler {
  name: string;
  result: Type | null;
}

/** A program in force. After a rollback, objects are shown by the kinds that are `stored`. */
export interface ProgramSchema {
  name: string;
  hash: string;
  kinds: KindSchema[];
  stored?: KindSchema[];
}

export class Schemas {
  readonly #client: Client;
  /** Of each kind's fields. */
  #types = new Map<string, Type>();
  #heardAt = -Infinity;
  #asking: Promise<void> | undefined;

  constructor(client: Client) {
    this.#client = client;
  }

  /** Fields that do not fit are probably a later version's, so the cluster is asked again. */
  async revive<T>(kind: string, fields: unknown): Promise<T> {
    if (performance.now() - this.#heardAt > BELIEVED_MS) await this.#ask();
    // The first question may have been under way already, and so be older than the fields.
    for (let questions = 0; ; questions++) {
      let fits = true;
      const revived = revive(this.#types.get(kind), fields, () => (fits = false));
      if (fits || questions === 2) return revived as T;
      await this.#ask();
    }
  }

  #ask(): Promise<void> {
    return (this.#asking ??= this.#load().finally(() => (this.#asking = undefined)));
  }

  async #load(): Promise<void> {
    const types = new Map<string, Type>();
    for (const { kinds, stored = kinds } of await this.#client.programs()) {
      for (const kind of stored) types.set(kind.name, { record: underEveryName(kind) });
    }
    [this.#types, this.#heardAt] = [types, performance.now()];
  }
}

/** A page that is still being read may be from before a field was renamed. */
function underEveryName({ fields, renamed = [] }: KindSchema): Member[] {
  return fields.flatMap(({ name, type }) => [
    { name, type },
    ...renamed.filter(({ field }) => field === name).map(({ was }) => ({ name: was, type })),
  ]);
}
