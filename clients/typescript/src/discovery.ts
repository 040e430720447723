// Which of a cluster's nodes one client uses.

import { createHash } from "node:crypto";

/** Each costs a connection, and a cluster may have a thousand. */
const NODES_PER_REGION = 3;

export interface NodeList {
  nodes: { region: string; url: string; leaving: boolean }[];
}

/**
 * Each client ranks the nodes in an order of its own (rendezvous hashing). So clients spread evenly,
 * and a node that joins takes its share of them and moves no others.
 */
export function chooseUrls({ nodes }: NodeList, protocol: string, seed: string): string[] {
  const rank = (url: string) => createHash("sha256").update(seed).update(url).digest("hex");
  const taken = new Map<string, number>();
  // Behind a proxy that ends TLS, the token must not start to travel in the clear.
  return nodes
    .filter(({ url, leaving }) => !leaving && url.startsWith(protocol))
    .map((node) => ({ ...node, rank: rank(node.url) }))
    .sort((one, other) => one.rank.localeCompare(other.rank))
    .filter(({ region }) => {
      taken.set(region, (taken.get(region) ?? 0) + 1);
      return taken.get(region)! <= NODES_PER_REGION;
    })
    .map(({ url }) => new URL(url).origin);
}

/** If the cluster lists none of a client's URLs, they are a proxy's or a tunnel's. */
export function listsAny({ nodes }: NodeList, urls: string[]): boolean {
  return nodes.some(({ url }) => urls.includes(new URL(url).origin));
}
