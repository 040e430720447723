"""Every promise that a record can be held against. lab/outside/README.md lists those that it cannot."""

from dataclasses import dataclass
from typing import Callable

from verdicts import Verdicts

from . import access, contention, deployments, letters, reads, reshaping, service, timing, transactions


@dataclass(frozen=True)
class Promise:
    name: str
    rows: str  # Of lab/outside/promise-list.md.
    method: str
    check: Callable


PROMISES = [
    Promise(
        "Saved means saved", "P1",
        "After all faults, each acknowledged request still has its receipt, and each commit its entries",
        transactions.saved,
    ),
    Promise(
        "All or nothing", "P2",
        "Each transaction has exactly the entries that a model gives it. Every listing sums to the opening money",
        transactions.all_or_nothing,
    ),
    Promise(
        "Serializable in identifier order", "P3a",
        "The model runs each commit alone at its identifier, and gets the same result and the same fields",
        transactions.serial_order,
    ),
    Promise(
        "An exact read beside adds is true", "P3a",
        "Read-only transactions over one to three tallies, which others keep adding to, get the model's values",
        transactions.exact_reads,
    ),
    Promise(
        "Two hot objects change as one", "P2 P3a",
        "Rewrites of two hot objects on different controllers, taken in either order, end as the model does",
        transactions.tangles,
    ),
    Promise(
        "No update to a small object is lost", "P3a",
        "Objects of three states, on different controllers, are rewritten alone and together as the model does",
        contention.small_objects,
    ),
    Promise(
        "A linked queue stays whole", "P3a",
        "A counter names each link. Takers follow links, destroy them and rewrite whom they name, as the model does",
        contention.linked_queues,
    ),
    Promise(
        "A tally keeps its bounds", "P3a P7",
        "Adds to three tallies of 0 to 16 fit, or are refused, exactly where the model says",
        contention.tallies_at_bounds,
    ),
    Promise(
        "Many objects are read as one", "L3",
        "300 are read together, with and without the hint, now and at a cut, while others rewrite them",
        contention.many_objects,
    ),
    Promise(
        "`now()` is the identifier's time", "P3c",
        "In commits, refusals, reads, names of new objects and timers, on hot objects too. It never runs backwards",
        contention.time_is_the_identifiers,
    ),
    Promise(
        "In real-time order", "P3b",
        "Each identifier is above all that any client had been given before the request was sent",
        transactions.real_time_order,
    ),
    Promise(
        "Histories are whole", "P4",
        "Numbers, order, one creation, nothing after a destroy, while clients race to create and destroy the same ids",
        reads.whole_histories,
    ),
    Promise(
        "A cut is consistent, and stays so", "P5a",
        "Every state and page of history, from any node at any time, equals the final histories at its cut",
        reads.consistent_cuts,
    ),
    Promise(
        "A read sees all that was acknowledged", "P5b",
        "Reads without a cut, 404s, receipts and `/v1/now`, against what had been acknowledged when they began",
        reads.fresh_reads,
    ),
    Promise(
        "A program reads the past truly", "P5c",
        "What a program read at an identifier, its own object included, equals the histories there",
        transactions.pinned_reads,
    ),
    Promise(
        "Exactly once", "P6a P6c",
        "Resends, even to two nodes at once, get one answer. Each entry has one request. A reused key gets 409",
        transactions.exactly_once,
    ),
    Promise(
        "`from_receipt` is true", "O16",
        "It is said only if another send could have settled the request, and always once one has been answered",
        transactions.receipts_are_of_other_sends,
    ),
    Promise(
        "A resend outlives its version", "P6d",
        "It gets the first answer once its message is changed, removed or closed, and with blanks after its key",
        deployments.resends_outlive_versions,
    ),
    Promise(
        "Refusals are true", "P7",
        "The model, run at the identifier of each refusal or trap, refuses for the same reason. Nothing is written",
        transactions.true_refusals,
    ),
    Promise(
        "Letters arrive once, and never early", "P8a P8b",
        "Each saved letter is cancelled or delivered once, as the model delivers it. The target checks a timer's time",
        letters.arrive_once,
    ),
    Promise(
        "Letters arrive in order", "P8c",
        "Immediate letters between two objects are delivered in the order in which they were saved",
        letters.arrive_in_order,
    ),
    Promise(
        "A firm gets its share of letters", "L1",
        "One firm sets timers until it is told `contended`, which must be at 200,000. Another can then still set some",
        letters.fair_shares,
    ),
    Promise(
        "One version at a time", "P9a P9c",
        "With a deployment every 3 s, a program gives its record's version before and after its hops. "
        "No older version delivers a letter",
        letters.one_version,
    ),
    Promise(
        "Arguments keep their names", "P9c",
        "Versions swap two parameters. Each request means what the version that ran it should make of it",
        deployments.arguments_keep_their_names,
    ),
    Promise(
        "An old version stops within 8 s", "P9b",
        "No request is run by a version that was replaced 8 s before it was sent",
        deployments.old_versions_stop,
    ),
    Promise(
        "Firms are kept apart", "P10a",
        "Rivals get what an unused id gets. Wrong roles and forged tokens are turned away. `caller()` is true",
        access.firms_apart,
    ),
    Promise(
        "A revoked token stops within 10 s", "P10b",
        "Tokens are revoked throughout, and tried on every node, cut off or restored, from 10 s later",
        access.revocation,
    ),
    Promise(
        "A revoked token gives no command", "S5",
        "One is tried as soon as each revocation is answered",
        access.late_commands,
    ),
    Promise(
        "A rejection by a new version is true", "P12",
        "A version in force cannot take the request, and no earlier send settles except under a later one",
        deployments.rejections_are_true,
    ),
    Promise(
        "Aborted and rejected change nothing", "P11",
        "A request whose every send ended so has no receipt and no entry",
        transactions.aborts_change_nothing,
    ),
    Promise(
        "Answers are clear", "O14",
        "Each status has its outcome, and each abort a known code and a message",
        service.clear_answers,
    ),
    Promise(
        "An abort names its cause", "P13",
        "`unreachable` and `overloaded` name a controller or null, and `contended` an object. "
        "`Retry-After` is 1 to 4 s",
        service.aborts_name_their_cause,
    ),
    Promise(
        "`overloaded` means too much work", "F6b",
        "Without the benchmark, a caller's only request at a node is not told `overloaded` when its deadline passes",
        service.overload_is_true,
    ),
    Promise(
        "A limit stops only whom it should", "F7 F8",
        "Only a small quota gives `fuel_quota`, a full disk `disk_space`, and a split `split`. None stops a resend",
        service.limits_are_true,
    ),
    Promise(
        "Only bad requests are rejected", "O14 S3",
        "No node, whatever its disk, rejects a good token, a deployed program or a cut that the cluster gave out",
        service.good_requests_are_not_rejected,
    ),
    Promise(
        "The feed has no gap and no repeat", "O12",
        "Followed across nodes and faults, it gives exactly the clients' transactions, whole and in order",
        reads.feed,
    ),
    Promise(
        "A listing shows a cut", "O13",
        "It has exactly the objects that exist at its cut, in order, with their fields",
        reads.listings,
    ),
    Promise(
        "Audits and digests agree", "O10 O11",
        "The audit is sound against a digest from before the faults, and counts what clients counted. "
        "Replicas and an export give one digest",
        service.audits,
    ),
    Promise(
        "The benchmark's books balance", "B2",
        "Its own check of the traffic that it sent beside these clients, through the same faults, finds nothing wrong",
        service.crowd_balances,
    ),
    Promise(
        "A leased read is the latest", "C1",
        "Each version that the feed names as leased is the last before the reader's identifier, while others rewrite it",
        reshaping.leased_reads,
    ),
    Promise(
        "A dated id is created once, in time", "C2",
        "Clients race for ids at both edges of the window, and long past it. A refusal for the date is true",
        reshaping.dated_ids,
    ),
    Promise(
        "Splits, drains and replacements are done", "C3",
        "Each key always has one controller, of three replicas or more. What a command reports stays so. "
        "A dead node is replaced",
        reshaping.changes_are_true,
    ),
    Promise(
        "Damage is repaired", "D6",
        "Bits flip on all replicas of a group, running or stopped, or a file is deleted under one. "
        "Each ends a scrub with nothing outstanding, and has its files and its history's old bits again",
        service.damage_is_repaired,
    ),
    Promise(
        "Nodes catch up, and holds drain", "O1 O2 F3b",
        "After each fault every node is ready within 2 minutes and none exits. In the end every object can be written",
        service.recovery,
    ),
]  # fmt: skip


def facts(promise, evidence):
    """Each is whether it held, what is wrong if not, and the evidence."""
    # Without the final histories, all that can be said is that the cluster did not give them.
    return promise.check(evidence) if evidence.complete or promise.check is service.recovery else ()


def judge_all(evidence):
    verdicts = Verdicts()
    verdicts("O1", evidence.complete, "the cluster did not give its final histories")
    unchecked = []
    for promise in PROMISES:
        found = list(facts(promise, evidence))
        unchecked += [] if found else [f'"{promise.name}"']
        for row in promise.rows.split():
            for held, problem, *details in found:
                verdicts(row, held, held or f'{problem} ("{promise.name}": {promise.method})', *details)
    verdicts.observations += timing.observations(evidence)
    if unchecked:
        verdicts.observations.append(f"the record says nothing of {', '.join(unchecked)}")
    return verdicts
