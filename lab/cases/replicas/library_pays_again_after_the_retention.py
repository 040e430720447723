"""The Python client sends a payment under a key of the caller's, and does so again after the retention.
CONTROL=1 makes the client with `keep_keys`."""

import os
import pathlib
import subprocess
import time

from cluster import verdict
from machines import init

PROJECT = pathlib.Path(os.environ["PROJECT"])
SCRIPT = f"""
from hopwire import Client
with Client(keep_keys={bool(os.environ.get("CONTROL"))}) as client:
    client.send("account:a", "pay", {{"to": "account:b", "amount": 10}}, key="invoice-17")
"""
cluster = init("--nodes", 3, "--controllers", 1, "--receipt-retention", "60s").up().tallyhall(a=1000, b=0, c=0)
access = {"HOPWIRE_URL": cluster.nodes[0]["url"], "HOPWIRE_TOKEN": cluster.token}
environment = {**os.environ, **access, "PYTHONPATH": str(PROJECT / "clients/python/src")}
pay = [PROJECT / "target/test-venv/bin/python", "-c", SCRIPT]

subprocess.run(pay, env=environment, check=True)
for _ in range(100):
    time.sleep(1)
    cluster.pay("a", "c")
subprocess.run(pay, env=environment, check=False)
verdict(cluster.balance("b") > 10, f"the payee of one invoice of 10 has {cluster.balance('b')}")
