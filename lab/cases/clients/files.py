"""Files of sends."""

import json
import os


def openings(cluster, count, first=0):
    """A file that opens so many accounts."""
    path = cluster.dir / "sends.json"

    def opening(n):
        return {
            "object": f"account:a{n}",
            "message": "open",
            "arguments": {"balance": n},
            "key": os.urandom(16).hex(),
        }

    path.write_text(json.dumps([opening(n) for n in range(first, first + count)]))
    return path
