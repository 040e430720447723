"""With links of 100 ms and homed placement, cutting off one leader fails probes on all controllers for up to 4.8 s. F1 allows 2.5 s.

Runs the check from outside with the options that showed it. The seed does not fix the interleaving. Needs root.
"""
import os, re, subprocess, sys
from cluster import HOPWIRE, verdict

OPTIONS = "--workload cells --seed 12014 --seconds 70 --rest 4 --rate 100 --controllers 3 --link-delay 100ms --placement homed --faults one_node"

command = [sys.executable, f"{os.environ['PROJECT']}/lab/outside/check", "--hopwire", HOPWIRE, *OPTIONS.split()]
check = subprocess.run(command, stdout=subprocess.PIPE, text=True)
print(check.stdout)
rows = [line for line in check.stdout.splitlines() if re.match(r" +F1 +[\d,]+ facts", line)]
assert check.returncode in (0, 1) and rows, "F1 was not judged"
verdict("VIOLATED" in rows[0], " ".join(rows[0].split()))
