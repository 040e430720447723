"""What the final feed says of any cut."""

from bisect import bisect_right
from collections import defaultdict
from datetime import datetime


def milliseconds(date: str) -> int:
    return round(datetime.fromisoformat(date).timestamp() * 1000)


def cut_of(place: str) -> str:
    """A date means the cut just before it. An identifier begins with its nanoseconds."""
    return f"{milliseconds(place) * 10**6 - 1:016x}{'f' * 16}" if ":" in place else place


def readers(fields: dict | None) -> set[str]:
    fields = fields or {}
    return {fields["firm"]} if "firm" in fields else set(fields.get("parties", []))


def may_read(firm: str, fields: dict | None) -> bool:
    return bool(readers(fields) & {firm, "*"})


class Past:
    def __init__(self, feed: list[dict]) -> None:
        self.feed, self.histories, self._audiences = feed, defaultdict(list), {}
        for transaction in feed:
            for entry in transaction["entries"]:
                history = self.histories[entry["object"]]
                state = history[-1] if entry["change"] == "destroyed" and history else entry
                self._audiences[entry["object"], entry["seq"]] = readers(state["fields"])
                history.append({**entry, "history_id": transaction["history_id"]})

    def entry(self, object: str, cut: str) -> dict:
        history = self.histories.get(object, [])
        count = count_through(history, cut)
        return history[count - 1] if count else {"fields": None}

    def balances(self, purses: list[str], cut: str) -> list[int]:
        return [(self.entry(purse, cut)["fields"] or {"balance": 0})["balance"] for purse in purses]

    def goes_to(self, firm: str, entry: dict) -> bool:
        return bool(self._audiences.get((entry["object"], entry["seq"]), set()) & {firm, "*"})

    def changes(self, firm: str, after: str, through: str) -> list[tuple[str, list[tuple]]]:
        span = self.feed[count_through(self.feed, after) : count_through(self.feed, through)]
        own = ((each["history_id"], [it for it in each["entries"] if self.goes_to(firm, it)]) for each in span)
        return [(identifier, essence(entries)) for identifier, entries in own if entries]

    def listing(self, walk: dict, cut: str) -> list[tuple]:
        entries = (self.entry(object, cut) for object in self.histories if object.startswith(walk["kind"]))
        found = [entry for entry in entries if walk["name"] in readers(entry["fields"]) and matches(walk, entry)]
        found.sort(key=lambda entry: (entry["fields"].get("rank", 0), entry["object"]), reverse=walk["order"] == "desc")
        return [(entry["object"], entry["seq"], entry["history_id"], entry["fields"]) for entry in found]


def count_through(items: list[dict], cut: str) -> int:
    return bisect_right(items, cut, key=lambda item: item["history_id"])


def essence(entries: list[dict]) -> list[tuple]:
    ordered = sorted(entries, key=lambda entry: entry["object"])
    return [(entry["object"], entry["seq"], entry["change"], entry["fields"]) for entry in ordered]


def matches(walk: dict, entry: dict) -> bool:
    fields = entry["fields"]
    return walk["kind"] == "purse" or (
        (walk["index"] == "all" or fields["status"] == "open")
        and (walk["home"] is None or entry["object"].endswith("@" + walk["home"]))
        and (walk["from"] is None or fields["rank"] >= walk["from"])
        and (walk["to"] is None or fields["rank"] < walk["to"])
    )
