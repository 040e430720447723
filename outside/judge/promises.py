"""Every promise that a record can be held against. outside/README.md lists those that it cannot."""

from dataclasses import dataclass
from typing import Callable

from . import access, contention, deployments, letters, reads, reshaping, service, transactions


@dataclass(frozen=True)
class Promise:
    name: str
    source: str
    method: str
    check: Callable


@dataclass
class Verdict:
    promise: Promise
    facts: int
    violations: list

    @property
    def result(self):
        if self.violations:
            return f"VIOLATED {len(self.violations):,} times"
        return "held" if self.facts else "not checked"


PROMISES = [
    Promise(
        "Saved means saved", "promise 1",
        "After all faults, each acknowledged request still has its receipt, and each commit its entries",
        transactions.saved,
    ),
    Promise(
        "All or nothing", "promise 2",
        "Each transaction has exactly the entries that a model gives it. Every listing sums to the opening money",
        transactions.all_or_nothing,
    ),
    Promise(
        "Serializable in identifier order", "promise 3",
        "The model runs each commit alone at its identifier, and gets the same result and the same fields",
        transactions.serial_order,
    ),
    Promise(
        "An exact read beside adds is true", "promise 3",
        "Read-only transactions over one to three tallies, which others keep adding to, get the model's values",
        transactions.exact_reads,
    ),
    Promise(
        "Two hot objects change as one", "promises 2 and 3",
        "Rewrites of two hot objects on different controllers, taken in either order, end as the model does",
        transactions.tangles,
    ),
    Promise(
        "No update to a small object is lost", "promise 3, contention.md",
        "Objects of three states, on different controllers, are rewritten alone and together as the model does",
        contention.small_objects,
    ),
    Promise(
        "A linked queue stays whole", "promise 3, contention.md",
        "A counter names each link. Takers follow links, destroy them and rewrite whom they name, as the model does",
        contention.linked_queues,
    ),
    Promise(
        "A tally keeps its bounds", "promises 3 and 7",
        "Adds to three tallies of 0 to 16 fit, or are refused, exactly where the model says",
        contention.tallies_at_bounds,
    ),
    Promise(
        "Many objects are read as one", "promises 3 and 5, guest-abi.md",
        "300 are read together, with and without the hint, now and at a cut, while others rewrite them",
        contention.many_objects,
    ),
    Promise(
        "`now()` is the identifier's time", "promise 3",
        "In commits, refusals, reads, names of new objects and timers, on hot objects too. It never runs backwards",
        contention.time_is_the_identifiers,
    ),
    Promise(
        "In real-time order", "promise 3",
        "Each identifier is above all that any client had been given before the request was sent",
        transactions.real_time_order,
    ),
    Promise(
        "Histories are whole", "promise 4",
        "Numbers, order, one creation, nothing after a destroy, while clients race to create and destroy the same ids",
        reads.whole_histories,
    ),
    Promise(
        "A cut is consistent, and stays so", "promise 5",
        "Every state and page of history, from any node at any time, equals the final histories at its cut",
        reads.consistent_cuts,
    ),
    Promise(
        "A read sees all that was acknowledged", "promise 5",
        "Reads without a cut, 404s, receipts and `/v1/now`, against what had been acknowledged when they began",
        reads.fresh_reads,
    ),
    Promise(
        "A program reads the past truly", "promise 5",
        "What a program read at an identifier, its own object included, equals the histories there",
        transactions.pinned_reads,
    ),
    Promise(
        "Exactly once", "promise 6",
        "Resends, even to two nodes at once, get one answer. Each entry has one request. A reused key gets 409",
        transactions.exactly_once,
    ),
    Promise(
        "`from_receipt` is true", "openapi.json",
        "It is said only if another send could have settled the request, and always once one has been answered",
        transactions.receipts_are_of_other_sends,
    ),
    Promise(
        "A resend outlives its version", "promise 6",
        "It gets the first answer once its message is changed, removed or closed, and with blanks after its key",
        deployments.resends_outlive_versions,
    ),
    Promise(
        "Refusals are true", "promise 7",
        "The model, run at the identifier of each refusal or trap, refuses for the same reason. Nothing is written",
        transactions.true_refusals,
    ),
    Promise(
        "Letters arrive once, and never early", "promise 8",
        "Each saved letter is cancelled or delivered once, as the model delivers it. The target checks a timer's time",
        letters.arrive_once,
    ),
    Promise(
        "Letters arrive in order", "promise 8",
        "Immediate letters between two objects are delivered in the order in which they were saved",
        letters.arrive_in_order,
    ),
    Promise(
        "A firm gets its share of letters", "limits",
        "One firm sets timers until it is told `contended`, which must be at 200,000. Another can then still set some",
        letters.fair_shares,
    ),
    Promise(
        "One version at a time", "promise 9",
        "With a deployment every 3 s, a program gives its record's version before and after its hops. "
        "No older version delivers a letter",
        letters.one_version,
    ),
    Promise(
        "Arguments keep their names", "promise 9",
        "Versions swap two parameters. Each request means what the version that ran it should make of it",
        deployments.arguments_keep_their_names,
    ),
    Promise(
        "An old version stops within 8 s", "promise 9",
        "No request is run by a version that was replaced 8 s before it was sent",
        deployments.old_versions_stop,
    ),
    Promise(
        "Firms are kept apart", "promise 10, threat model",
        "Rivals get what an unused id gets. Wrong roles and forged tokens are turned away. `caller()` is true",
        access.firms_apart,
    ),
    Promise(
        "A revoked token stops within 10 s", "promise 10",
        "Tokens are revoked throughout, and tried on every node, cut off or restored, from 10 s later",
        access.revocation,
    ),
    Promise(
        "A revoked token gives no command", "threat model",
        "One is tried as soon as each revocation is answered",
        access.late_commands,
    ),
    Promise(
        "A rejection by a new version is true", "table of outcomes",
        "A version in force cannot take the request, and no earlier send settles except under a later one",
        deployments.rejections_are_true,
    ),
    Promise(
        "Aborted and rejected change nothing", "table of outcomes",
        "A request whose every send ended so has no receipt and no entry",
        transactions.aborts_change_nothing,
    ),
    Promise(
        "Answers are clear", "table of outcomes",
        "Each status has its outcome, and each abort a known code and a message",
        service.clear_answers,
    ),
    Promise(
        "An abort names its cause", "table of outcomes, errors.md",
        "`unreachable` and `overloaded` name a controller or null, and `contended` an object. "
        "`Retry-After` is 1 to 4 s",
        service.aborts_name_their_cause,
    ),
    Promise(
        "`overloaded` means too much work", "errors.md",
        "Without the benchmark, a caller's only request at a node is not told `overloaded` when its deadline passes",
        service.overload_is_true,
    ),
    Promise(
        "A limit stops only whom it should", "what faults cost, operating.md",
        "Only a small quota gives `fuel_quota`, and only a full disk `disk_space`. Neither stops a resend",
        service.limits_are_true,
    ),
    Promise(
        "Only bad requests are rejected", "table of outcomes",
        "No node, whatever its disk, rejects a good token, a deployed program or a cut that the cluster gave out",
        service.good_requests_are_not_rejected,
    ),
    Promise(
        "The feed has no gap and no repeat", "audit.md",
        "Followed across nodes and faults, it gives exactly the clients' transactions, whole and in order",
        reads.feed,
    ),
    Promise(
        "A listing shows a cut", "audit.md",
        "It has exactly the objects that exist at its cut, in order, with their fields",
        reads.listings,
    ),
    Promise(
        "Audits and digests agree", "audit.md",
        "The audit is sound against a digest from before the faults, and counts what clients counted. "
        "Replicas and an export give one digest",
        service.audits,
    ),
    Promise(
        "The benchmark's books balance", "benchmark.md",
        "Its own check of the traffic that it sent beside these clients, through the same faults, finds nothing wrong",
        service.crowd_balances,
    ),
    Promise(
        "A leased read is the latest", "leased reads",
        "Each version that the feed names as leased is the last before the reader's identifier, while others rewrite it",
        reshaping.leased_reads,
    ),
    Promise(
        "A dated id is created once, in time", "promise 4",
        "Clients race for ids at both edges of the window, and long past it. A refusal for the date is true",
        reshaping.dated_ids,
    ),
    Promise(
        "Splits, drains and replacements are done", "balancing.md, operating.md",
        "Each key always has one controller, of three replicas or more. What a command reports stays so. "
        "A dead node is replaced",
        reshaping.changes_are_true,
    ),
    Promise(
        "Damage is repaired", "damage",
        "Bits flip on all replicas of a group, running or stopped, or a file is deleted under one. "
        "Each ends a scrub with nothing outstanding, and has its files and its history's old bits again",
        service.damage_is_repaired,
    ),
    Promise(
        "Nodes catch up, and holds drain", "README, operating.md",
        "After each fault every node is ready within 2 minutes and none exits. In the end every object can be written",
        service.recovery,
    ),
]  # fmt: skip


def judge(promise, evidence):
    verdict = Verdict(promise, 0, [])
    # Without the final histories, all that can be said is that the cluster did not give them.
    if evidence.complete or promise.check is service.recovery:
        for held, *details in promise.check(evidence):
            verdict.facts += 1
            if not held:
                verdict.violations.append(details)
    return verdict
