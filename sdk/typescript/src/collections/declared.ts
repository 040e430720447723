// What `t.sorted` and `t.queue` really make, and the checks of what they are given.

import { SORTS } from "../engine.js";
import type { Declared } from "../types.js";
import type { PageOptions } from "./types.js";

const PAGE_SIZE_MAX = 32;

/** @internal It becomes a field once its kind is declared. A queue has no `order`. */
export class DeclaredCollection {
  constructor(
    readonly item: Declared,
    readonly order: readonly { name: string; isDescending: boolean }[],
    readonly pageSize: number,
    readonly earlierNames: readonly string[] = [],
  ) {}

  was(name: string): DeclaredCollection {
    const names = [...this.earlierNames, name];
    return new DeclaredCollection(this.item, this.order, this.pageSize, names);
  }
}

function pageSizeOf({ pageSize = PAGE_SIZE_MAX }: PageOptions = {}): number {
  if (Number.isInteger(pageSize) && pageSize >= 2 && pageSize <= PAGE_SIZE_MAX) return pageSize;
  throw new RangeError(`pageSize must be a whole number from 2 to ${PAGE_SIZE_MAX}`);
}

/** @internal */
export function queueOf(item: Declared, options?: PageOptions): DeclaredCollection {
  return new DeclaredCollection(item, [], pageSizeOf(options));
}

/** @internal */
export function sortedOf(item: Declared, by: unknown, options?: PageOptions): DeclaredCollection {
  if (!item.members) throw new TypeError("t.sorted needs a t.record, to sort by its members");
  if (!Array.isArray(by) || by.length === 0)
    throw new TypeError('t.sorted needs the members to sort by, such as ["-price", "number"]');
  const members = new Map(item.members);
  const seen = new Set<string>();
  const order = by.map(String).map((word) => {
    const isDescending = word.startsWith("-");
    const name = isDescending ? word.slice(1) : word;
    const sort = members.get(name)?.layout.sort;
    if (sort === undefined)
      throw new TypeError(`t.sorted cannot sort by ${name}: its items have no such member`);
    if (sort >= SORTS.indexOf("optional"))
      throw new TypeError(`t.sorted cannot sort by ${name}: it is optional, or has parts`);
    if (seen.has(name)) throw new TypeError(`t.sorted is told twice to sort by ${name}`);
    seen.add(name);
    return { name, isDescending };
  });
  return new DeclaredCollection(item, order, pageSizeOf(options));
}
