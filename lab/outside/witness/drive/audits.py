"""Runs the audit commands as an auditor would, and records what they say."""

import json
import os
import subprocess
import tempfile


class Auditor:
    def __init__(self, hopwire, stage, recorder):
        self._hopwire, self._stage, self._recorder = hopwire, stage, recorder

    def keep_digest(self, cut):
        return self._run("kept_digest", "digest", "--to", cut).get("digest")

    def audit(self, cut, kept):
        against = ["--against", kept] if kept else []
        self._run("audit", "audit", "--to", cut, "--sum", "cell.balance", *against)
        for replica in "abc":
            self._run("replica_digest", "digest", "--to", cut, "--replica", replica)
        with tempfile.TemporaryDirectory() as folder:
            self._run("export", "export", f"{folder}/export", "--to", cut)
            self._run("export_audit", "audit", "--export", f"{folder}/export")

    def _run(self, purpose, *arguments):
        cluster = {"HOPWIRE_URL": ",".join(self._stage.urls), "HOPWIRE_TOKEN": self._stage.tokens["auditor"]}
        command = [self._hopwire, *arguments, "--json", "--patience", "60s"]
        done = subprocess.run(command, env={**os.environ, **cluster}, capture_output=True, text=True)
        body = json.loads(done.stdout) if done.stdout.startswith("{") else {}
        event = {"purpose": purpose, "arguments": arguments, "exit": done.returncode, "error": done.stderr[-500:]}
        self._recorder.write({"op": "command", **event, "body": body})
        return body
