"""A generated client. `mypy` checks this file too, and objects to an `ignore` that is unused."""

import asyncio
import signal
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from itertools import islice
from typing import assert_type

import pytest
from dev_cluster import DevCluster, dev_cluster
from sampler_api import Api, AsyncApi, Deal, DealTerms, DealTermsFills, Note, OddOne

from hopwire import AsyncClient, Client, Line, Refused, Rejected, Search, typed

NOON = datetime(2027, 1, 8, 12, 0, 0, 1000, timezone(timedelta(hours=2)))
FILL = DealTermsFills(at=NOON, price=Decimal("1E-30"))
TERMS = DealTerms(side="buy", quantity=3, fees={"é": -(2**127)}, fills=[FILL], due_at=NOON)


@pytest.fixture(scope="module")
def cluster() -> Iterator[DevCluster]:
    with dev_cluster("--controllers", "1", "--nodes", "3") as cluster:
        cluster.deploy_sampler()
        yield cluster


@pytest.fixture
def api(cluster: DevCluster) -> Iterator[Api]:
    with Client(cluster.urls, cluster.token) as client:
        yield Api(client)


def test_a_collection_shows_its_root_and_its_items_only_through_a_query(api: Api) -> None:
    ladder, dearer = api.ladder("1"), replace(FILL, price=Decimal(10))
    ladder.begin(fills=[FILL, dearer])
    found = ladder.get()
    assert found is not None
    assert found.fields.fills.root is not None
    assert found.fields.terms.root is None
    assert ladder.best().result == [dearer, FILL]


def test_a_statement_has_exact_amounts_in_either_order(api: Api, cluster: DevCluster) -> None:
    deal = api.deal("stated@acme")
    deal.strike(firm="acme", terms=TERMS)
    for amount in (2**62 + 1, -3):
        deal.pay(amount=amount)
    with Client(cluster.urls, cluster.token) as client:
        newest_first = list(client.statement("deal:stated@acme", descending=True))
        assert list(client.statement("deal:stated@acme")) == newest_first[::-1]
    assert [entry.lines for entry in newest_first] == [
        (Line("paid", -3, 2**62 - 2, "pay", None, "é"),),
        (Line("paid", 2**62 + 1, 2**62 + 1, "pay", None, "é"),),
        (),
    ]


def test_personal_data_is_read_by_its_reference_until_it_is_erased(
    api: Api, cluster: DevCluster
) -> None:
    value = {"full_name": "Zoë", "number": 2**62 + 1}
    with Client(cluster.urls, cluster.token) as client:
        api.customer("k1").enrol(details=client.personal.put("k1@acme", "1", value, readers=["b"]))
        found = api.customer("k1").get()
        assert found is not None
        assert client.personal.get(found.fields.details) == value
        assert client.personal.erase("k1@acme") == 1
        assert client.personal.get(found.fields.details) is None
        with pytest.raises(Rejected, match="erased"):
            client.personal.put("k1@acme", "2", value)


def test_every_type_comes_back_as_it_was_sent(api: Api) -> None:
    deal = api.deal("1@acme")
    struck = deal.strike(firm="acme", terms=TERMS)
    assert assert_type(deal.pay(amount=2**62).result, DealTerms) == TERMS
    assert deal.pay(key="once").history_id == deal.pay(key="once").history_id
    expected = Deal(firm="acme", terms=TERMS, paid=2**62 + 1, room=0)
    found = api.deal("deal:1@acme").get()
    assert found is not None
    assert found.fields == expected
    assert next(deal.history()).fields == replace(expected, paid=0)
    assert next(deal.history()).time == struck.committed_at
    assert expected in [listed.fields for listed in api.deal.list()]

    queried = deal.fills_since(since=NOON, at=struck.history_id)
    assert (queried.result, queried.at) == ([FILL], struck.history_id)
    assert abs(queried.time - datetime.now(UTC)) < timedelta(hours=1)
    with pytest.raises(Refused, match="no_fills"):
        deal.fills_since(since=NOON + timedelta(milliseconds=1))


def test_defaults_and_awkward_names_are_those_of_the_program(api: Api) -> None:
    odd = api.odd_one("a")
    odd.get_()
    assert [entry.fields for entry in odd.history()] == [OddOne()]
    assert (OddOne().a_b, OddOne().a_b_, OddOne().n2_way) == ("first", "second", "é")
    assert odd.list_().result == [1, 2, None]
    assert odd.list_(key=4, at_=5, self_=6).result == [4, 5, 6]


def test_a_mistake_is_found_by_the_type_checker_and_is_never_sent_as_something_else(
    api: Api,
) -> None:
    deal = api.deal("2@acme")
    with pytest.raises(Rejected, match="price"):
        deal.strike(firm="", terms=replace(TERMS, fills=[DealTermsFills(at=NOON, price=0.1)]))  # type: ignore[arg-type]
    with pytest.raises(Rejected, match="side"):
        deal.strike(firm="", terms=DealTerms(side="hold", quantity=1))  # type: ignore[arg-type]
    with pytest.raises(ValueError, match="no time zone"):
        deal.fills_since(since=datetime(2027, 1, 8))
    with pytest.raises(Rejected, match="invalid_id"):
        api.deal("odd_one:a").get()


def test_an_answer_of_another_type_than_was_generated_is_not_passed_on(cluster: DevCluster) -> None:
    with Client(cluster.urls, cluster.token) as client:
        client.send("odd_one:b", "get")
        with pytest.raises(typed.OutOfDate, match="firm is missing"):
            typed.Handle(client, "odd_one:b", Deal).get()


def test_the_default_of_a_field_that_was_renamed_is_not_passed_off_as_its_value() -> None:
    @dataclass
    class Account:
        frozen: bool = False

    with pytest.raises(typed.OutOfDate, match="frozen is missing"):
        typed._decoded(Account, {"is_frozen": True}, None)


def test_an_earlier_versions_result_may_lack_a_member_that_has_a_default() -> None:
    @dataclass
    class Paid:
        left: int
        fee: int | None = None

    assert typed._decoded(Paid, {"left": 90}, None) == Paid(left=90)


def test_no_time_is_stored_that_python_cannot_read(api: Api) -> None:
    deal, first = api.deal("earliest@acme"), datetime.min.replace(tzinfo=UTC)
    with pytest.raises(Rejected, match="dueAt"):
        deal.strike(firm="acme", terms=replace(TERMS, due_at=first.replace(tzinfo=NOON.tzinfo)))
    deal.strike(firm="acme", terms=replace(TERMS, due_at=first))
    assert deal.pay().result.due_at == first


@pytest.mark.parametrize("text", ["007", "1_000", " 7"])
def test_a_later_versions_text_is_not_rewritten_as_an_integer(text: str) -> None:
    with pytest.raises(typed.OutOfDate):
        typed._decoded(int, text, None)


def test_the_client_for_asyncio_is_the_same(cluster: DevCluster) -> None:
    async def use() -> None:
        async with AsyncClient(cluster.urls, cluster.token) as client:
            deal, terms = AsyncApi(client).deal("3@acme"), DealTerms(side="sell", quantity=1)
            await deal.strike(firm="acme", terms=terms)
            since = datetime(1970, 1, 1, tzinfo=UTC)
            assert (await deal.fills_since(since=since)).result == terms.fills
            assert [it.fields and it.fields.terms async for it in deal.history()] == [terms]

    asyncio.run(use())


def test_an_index_is_paged_through_at_one_cut(api: Api) -> None:
    times = [NOON + timedelta(days=day) for day in range(5)]
    for day, at in enumerate(times):
        api.note(f"{day}@bolt").write(firm="bolt", at=at)
    search = Search(start=times[1], stop=times[4], descending=True, limit=2)
    first = api.note.by_time("bolt", **search)
    api.note("late@bolt").write(firm="bolt", at=times[1])
    search.update({"after": first.next, "at": first.at})
    rest = api.note.by_time("bolt", **search)
    assert [it.fields.at for it in first.objects + rest.objects] == times[3:0:-1]
    assert [it.id for it in api.note.by_time("bolt", NOON).objects] == ["note:0@bolt"]


def test_a_slow_watcher_gets_each_change_once_though_its_node_is_killed() -> None:
    with dev_cluster() as cluster, Client(cluster.urls, cluster.token) as writer:
        cluster.deploy_sampler()
        start, names = writer.now(), [f"note:{number}" for number in range(150)]
        with Client(cluster.urls[:2], cluster.token, follow_nodes=False) as client:
            api = Api(client)
            events = api.note.watch(api.deal, after=start, member="acme")
            changes, seen = (entry for event in events for entry in event.entries), []
            for number, name in enumerate(names):
                Api(writer).note(name).write(firm="acme", at=NOON)
                if number < 10:
                    seen.append(next(changes))
                if number == 100:
                    cluster.signal(cluster.nodes[0]["name"], signal.SIGKILL)
            Api(writer).deal("last").strike(firm="acme", terms=TERMS)
            seen += islice(changes, 141)
            assert [it.object for it in seen] == [*names, "deal:last"]
            assert assert_type(seen[0].fields, Note | Deal | None) == Note(firm="acme", at=NOON)
            with pytest.raises(Rejected, match="not_watched"):
                next(api.odd_one.watch(member="acme"))


def test_a_time_stands_for_the_cut_just_before_it(api: Api) -> None:
    deal = api.deal("4@acme")
    deal.strike(firm="acme", terms=TERMS)
    struck = next(deal.history()).time.astimezone(NOON.tzinfo)
    after = struck + timedelta(milliseconds=1)
    assert [deal.get(at=at) is None for at in (date(2020, 1, 1), struck, after)] == [
        True,
        True,
        False,
    ]
    assert [entry.time for entry in deal.history(start=struck, stop=after)] == [struck]
    assert [*deal.history(start=after), *deal.history(stop=struck)] == []
    assert deal.fills_since(since=NOON, at=after).result == [FILL]
