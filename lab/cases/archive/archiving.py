"""A cluster of three nodes that archives to a bucket, and drops its own copies."""

import contextlib
import pathlib
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator

from bucket import Bucket
from cluster import HOPWIRE, Cluster


def launch(folder: pathlib.Path, *flags: str) -> subprocess.Popen[bytes]:
    (folder / "dev.json").unlink(missing_ok=True)
    parent = subprocess.Popen([HOPWIRE, "dev", "--dir", folder, "--threads", "2", *flags], stdout=subprocess.DEVNULL)
    deadline = time.time() + 90
    while not (folder / "dev.json").exists():
        assert parent.poll() is None and time.time() < deadline, "hopwire dev did not come up"
        time.sleep(0.1)
    time.sleep(0.2)
    return parent


@contextlib.contextmanager
def archiving(*flags: str) -> Iterator[tuple[Cluster, Bucket]]:
    bucket = Bucket()
    with tempfile.TemporaryDirectory() as scratch:
        folder = pathlib.Path(scratch, "cluster")
        parent = launch(folder, "--nodes", "3", "--archive", "s3://history/old", *flags)
        try:
            parent.terminate()
            parent.wait()
            text = (folder / "cluster.toml").read_text()
            for name, value in ("seal_every", '"1s"'), ("close_index_every", '"2s"'), ("drop_local_copies", "true"):
                text, count = re.subn(f"(?m)^{name} = .*", f"{name} = {value}", text)
                assert count == 1, name
            (folder / "cluster.toml").write_text(text)
            parent = launch(folder)
            yield Cluster(folder), bucket
        finally:
            parent.terminate()
            parent.wait()


def token(cluster: Cluster, role: str, name: str) -> str:
    return str(cluster.ask("POST", "/v1/tokens", {"role": role, "names": [name]})[1]["tokens"][0]["token"])
