"""While two regions reach each other only through the third, `hopwire status` says nothing of it.

The operator does not learn that the loss of one more link would cut a region off.
"""
import re, time
from cluster import dev, verdict

with dev("--controllers", "1") as cluster:
    for here, there in (0, 1), (1, 0):
        names = [node["name"] for node in cluster.nodes if node["region"] == there]
        for node in cluster.nodes:
            if node["region"] == here:
                assert cluster.fetch(node, "PUT", "/v1/rehearsal/cuts", {"nodes": names})[0] == 200
    went_round = lambda node: re.search(rb'event="went_round"[^}]*} [1-9]', cluster.fetch(node, "GET", "/metrics")[1])
    deadline = time.time() + 60
    while not any(map(went_round, cluster.nodes)):
        assert time.time() < deadline, "no message went round"
        time.sleep(0.5)
    time.sleep(5)
    status = cluster.command("status")
    status.check_returncode()
    print(status.stdout)
    is_shown = re.search(r"\b(links?|round|detours?|through|reach)\b", status.stdout, re.IGNORECASE)
    verdict(not is_shown, f"messages go round a broken link, and the status {'shows' if is_shown else 'does not show'} it")
