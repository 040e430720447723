// The pages of collections, which are ordinary objects: their ids, and when they are created.

import { engine } from "../engine.js";

declare function queueMicrotask(job: () => void): void;

/** @internal A leaf has items and no pages. Any other page has one more page than it has keys. */
export interface Page {
  /** The pages below it, each by the part of its id that tells it from the others. */
  pages: string[];
  /** For each item, its members that are no part of its key, as JSON. */
  items: string[];
  /** Each member of the key has an array. */
  [column: string]: unknown[];
}

/** Leaves room in a name for a date and a draw. */
const HOME_LENGTH_MAX = 96;
const { random } = Math;

/**
 * An object cannot be created and destroyed in one transaction, but a page can fill and empty in
 * one. So new pages wait here, under their ids, until the handler has returned.
 */
const unborn = new Map<string, Page>();
/** Those that have been created since. Only a promise that the handler left can still empty one. */
const born = new Set<string>();
/** How the names of this transaction's pages begin. Every run of a request draws the same. */
let draw = "";
let drawn = 0;

function createUnborn(): void {
  for (const id of unborn.keys()) engine.prefetch(id, "");
  for (const [id, page] of unborn) {
    engine.create(id, page);
    born.add(id);
  }
  unborn.clear();
}

/** @internal The pages of one collection. They share a home, and so a controller. */
export class Pages {
  readonly #before: string;
  readonly #after: string;

  /** Without a `cut`, they are the present ones. */
  constructor(
    kind: string,
    holder: string,
    readonly cut?: string,
  ) {
    const at = holder.indexOf("@");
    const home = at < 0 ? holder.replaceAll(":", ".").replace("~", "") : holder.slice(at + 1);
    this.#before = `${kind}:~`;
    this.#after = `@${home.slice(0, HOME_LENGTH_MAX)}`;
  }

  idOf(name: string): string {
    return this.#before + name + this.#after;
  }

  nameOf(id: string): string {
    return id.slice(this.#before.length, -this.#after.length);
  }

  get(id: string): Page {
    if (this.cut !== undefined) return engine.at(this.cut, id) as Page;
    return unborn.get(id) ?? (engine.get(id) as Page);
  }

  /** Answers its name. The id is dated, so that the cluster can forget it once it is destroyed. */
  add(page: Page): string {
    draw ||= `${engine.requestTime()}-${(random() * 2 ** 53).toString(36)}.`;
    const name = draw + (drawn++).toString(36);
    // The engine runs such jobs after the handler, and before it saves anything.
    if (unborn.size === 0) queueMicrotask(createUnborn);
    unborn.set(this.idOf(name), page);
    return name;
  }

  /** One that cannot be destroyed any more is left behind, empty. */
  remove(id: string): void {
    if (!unborn.delete(id) && !born.has(id)) engine.destroy(id);
  }
}
