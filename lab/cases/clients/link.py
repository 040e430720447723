"""A link of a fixed speed between a cluster and a far machine, which is a network of its own that reaches nothing else.

It loses nothing.
"""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import time

URL = "http://127.0.0.1:900"


@contextlib.contextmanager
def far_machine(cluster, megabits):
    """Gives a function that runs a command there, and returns the finished process."""
    path, port = tempfile.mkdtemp() + "/link", cluster.node("c0-a")["url"].rsplit(":", 1)[1]
    near = subprocess.Popen([sys.executable, __file__, "near", path, port, str(megabits)])
    time.sleep(1)

    def run(*words, token=cluster.token):
        command = ["unshare", "--net", sys.executable, __file__, "far", path, *map(str, words)]
        access = {"HOPWIRE_URL": URL, "HOPWIRE_TOKEN": token}
        return subprocess.run(command, env=os.environ | access, capture_output=True, text=True, timeout=400)

    try:
        yield run
    finally:
        near.kill()


def relay(connect, megabits=None):
    free_at = [0, 0]

    async def pump(reader, writer, way):
        with contextlib.suppress(OSError):
            while data := await reader.read(4096):
                if megabits:
                    free_at[way] = max(free_at[way], time.monotonic() - 0.02) + len(data) * 8e-6 / megabits
                    await asyncio.sleep(free_at[way] - time.monotonic())
                writer.write(data)
                await writer.drain()
        writer.close()

    async def serve(reader, writer):
        with contextlib.suppress(asyncio.CancelledError):
            back, onward = await connect()
            await asyncio.gather(pump(reader, onward, 0), pump(back, writer, 1))

    return serve


async def near(path, port, megabits):
    async def connect():
        link = socket.socket()
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        link.connect(("127.0.0.1", int(port)))
        return await asyncio.open_connection(sock=link, limit=4096)

    await (await asyncio.start_unix_server(relay(connect, float(megabits)), path)).serve_forever()


async def far(path, *words):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    await asyncio.start_server(relay(lambda: asyncio.open_unix_connection(path)), "127.0.0.1", 900)
    os._exit(await (await asyncio.create_subprocess_exec(*words)).wait())


if __name__ == "__main__":
    asyncio.run({"near": near, "far": far}[sys.argv[1]](*sys.argv[2:]))
