"""`abs` of the least `i32` gives that same negative number, and the transaction commits.

The SDK's guide says that an `i32` that overflows traps. With CONTROL=1 the program negates it instead, which does.
"""
import os
from cluster import dev, verdict
from tools import program

size = "amount < 0 ? -amount : amount" if os.environ.get("CONTROL") else "abs(amount)"
folder = program("""@object class Fee {
  size: i32 = 0;
  @create charge(amount: i32): void { this.size = %s; }
}""" % size)
with dev("--controllers", "1") as cluster:
    cluster.deploy(folder)
    cluster.send("fee:small", "charge", {"amount": -5})
    assert cluster.get("fee:small")[1]["fields"]["size"] == 5
    cluster.send("fee:least", "charge", {"amount": -2**31})
    status, fee = cluster.get("fee:least")
    assert status in (200, 404)
    verdict(status == 200, f"after a charge of {-2**31}, the fee is {fee.get('fields', 'not there')}")
