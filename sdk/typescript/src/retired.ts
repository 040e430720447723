// Fields that handlers no longer see. Each keeps its place, and what is stored in it.

import { type Layout, type MemberLayout, SORTS } from "./engine.js";
import type { Declared } from "./types.js";

/** @internal What `t.retired` really makes. */
export class DeclaredRetired {
  constructor(readonly type: Declared) {}

  was(name: string): DeclaredRetired {
    return new DeclaredRetired(this.type.was(name));
  }
}

/** @internal Under a symbol, the engine still reads and saves it, and no handler can name it. */
export function hidden({ name, layout, fallback }: MemberLayout): MemberLayout {
  return { name: Symbol(name) as never, layout, fallback: fallback ?? blankOf(layout) };
}

/** What a new object stores there, so that an earlier version can still read that object. */
function blankOf({ sort, of, blank }: Layout): unknown {
  if (blank !== undefined) return blank;
  switch (SORTS[sort]) {
    case "bool":
      return false;
    case "i32":
      return 0;
    case "i64":
    case "i128":
      return 0n;
    case "string":
      return "";
    case "decimal":
      return "0";
    case "time":
      return new Date(0);
    case "id":
      return `${of as string}retired`;
    case "enum":
      return (of as string[])[0];
    case "array":
      return [];
    case "map":
      return new Map();
    case "record":
      return Object.fromEntries(
        (of as MemberLayout[]).map((it) => [it.name, it.fallback ?? blankOf(it.layout)]),
      );
    default:
      return null;
  }
}
