// @ts-check
// A kind's objects, read from the API as far as they are wanted.

/** @import { Page } from "./answers.js" */
/** @import { Problem } from "./api.js" */

import { get } from "./api.js";

/** A node looks through a bounded number of ids for each page, and all of those may be destroyed. */
const REQUESTS_AT_ONCE_MAX = 10;
const [FIRST_LIMIT, LATER_LIMIT] = [100, 1000];
const CUT_EXPIRED = 410;

export class Listing {
  /** @type {Page["objects"]} */
  objects = [];
  /** @type {string | null} */
  at = null;
  isComplete = false;
  /** An index keeps a cut for only a minute. After that, the list goes on at a fresh one. */
  isAtOneCut = true;
  #path;
  #query;

  /**
   * @param {string} kind
   * @param {{ index?: string, is?: string, after?: string | null }} query
   */
  constructor(kind, query) {
    this.#path = `v1/kinds/${encodeURIComponent(kind)}/objects`;
    this.#query = query;
  }

  /**
   * It may stop short, and can then be called again.
   * @param {number} count
   */
  async readUpTo(count) {
    for (let requests = 0; requests < REQUESTS_AT_ONCE_MAX; requests++) {
      if (this.isComplete || this.objects.length >= count) return;
      const page = await this.#nextPage(requests ? LATER_LIMIT : FIRST_LIMIT);
      this.objects.push(...page.objects);
      this.isAtOneCut &&= page.at === (this.at ?? page.at);
      this.at = page.at;
      this.isComplete = page.next === null;
      this.#query.after = page.next;
    }
  }

  /**
   * @param {number} limit
   * @returns {Promise<Page>}
   */
  async #nextPage(limit) {
    try {
      return await get(this.#path, { ...this.#query, limit, at: this.at });
    } catch (problem) {
      if (/** @type {Problem} */ (problem).status !== CUT_EXPIRED) throw problem;
      return get(this.#path, { ...this.#query, limit });
    }
  }
}
