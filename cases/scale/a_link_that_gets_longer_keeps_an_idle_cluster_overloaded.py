"""The round trip between regions grows for good, from 60 ms to 120 and 180, inside the 200 ms that the timeouts suit. A cluster with
processor to spare then answers `overloaded` to a large share of a steady load. It recovers by itself, but only after 30 s or more of that.

docs/errors.md: `overloaded` without a `limit` means that a controller has more work than it can finish (docs/promise-list.md, F6b and L5).
Two regions are restarted with a longer `link_delay`, which stands for a change of route, and the load begins 10 s after all are ready.
With CONTROL=1 the others are restarted after them too, so that the delays are the same but no node remembers the old ones.
"""
import os, time
from cluster import dev, verdict
from tools import bench, region, timeline

with dev("--link-delay", "30ms") as c:
    assert bench(c, "--scale", 0.01, "--load-only").wait() == 0
    far = c.dir / "far.toml"
    far.touch(0o600)
    far.write_text((c.dir / "cluster.toml").read_text().replace('"30ms"', '"90ms"'))
    for number in [1, 2, 1, 0] if os.environ.get("CONTROL") else [1, 2]:
        for node in region(c, number):
            c.kill(node)
            if number:
                node["command"] = [word.replace("cluster.toml", far.name) for word in node["command"]]
            c.start(node)
        assert all(c.ready(node) for node in c.nodes)
        time.sleep(2)
    time.sleep(8)
    assert bench(c, "--scale", 0.01, "--skip-load", "--rate", 1500, "--seconds", 40).wait() == 0
    in_time = [second["within_2s"] for second in timeline(c)]
    print("settled within 2 s, % by 5 s:", *(round(20 * sum(in_time[at:at + 5])) for at in range(0, len(in_time), 5)))
    share = sum(in_time[5:]) / len(in_time[5:])
    verdict(share < 0.98, f"from the 5th second of the load to the 40th, {share:.1%} of 1,500 a second settled within 2 s")
