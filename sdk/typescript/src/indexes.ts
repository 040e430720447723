// A kind's indexes: their types, and their way into the module's schema.

import { type Shape, declared } from "./types.js";

type KeyOf<F extends Shape, N extends keyof F> = F[N]["~"]["key"];
type Indexable<F extends Shape> = {
  [N in keyof F]: unknown extends KeyOf<F, N> ? never : N;
}[keyof F];

export interface Index<F extends Shape> {
  /** The fields to sort by. Ties go by id. A member can use an index that begins with the owner or the readers. */
  on: readonly [Indexable<F>, ...Indexable<F>[]];
  /** Leaves out every other object. An index is kept in memory, so give this for a kind that grows for ever. */
  only?: { [N in Indexable<F>]?: KeyOf<F, N> };
}

/** @internal As the module's schema has them. */
export function schemaOfIndexes(indexes: object, fields: Shape): object[] {
  const condition = ([field, value]: [string, unknown]): object => {
    const type = declared(fields[field], `${field}, which an index names,`);
    return { field, value: JSON.stringify(type.toJson(value as never)) };
  };
  return Object.entries(indexes).map(([name, { on, only = {} }]) => ({
    name,
    on,
    only: Object.entries(only).map(condition),
  }));
}
