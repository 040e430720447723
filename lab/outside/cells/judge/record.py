"""What a run left in its folder."""

import collections
import json


class Record:
    def __init__(self, folder):
        lines = lambda path: [json.loads(line) for line in open(path)]
        self.run, self.facts = json.loads((folder / "run.json").read_text()), collections.defaultdict(list)
        for fact in sorted((f for path in folder.glob("*.jsonl") for f in lines(path)), key=lambda f: f["t0"]):
            self.facts[fact["kind"]].append(fact)
        self.feed = lines(folder / "feed.json") if (folder / "feed.json").exists() else None

    def calls(self):
        return [fact for facts in self.facts.values() for fact in facts if "status" in fact]
