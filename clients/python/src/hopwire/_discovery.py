"""Which of a cluster's nodes one client uses."""

from collections import Counter
from hashlib import sha256
from typing import Any

from yarl import URL

#: Each costs a connection, and a cluster may have a thousand.
_NODES_PER_REGION = 3


def choose_urls(nodes: list[dict[str, Any]], scheme: str, seed: bytes) -> list[str]:
    """Each client ranks the nodes in an order of its own (rendezvous hashing).

    So clients spread evenly, and a node that joins takes its share of them and moves no others.
    """
    chosen, taken = [], Counter[str]()
    for node in sorted(nodes, key=lambda node: sha256(seed + node["url"].encode()).digest()):
        url, region = URL(node["url"]), node["region"]
        # Behind a proxy that ends TLS, the token must not start to travel in the clear.
        if not node["leaving"] and url.scheme == scheme and taken[region] < _NODES_PER_REGION:
            taken[region] += 1
            chosen.append(str(url.origin()))
    return chosen


def lists_any(nodes: list[dict[str, Any]], urls: list[str]) -> bool:
    """If the cluster lists none of a client's URLs, they are a proxy's or a tunnel's."""
    return any(str(URL(node["url"]).origin()) in urls for node in nodes)
