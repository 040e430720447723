"""For a 200 that is not a node's, the Python client's `send` raises a bare `TypeError`, with no key, and tries no other node.

Its README says that a send ends in a commit or a `HopwireError`, and that `Unknown` carries the key to resend with (docs/promise-list.md, O18).
Here a proxy passes the payment on, and then answers 200 {"status": "maintenance"}. The caller cannot resend it safely.
"""
import os, subprocess
from cluster import dev, verdict
from tools import PROJECT, python_with

SCRIPT = """
import asyncio, sys
from aiohttp import ClientSession, web
from hopwire import AsyncClient, HopwireError

async def main(url, token):
    async def forward(request):
        async with ClientSession() as session:
            await session.post(url + request.path, data=await request.read(), headers=request.headers)
        return web.json_response({"status": "maintenance"})
    proxy = await asyncio.get_running_loop().create_server(web.Server(forward), "127.0.0.1", 0)
    async with AsyncClient([f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}", url], token, patience=5) as client:
        try:
            print("returned", await client.send("account:acme", "pay", dict(to="account:bolt", amount=250)))
        except Exception as error:
            print("raised" if isinstance(error, HopwireError) else "crashed with", repr(error))

asyncio.run(main(*sys.argv[1:]))
"""
python = python_with("aiohttp")
with dev("--controllers", "1") as cluster:
    for name, balance in (("acme", 1000), ("bolt", 0)):
        assert cluster.send(f"account:{name}", "open", {"balance": balance})[0] == 200
    source = {**os.environ, "PYTHONPATH": str(PROJECT / "clients/python/src"), "PYTHONDONTWRITEBYTECODE": "1"}
    said = subprocess.check_output([python, "-c", SCRIPT, cluster.node("c0-a")["url"], cluster.token], env=source, text=True, timeout=60).strip()
    verdict(said.startswith("crashed"), f"send {said}, and the payee has {cluster.get('account:bolt')[1]['fields']['balance']}")
