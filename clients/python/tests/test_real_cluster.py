"""Both clients against real processes, with TLS."""

import asyncio
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from dev_cluster import DevCluster, dev_cluster

from hopwire import Aborted, AsyncClient, Client, Committed, Refused, Rejected

#: Odd and above 2^53, so no float can hold them.
AMOUNT = 2**53 + 1
FORTUNE = 2**63 - 1
PAYERS, PAYMENTS_EACH = 16, 10


@pytest.fixture(scope="module")
def cluster() -> Iterator[DevCluster]:
    with dev_cluster("--tls") as cluster:
        yield cluster


@pytest.fixture
def client(cluster: DevCluster) -> Iterator[Client]:
    with Client(cluster.urls, cluster.token, ca=cluster.ca) as client:
        yield client


@pytest.fixture
def distant() -> Iterator[DevCluster]:
    """The delay keeps commits in flight, so that a fault loses the answers to some."""
    with dev_cluster("--tls", "--link-delay", "20ms") as cluster:
        yield cluster


def test_a_payment_is_exact_in_every_way_of_reading_it(client: Client) -> None:
    client.send("account:rich", "open", {"balance": FORTUNE})
    client.send("account:poor", "open", {"balance": 0})
    before = client.now()
    paid = client.send("account:rich", "pay", {"to": "account:poor", "amount": AMOUNT}, key="a/b ?")

    now, then = client.get("account:rich"), client.get("account:rich", at=before)
    assert [each and each.fields["balance"] for each in (now, then)] == [FORTUNE - AMOUNT, FORTUNE]
    assert [entry.request for entry in client.history("account:poor", after=1)] == ["a/b ?"]
    assert client.receipt("account:rich", "a/b ?") == paid
    assert client.receipt("account:rich", "a/b ?", caller="operator", role="operator") == paid
    assert client.receipt("account:rich", "a/b ?", caller="acme") is None
    [fed] = client.feed(after=before)
    assert (fed.history_id, fed.arguments["amount"]) == (paid.history_id, AMOUNT)
    assert {entry.object for entry in fed.entries} == {"account:rich", "account:poor"}
    listed = {each.id: each.fields["balance"] for each in client.list("account", at=before)}
    assert (listed["account:rich"], listed["account:poor"]) == (FORTUNE, 0)
    assert client.send("account:poor", "statement").result == AMOUNT


def test_lists_and_the_feed_go_on_past_a_page(client: Client) -> None:
    before, names = client.now(), [f"account:many-{number:04}" for number in range(1100)]
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(lambda name: client.send(name, "open", {"balance": 1}), names))
    assert [each.id for each in client.list("account") if "many" in each.id] == names
    assert sorted(each.object for each in client.feed(after=before)) == names


def test_the_feed_of_some_kinds_can_be_followed(client: Client) -> None:
    before = client.now()
    first = client.send("account:followed", "open", {"balance": 1})
    feed = client.feed(after=before, kinds=["account", "escrow"], follow=True)
    assert next(feed).history_id == first.history_id
    second = client.send("account:followed-too", "open", {"balance": 1})
    assert next(feed).history_id == second.history_id
    assert list(client.feed(after=before, kinds=["escrow"])) == []


def test_refusals_and_rejections_are_raised_and_absence_is_none(client: Client) -> None:
    with pytest.raises(Refused) as refusal:
        client.send("account:owing", "open", {"balance": -1}, key="once")
    with pytest.raises(Refused) as stored:
        client.receipt("account:owing", "once")
    assert stored.value.history_id == refusal.value.history_id
    with pytest.raises(Rejected, match="key_reused"):
        client.send("account:owing", "open", {"balance": 1}, key="once")
    assert client.get("account:owing") is None
    assert client.receipt("account:owing", "never") is None


def test_a_dated_id_can_be_created_and_an_old_one_cannot(client: Client) -> None:
    fresh = client.dated_id("account", "brief@acme")
    client.send(fresh, "open", {"balance": 1})
    assert fresh.startswith("account:~")
    assert client.get(fresh)
    with pytest.raises(Refused, match="id_too_old"):
        client.send("account:~1000-brief@acme", "open", {"balance": 1})


def test_text_is_sent_as_utf8_and_takes_no_more_of_the_limit(client: Client) -> None:
    instrument = "é" * 100_000
    client.send("account:accented", "open", {"balance": 0, "instrument": instrument})
    found = client.get("account:accented")
    assert found
    assert found.fields["instrument"] == instrument
    with pytest.raises(Rejected, match="malformed_json"):
        client.send("account:halved", "open", {"balance": 0, "instrument": "\ud800"})


def test_a_node_that_no_trusted_authority_vouches_for_is_sent_nothing(cluster: DevCluster) -> None:
    client = Client(cluster.urls[0], cluster.token, patience=0)
    with client, pytest.raises(Aborted, match="certificate"):
        client.send("account:secret", "open", {"balance": 1})


def assert_each_applied_once(cluster: DevCluster, commits: list[Committed]) -> None:
    with Client(cluster.urls, cluster.token, ca=cluster.ca) as client:
        entries = list(client.history("account:payee", after=1))
        found = sorted((entry.request, entry.history_id) for entry in entries)
        assert found == sorted((commit.key, commit.history_id) for commit in commits)
        paid = PAYERS * PAYMENTS_EACH * AMOUNT
        balances = {each.id: each.fields["balance"] for each in client.list("account")}
        assert balances == {"account:payer": FORTUNE - paid, "account:payee": paid}


def gateways(cluster: DevCluster) -> list[str]:
    """Whichever of the first two the client prefers, it loses it. Each leads a controller."""
    return [cluster.node(name)["url"] for name in ("east-2", "west-1", "north-1")]


def test_threads_pay_exactly_once_while_their_node_is_killed(distant: DevCluster) -> None:
    commits: list[Committed] = []

    def pay(_: int) -> None:
        for _ in range(PAYMENTS_EACH):
            arguments = {"to": "account:payee", "amount": AMOUNT}
            commits.append(client.send("account:payer", "pay", arguments))

    def strike() -> None:
        for name, count in (("east-2", 30), ("west-1", 90)):
            while len(commits) < count and not all(payer.done() for payer in payers):
                client.now()
            distant.signal(name, signal.SIGKILL)

    with Client(gateways(distant), distant.token, ca=distant.ca, follow_nodes=False) as client:
        client.send("account:payer", "open", {"balance": FORTUNE})
        client.send("account:payee", "open", {"balance": 0})
        with ThreadPoolExecutor(PAYERS) as threads:
            payers = [threads.submit(pay, number) for number in range(PAYERS)]
            strike()
        for payer in payers:
            payer.result()
    assert_each_applied_once(distant, commits)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_tasks_pay_exactly_once_while_their_node_is(distant: DevCluster, fault: int) -> None:
    commits: list[Committed] = []
    victims = {30: "east-2", 90: "west-1"}

    async def pay(client: AsyncClient) -> None:
        for _ in range(PAYMENTS_EACH):
            arguments = {"to": "account:payee", "amount": AMOUNT}
            commits.append(await client.send("account:payer", "pay", arguments))
            if victim := victims.get(len(commits)):
                distant.signal(victim, fault)

    async def run() -> None:
        # A timeout beyond its patience: only noticing the silence can save a send.
        client = AsyncClient(
            gateways(distant), distant.token, ca=distant.ca, timeout=60, follow_nodes=False
        )
        async with client:
            await client.send("account:payer", "open", {"balance": FORTUNE})
            await client.send("account:payee", "open", {"balance": 0})
            await asyncio.gather(*(pay(client) for _ in range(PAYERS)))

    try:
        asyncio.run(run())
    finally:
        # What a paused node was sent, it now acts on.
        for victim in victims.values() if fault == signal.SIGSTOP else ():
            distant.signal(victim, signal.SIGCONT)
    assert_each_applied_once(distant, commits)


def test_a_client_that_follows_the_nodes_outlives_the_only_one_that_it_was_given() -> None:
    with dev_cluster("--tls") as cluster:
        url = cluster.node("east-2")["url"]
        with Client(url, cluster.token, ca=cluster.ca, follow_nodes=True) as client:
            client.send("account:payer", "open", {"balance": 5})
            client.send("account:payee", "open", {"balance": 0})
            cluster.signal("east-2", signal.SIGKILL)
            client.send("account:payer", "pay", {"to": "account:payee", "amount": 5})


def test_the_clusters_authority_need_not_be_a_root() -> None:
    with (
        dev_cluster("--tls", "--nodes", "3", under_a_root=True) as cluster,
        Client(cluster.urls, cluster.token, ca=cluster.ca) as client,
    ):
        assert client.get("account:none") is None
