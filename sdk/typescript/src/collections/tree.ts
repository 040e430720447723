// A B+ tree with unique keys, whose pages are objects. A change rewrites one page, and seldom more.
//
// It uses `toSpliced` because the engine charges several times as much fuel for `splice`.

import type { Page, Pages } from "./pages.js";

/** @internal */
export type Key = readonly unknown[];

/** @internal An item as a page has it. */
export interface Entry {
  key: Key;
  rest: string;
}

/** @internal */
export interface Column {
  /** The field of a page that has this member of each key. */
  field: string;
  /** It is -1 if the highest comes first. */
  sign: number;
  /** For a type that `<` does not put in order. */
  isBelow: ((one: string, other: string) => boolean) | undefined;
}

/** @internal What the trees of one field have in common. */
export interface TreeShape {
  columns: readonly Column[];
  /** The most keys in a page. */
  pageSize: number;
  emptyPage(): Page;
}

/** A page on the way down from the root, and the place in it of the next page or of an item. */
interface Step {
  id: string;
  page: Page;
  at: number;
}

/** A leaf whose items have more characters than this is split, however few they are. */
const LEAF_LENGTH_MAX = 4096;
const LONG_ITEM = 128;

const firstPlace = (): number => 0;
const lastPlace = (page: Page): number => (page.pages.length || page.items.length) - 1;

/** @internal */
export class Tree {
  /** Lets an iterator see that its place may have moved. */
  #changes = 0;
  readonly #columns: readonly Column[];

  /** `field` is the holder's. Its `root` is set by the first item, and never changes after that. */
  constructor(
    private readonly shape: TreeShape,
    private readonly pages: Pages,
    private readonly field: { readonly root: string | null },
  ) {
    this.#columns = shape.columns;
  }

  first(): Entry | undefined {
    return this.#entryAt(this.#descend(firstPlace).at(-1));
  }

  last(): Entry | undefined {
    return this.#entryAt(this.#descend(lastPlace).at(-1));
  }

  get(key: Key): Entry | undefined {
    return this.#entryAt(this.#find(key)?.at(-1));
  }

  /** False if an item has this key already. */
  add({ key, rest }: Entry): boolean {
    this.#plant();
    const path = this.#descend((page) => this.#place(page, key, true));
    const { page, at } = path[path.length - 1];
    if (at > 0 && this.#compare(key, page, at - 1) === 0) return false;
    this.#insertKey(page, at, key);
    page.items = page.items.toSpliced(at, 0, rest);
    this.#split(path, key, rest);
    return true;
  }

  /** Adds an item after all others. `keyAfter` is given the last key, and must answer a later one. */
  append(rest: string, keyAfter: (last: Key | undefined) => Key): void {
    this.#plant();
    const path = this.#descend(lastPlace);
    const leaf = path[path.length - 1];
    const key = keyAfter(this.#entryAt(leaf)?.key);
    this.#insertKey(leaf.page, ++leaf.at, key);
    leaf.page.items.push(rest);
    this.#split(path, key, rest);
  }

  /** Undefined if no item has this key. */
  update(key: Key, change: (rest: string) => string): Entry | undefined {
    const path = this.#find(key);
    if (!path) return undefined;
    const { page, at } = path[path.length - 1];
    const rest = (page.items[at] = change(page.items[at]));
    this.#split(path, key, rest);
    return { key, rest };
  }

  delete(key: Key): Entry | undefined {
    return this.#remove(this.#find(key) ?? []);
  }

  shift(): Entry | undefined {
    return this.#remove(this.#descend(firstPlace));
  }

  /** From the first item that is not before `start`, which may be only the first members of a key. */
  *from(start: Key): Generator<Entry> {
    let path = this.#descend((page) => this.#place(page, start, false));
    for (let entry; (entry = this.#entryAt(this.#settle(path)));) {
      const seen = this.#changes;
      const { key } = entry;
      yield entry;
      if (seen === this.#changes) path[path.length - 1].at++;
      else path = this.#descend((page) => this.#place(page, key, true));
    }
  }

  /** For when an empty tree's holder is destroyed. */
  removeRoot(): void {
    if (this.field.root !== null) this.pages.remove(this.field.root);
  }

  #plant(): void {
    if (this.field.root !== null) return;
    const value = this.pages.idOf(this.pages.add(this.shape.emptyPage()));
    Object.defineProperty(this.field, "root", { value });
  }

  /** Adds to `path` the way down from the page `id`. */
  #descend(choose: (page: Page) => number, id = this.field.root, path: Step[] = []): Step[] {
    while (id !== null) {
      const page = this.pages.get(id);
      const at = choose(page);
      path.push({ id, page, at });
      id = page.pages.length > 0 ? this.pages.idOf(page.pages[at]) : null;
    }
    return path;
  }

  #find(key: Key): Step[] | undefined {
    const path = this.#descend((page) => this.#place(page, key, true));
    const leaf = path.at(-1);
    return leaf && leaf.at-- > 0 && this.#compare(key, leaf.page, leaf.at) === 0 ? path : undefined;
  }

  /** Moves a path that has passed the end of its leaf to the start of the next leaf, if there is one. */
  #settle(path: Step[]): Step | undefined {
    const leaf = path.at(-1);
    if (!leaf || leaf.at < leaf.page.items.length) return leaf;
    for (path.pop(); path.length > 0; path.pop()) {
      const step = path[path.length - 1];
      const next = step.page.pages[++step.at];
      if (next) return this.#descend(firstPlace, this.pages.idOf(next), path).at(-1);
    }
    return undefined;
  }

  #entryAt(leaf: Step | undefined): Entry | undefined {
    const rest = leaf?.page.items[leaf.at];
    return leaf && rest !== undefined ? { key: this.#keyAt(leaf.page, leaf.at), rest } : undefined;
  }

  #keyAt(page: Page, at: number): Key {
    return this.#columns.map(({ field }) => page[field][at]);
  }

  #insertKey(page: Page, at: number, key: Key): void {
    this.#columns.forEach(
      ({ field }, member) => (page[field] = page[field].toSpliced(at, 0, key[member])),
    );
  }

  #removeKey(page: Page, at: number): void {
    this.#columns.forEach(({ field }) => (page[field] = page[field].toSpliced(at, 1)));
  }

  #keyCount(page: Page): number {
    return page[this.#columns[0].field].length;
  }

  /** Negative, zero or positive, as for `sort`. The members before `from` are known to be equal. */
  #compare(key: Key, page: Page, at: number, from = 0): number {
    for (let member = from; member < key.length; member++) {
      const { field, sign, isBelow } = this.#columns[member];
      const one = key[member] as string;
      const other = page[field][at] as string;
      if (isBelow ? isBelow(one, other) : one < other) return -sign;
      if (isBelow ? one !== other : one > other) return sign;
    }
    return 0;
  }

  /** How many of a page's keys are before `key`, or else are not after it. */
  #place(page: Page, key: Key, passesEqual: boolean): number {
    const { field, sign, isBelow } = this.#columns[0];
    const firsts = page[field] as string[];
    const first = key[0] as string;
    // Most steps are decided by the first member, and a call would cost more than all the rest of one.
    const known = isBelow ? 0 : 1;
    let low = 0;
    let high = firsts.length;
    while (low < high) {
      const middle = (low + high) >> 1;
      const order =
        known && first < firsts[middle]
          ? -sign
          : known && first > firsts[middle]
            ? sign
            : this.#compare(key, page, middle, known);
      if (order > 0 || (order === 0 && passesEqual)) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  #isOverfull({ page, at }: Step): boolean {
    const count = this.#keyCount(page);
    if (count > this.shape.pageSize) return true;
    // Adding up the lengths costs fuel, so it is done only after a long item has come.
    const isLong = page.items[at]?.length > LONG_ITEM;
    return isLong && count > 1 && page.items.join("").length > LEAF_LENGTH_MAX;
  }

  /** Makes room for the item that has just been stored at the end of `path`. */
  #split(path: Step[], key: Key, rest: string): void {
    this.#changes++;
    while (this.#isOverfull(path[path.length - 1])) {
      this.#halve(path);
      // A long item's half may have other long items, and would go on gathering them.
      if (rest.length <= LONG_ITEM) return;
      path = this.#find(key) as Step[];
    }
  }

  /** Halves each page of the path that is too full, from the leaf up. */
  #halve(path: Step[]): void {
    for (let depth = path.length - 1; depth >= 0 && this.#isOverfull(path[depth]); depth--) {
      const { page } = path[depth];
      const count = this.#keyCount(page);
      const isLeaf = page.pages.length === 0;
      // Items that come in order, as a queue's do, would otherwise leave every page half empty.
      const isLast = path.every((it) => it.at === lastPlace(it.page));
      const cut = isLeaf && isLast && count > this.shape.pageSize ? count - 1 : count >> 1;
      const key = this.#keyAt(page, cut);
      const right = this.#takeFrom(page, cut, cut + 1);
      if (!isLeaf) this.#removeKey(right, 0);
      // The root keeps its id, so its left half moves to a new page as well.
      if (depth === 0) page.pages = [this.pages.add(this.#takeFrom(page, 0, 0))];
      const above = depth === 0 ? { page, at: 0 } : path[depth - 1];
      this.#insertKey(above.page, above.at, key);
      above.page.pages.splice(above.at + 1, 0, this.pages.add(right));
    }
  }

  /** Moves the keys and items from one place on, and the pages from another, into a new page. */
  #takeFrom(page: Page, firstKey: number, firstPage: number): Page {
    const taken = this.shape.emptyPage();
    for (const { field } of this.#columns) taken[field] = page[field].splice(firstKey);
    taken.items = page.items.splice(firstKey);
    taken.pages = page.pages.splice(firstPage);
    return taken;
  }

  /** A page is removed when it is empty. Merging would rewrite neighbours, and so make more conflicts. */
  #remove(path: Step[]): Entry | undefined {
    const leaf = path.at(-1);
    const entry = this.#entryAt(leaf);
    if (!leaf || !entry) return undefined;
    this.#changes++;
    this.#removeKey(leaf.page, leaf.at);
    leaf.page.items = leaf.page.items.toSpliced(leaf.at, 1);
    for (let depth = path.length - 1; depth > 0; depth--) {
      const { id, page } = path[depth];
      if (page.items.length > 0 || page.pages.length > 0) break;
      this.pages.remove(id);
      const above = path[depth - 1];
      above.page.pages.splice(above.at, 1);
      this.#removeKey(above.page, Math.max(above.at - 1, 0));
    }
    this.#lower(path[0].page);
    return entry;
  }

  /** A root with one page below it takes that page's place, so a tree that has shrunk is shallow again. */
  #lower(root: Page): void {
    while (root.pages.length === 1) {
      const id = this.pages.idOf(root.pages[0]);
      Object.assign(root, this.#takeFrom(this.pages.get(id), 0, 0));
      this.pages.remove(id);
    }
  }
}
