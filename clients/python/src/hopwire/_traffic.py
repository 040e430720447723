"""Tells a slow link from a silent node, by the kernel's count of a connection's bytes.

TLS hands over only whole records, and a ping queues behind the client's own upload. So on a slow
link either can be long in coming while the request's own connection is never still.
"""

import socket
import struct
import sys
from contextvars import ContextVar
from typing import Any

import aiohttp
from aiohttp.connector import Connection

#: Linux's `tcp_info`, as far as the bytes that were acknowledged and those that were received.
_COUNTS = struct.Struct("=120xQQ")


class Traffic:
    """That of one request's connection."""

    def __init__(self, *, goes_once: bool = False) -> None:
        self.socket: Any = None
        self.goes_once = goes_once

    def count(self) -> int:
        """It stands still where the system does not tell."""
        if sys.platform != "linux" or self.socket is None:
            return 0
        try:
            info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _COUNTS.size)
            return sum(_COUNTS.unpack(info))
        except (OSError, struct.error):
            return 0


#: Set by the task that makes a request.
OF_THIS_TASK: ContextVar[Traffic] = ContextVar("traffic")


class Connector(aiohttp.TCPConnector):
    """aiohttp shows a request's connection only once the answer has begun."""

    async def connect(self, *given: Any, **named: Any) -> Connection:
        traffic = OF_THIS_TASK.get(None)
        if traffic and traffic.goes_once and traffic.socket:
            # aiohttp repeats a PUT or DELETE whose connection broke, and so would hide the doubt.
            raise aiohttp.ServerDisconnectedError
        connection = await super().connect(*given, **named)
        if connection.transport and traffic:
            traffic.socket = connection.transport.get_extra_info("socket")
        return connection
