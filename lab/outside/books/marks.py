"""A transaction is read many times in a run, so the record keeps only a short mark of each reading."""

import hashlib
import json


def mark(transaction: dict) -> list[str]:
    digest = hashlib.sha256(json.dumps(transaction, sort_keys=True).encode()).hexdigest()
    return [transaction["history_id"], digest[:16]]
