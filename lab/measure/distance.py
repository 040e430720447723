"""Puts one process at a distance from servers on this machine, whichever URLs they give it.

A preloaded library sends its connections for 127.0.0.1 to 127.0.0.2, where a relay delays both directions.
"""

import asyncio
import contextlib
import functools
import multiprocessing
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

SHIM = r"""#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr *to, socklen_t length) {
  if (to->sa_family != AF_INET) return syscall(SYS_connect, socket, to, length);
  struct sockaddr_in relay = *(const struct sockaddr_in *)to;
  if (relay.sin_addr.s_addr == htonl(INADDR_LOOPBACK)) relay.sin_addr.s_addr = htonl(INADDR_LOOPBACK + 1);
  return syscall(SYS_connect, socket, &relay, length);
}"""


class End(asyncio.Protocol):
    """Passes what it receives to the `other` end, after the delay."""

    def __init__(self, delay: float, other: "End | None" = None) -> None:
        self.delay, self.other = delay, other
        self.outgoing: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.sender = asyncio.create_task(self.send(transport))

    async def send(self, transport: asyncio.Transport) -> None:
        while not transport.is_closing():
            due, data = await self.outgoing.get()
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            if data:
                transport.write(data)
            else:
                transport.close()

    def data_received(self, data: bytes) -> None:
        assert self.other
        self.other.outgoing.put_nowait((time.monotonic() + self.delay, data))

    def connection_lost(self, exc: Exception | None) -> None:
        self.data_received(b"")


def relay(port: int, delay: float) -> None:
    def accept(loop: asyncio.AbstractEventLoop) -> End:
        near = End(delay)
        near.other = far = End(delay, near)
        connecting = loop.create_task(loop.create_connection(lambda: far, "127.0.0.1", port))
        connecting.add_done_callback(lambda it: it.exception() and far.connection_lost(None))
        return near

    async def serve() -> None:
        loop = asyncio.get_running_loop()
        server = await loop.create_server(functools.partial(accept, loop), "127.0.0.2", port)
        await server.serve_forever()

    asyncio.run(serve())


@contextlib.contextmanager
def from_ports(ports: list[int], delay: float) -> Iterator[dict[str, str]]:
    """Gives the environment for a process that is `delay` seconds from each port, each way."""
    relays = [multiprocessing.Process(target=relay, args=(port, delay), daemon=True) for port in ports]
    with tempfile.TemporaryDirectory() as scratch:
        shim = Path(scratch, "distance.so")
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
        for process in relays:
            process.start()
        try:
            yield {"LD_PRELOAD": str(shim)}
        finally:
            for process in relays:
                process.terminate()
