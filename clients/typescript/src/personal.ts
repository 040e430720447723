// Personal data, which is kept outside the record so that it can be erased.

import type { Value } from "./answers.js";
import type { Cluster } from "./cluster.js";
import { Rejected } from "./errors.js";
import { path } from "./http.js";
import { encodeVerbatim } from "./json.js";

/** What a program is given in place of the value. */
export type Reference = `personal:${string}`;

/** A person is `NAME@FIRM`, and a member may leave out its own firm. That name is kept for ever. */
export class Personal {
  readonly #cluster: Cluster;

  constructor(cluster: Cluster) {
    this.#cluster = cluster;
  }

  /**
   * Stores a value. `label` is new for each of that person's values, and a repeat answers the same
   * reference. `readers` are the other members that may read it.
   */
  async put(
    person: string,
    label: string,
    value: unknown,
    { readers = [] }: { readers?: readonly string[] | undefined } = {},
  ): Promise<Reference> {
    const answer = await this.#cluster.ask({
      method: "PUT",
      path: path(["personal", person, label]),
      headers: { "content-type": "application/json" },
      body: encodeVerbatim({ value, readers }),
      members: ["reference"],
    });
    return (answer as { reference: Reference }).reference;
  }

  /** The value behind a reference. Null if it was erased, or is not for this caller. */
  async get<Stored = Value>(reference: string): Promise<Stored | null> {
    const parts = /^personal:([^/]+)\/([^/]+)\/([^/]+)$/.exec(reference)?.slice(1);
    if (!parts) throw new TypeError("a reference is personal:NAME@FIRM/LABEL/HASH");
    const request = { path: path(["personal", ...parts]), members: ["reference", "value"] };
    try {
      return ((await this.#cluster.ask({ method: "GET", ...request })) as { value: Stored }).value;
    } catch (failure) {
      if (failure instanceof Rejected && failure.code === "not_found") return null;
      throw failure;
    }
  }

  /** Deletes all of a person's values for good, and answers how many. No more can be stored. */
  async erase(person: string): Promise<number> {
    const request = { path: path(["personal", person]), members: ["person", "deleted"] };
    const answer = await this.#cluster.ask({ method: "DELETE", ...request });
    return (answer as { deleted: number }).deleted;
  }
}
