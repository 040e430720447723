"""The judge's own test: each corruption makes a sound record tell one lie, which its promise must catch."""

import gc
import os
import pickle
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat

from . import access, contention, deployments, letters, model, reads, reshaping, service, transactions
from .evidence import Evidence
from .promises import PROMISES, facts

CORRUPTIONS = []
NEED_RESHAPING = (reshaping.leased_reads, reshaping.dated_ids, reshaping.changes_are_true)
PROCESSES_MAX = 6  # Each has its own copy of the record.


def breaks(check):
    def register(corrupt):
        CORRUPTIONS.append((check, corrupt))
        return corrupt

    return register


def suited_to(run):
    return [each for each in CORRUPTIONS if run.get("reshape") or each[0] not in NEED_RESHAPING]


def escapes(events, run):
    """Yields each corruption that went unnoticed, and each promise that has none."""
    corrupted = [check for check, _ in CORRUPTIONS]
    yield from (f"nothing corrupts \"{promise.name}\"" for promise in PROMISES if promise.check not in corrupted)
    with ProcessPoolExecutor(min(PROCESSES_MAX, len(os.sched_getaffinity(0)))) as pool:
        yield from filter(None, pool.map(escape, repeat(pickle.dumps(events)), suited_to(run)))


def escape(record, corruption):
    check, corrupt = corruption
    (promise,) = (promise for promise in PROMISES if promise.check is check)
    gc.disable()  # Copies hold no cycles, and searching them for some takes most of the time.
    copy = pickle.loads(record)
    try:
        corrupt(Evidence(copy))
    except IndexError:
        return f"{corrupt.__name__} found nothing to corrupt; record a longer run"
    if all([held for held, *_ in facts(promise, Evidence(copy))]):
        return f"\"{promise.name}\" did not catch {corrupt.__name__}"
    return None


def last(items, wanted=lambda _: True):
    return [item for item in items if wanted(item)][-1]


def acknowledged(record, message, outcome="committed"):
    return last(
        record.transactions,
        lambda each: each.message == message and each.acknowledgments and each.answer["outcome"] == outcome,
    )


def misused(record, misuse, op, status):
    return last(record.all(op), lambda call: call.get("misuse") == misuse and call["status"] == status)


def final_pages(record):
    return [page["body"]["entries"] for page in record.proper("history") if page.get("final")]


def long_page(record):
    return max(final_pages(record), key=len)


def erase(record, entries):
    for page in final_pages(record):
        page[:] = [entry for entry in page if entry not in entries]


def entries_of(record, request):
    return list(record.appends[request.history_id].values())


def rewrite_answers(request, **changes):
    for event in request.answers:
        event["body"].update(changes)


def feed_page(record):
    return last(page["body"]["transactions"] for page in record.proper("feed") if page["body"]["transactions"])


@breaks(transactions.saved)
def a_commit_vanishes(record):
    erase(record, entries_of(record, acknowledged(record, "move")))


@breaks(transactions.saved)
def a_receipt_vanishes(record):
    acknowledged(record, "look").receipts[-1].update(status=404, body={})


@breaks(transactions.all_or_nothing)
def one_leg_vanishes(record):
    erase(record, entries_of(record, acknowledged(record, "move"))[:1])


@breaks(transactions.all_or_nothing)
def a_reader_sees_half_a_payment(record):
    listing = last(record.proper("list"), lambda read: not read["at"] and transactions.is_complete(record, read))
    listing["body"]["objects"][0]["fields"]["balance"] += 1


@breaks(transactions.serial_order)
def an_update_is_lost(record):
    entries_of(record, acknowledged(record, "stir"))[0]["fields"]["value"] += 1


@breaks(transactions.serial_order)
def a_read_only_transaction_sees_another_state(record):
    request = acknowledged(record, "look")
    rewrite_answers(request, result=[value + 1 for value in request.answer["result"]])


@breaks(transactions.exact_reads)
def an_exact_read_misses_an_add(record):
    def till_before(request):
        history = record.histories[request.arguments["cells"][0]]
        return history.entries[history.length_at(request.history_id) - 2]["fields"]["balance"]

    surveys = filter(transactions.is_survey, record.transactions)
    request = last(surveys, lambda each: each.answer["result"][1] != till_before(each))
    value, _, *rest = request.answer["result"]
    rewrite_answers(request, result=[value, till_before(request), *rest])


@breaks(transactions.tangles)
def one_of_two_hot_objects_keeps_its_value(record):
    request = last(record.transactions, lambda each: transactions.is_tangle(each) and "result" in each.answer)
    dial = last(request.arguments["cells"], lambda cell: "-dial" in cell)
    earlier = record.histories[dial].entry_before(request.history_id)
    record.appends[request.history_id][dial]["fields"]["value"] = earlier["fields"]["value"]


@breaks(contention.small_objects)
def two_rewrites_of_a_small_object_see_one_state(record):
    touches = (each for each in record.transactions if each.object.startswith("knob:") and "result" in each.answer)
    request = last(touches)
    rewrite_answers(request, result=(request.answer["result"] - 1) % 3)


@breaks(contention.linked_queues)
def a_counter_gives_one_name_twice(record):
    request = acknowledged(record, "push")
    rewrite_answers(request, result=request.answer["result"] - 1)


@breaks(contention.linked_queues)
def a_link_is_taken_and_stays(record):
    erase(record, [entry for entry in entries_of(record, acknowledged(record, "take")) if not entry["fields"]])


@breaks(contention.tallies_at_bounds)
def a_tally_passes_its_bound(record):
    request = last(record.transactions, lambda each: contention.is_squeeze(each) and "code" in each.answer)
    rewrite_answers(request, outcome="committed", result=request.caller)


@breaks(contention.many_objects)
def one_of_many_objects_is_stale(record):
    request = acknowledged(record, "sweep")
    fields = record.histories[request.arguments["knobs"][-1]].entry_before(request.history_id)["fields"]
    fields["value"] = (fields["value"] + 1) % 3


@breaks(contention.time_is_the_identifiers)
def now_is_a_millisecond_early(record):
    request = last(record.transactions, lambda each: contention.tells_time(each) and "result" in each.answer)
    time, *seen = request.answer["result"]
    rewrite_answers(request, result=[time - 1, *seen])


@breaks(contention.time_is_the_identifiers)
def a_timer_is_due_by_another_time(record):
    last(record.deliveries.values(), lambda letter: letter.post.arguments["delay"]).post.arguments["delay"] += 1


@breaks(transactions.real_time_order)
def an_early_transaction_was_sent_late(record):
    for send in record.transactions[0].sends:
        send["began"] = record.events[-1]["ended"]


@breaks(reads.whole_histories)
def an_entry_is_missing(record):
    del long_page(record)[1]


@breaks(reads.whole_histories)
def an_object_is_created_twice(record):
    long_page(record)[2]["change"] = "created"


@breaks(reads.whole_histories)
def an_object_outlives_its_destruction(record):
    long_page(record)[2].update(change="destroyed", fields=None)


@breaks(reads.consistent_cuts)
def a_cut_shows_an_older_entry(record):
    read = last(record.proper("get"), lambda read: read["at"] and read["body"]["seq"] > 1)
    read["body"].update(record.histories[read["object"]].entries[read["body"]["seq"] - 2])


@breaks(reads.consistent_cuts)
def a_hash_changes_later(record):
    read = last(record.proper("history"), lambda read: read["body"]["entries"] and not read.get("final"))
    read["body"]["entries"][0]["hash"] = "0" * 64


@breaks(reads.fresh_reads)
def a_read_is_stale(record):
    last(record.proper("get"), lambda read: not read["at"])["body"]["at"] = record.stage["first_cut"]


@breaks(reads.fresh_reads)
def a_live_object_is_not_found(record):
    last(record.proper("get"), lambda read: not read["at"] and "purse" in read["object"]).update(status=404, body={})


@breaks(reads.fresh_reads)
def a_waiting_letter_is_not_found(record):
    def seen(letter):
        return letter.post.acknowledgments[0]["ended"] + 1e-6

    sent = [(end, letter) for end, letter in record.deliveries.items() if letter.post.acknowledgments]
    _, letter = last(sent, lambda each: record.ceiling(seen(each[1])) < each[0])
    read = last(record.proper("get"), lambda read: not read["at"])
    read.update(object=letter.id, began=seen(letter), ended=seen(letter), status=404, body={})


@breaks(transactions.pinned_reads)
def a_program_reads_at_another_cut(record):
    request = last(record.transactions, lambda each: each.message == "recall" and each.answer["result"][0] >= 0)
    for send in request.sends:
        send["arguments"]["at"] = record.stage["first_cut"]


@breaks(transactions.exactly_once)
def a_resend_gets_another_identifier(record):
    last(record.transactions, lambda each: each.acknowledgments[1:]).answers[1]["body"]["history_id"] += "0"


@breaks(transactions.exactly_once)
def a_request_is_applied_twice(record):
    page = long_page(record)
    page.append({**page[-1], "seq": page[-1]["seq"] + 1, "history_id": page[-1]["history_id"] + "0"})


@breaks(transactions.exactly_once)
def a_reused_key_is_accepted(record):
    misused(record, "reused_key", "send", 409)["status"] = 200


@breaks(transactions.receipts_are_of_other_sends)
def an_only_send_is_called_a_resend(record):
    only = last(record.transactions, lambda each: each.acknowledgments and len(each.sends) == 1)
    only.sends[0]["body"]["from_receipt"] = True


@breaks(transactions.receipts_are_of_other_sends)
def a_resend_is_called_the_first(record):
    request = acknowledged(record, "move")
    add_send(record, request, 200, **{**request.answer, "from_receipt": False})


@breaks(transactions.true_refusals)
def a_payment_that_fits_is_refused(record):
    request = acknowledged(record, "move")
    erase(record, entries_of(record, request))
    rewrite_answers(request, outcome="refused", code="out_of_bounds", message=request.object)


@breaks(transactions.true_refusals)
def a_refusal_comes_of_a_torn_read(record):
    rewrite_answers(acknowledged(record, "stir", "refused"), code="unlucky", message="11")


def delivered(record):
    return last(record.deliveries.items(), lambda each: len(record.appends[each[0]]) == 2)


@breaks(letters.arrive_once)
def a_letter_is_lost(record):
    letter = record.letters[0]
    erase(record, list(record.appends[record.histories[letter.id].entries[1]["history_id"]].values()))


@breaks(letters.arrive_once)
def a_letter_arrives_twice(record):
    page = long_page(record)
    page.append({**page[-1], "history_id": page[-1]["history_id"] + "0", "request": delivered(record)[1].id})


@breaks(letters.arrive_once)
def a_timer_is_early(record):
    history_id, letter = delivered(record)
    posted, ended = record.histories[letter.id].entries
    erase(record, [record.appends[history_id][letter.post.arguments["to"]]])
    ended.update(change="rewritten", fields={**posted["fields"], "refused": "early"})


@breaks(letters.arrive_in_order)
def two_letters_change_places(record):
    immediate = (letter.post for letter in record.deliveries.values() if not letter.post.arguments["delay"])
    post = [post for post in immediate if post.answer["result"][1:]][0]
    rewrite_answers(post, result=post.answer["result"][::-1])


def add_hoard(record, **lie):
    """Not every run has one."""
    truth = {"op": "hoard", "step": 500, "saved": 200_000, "stopped_by": {"code": "contended"}, "beside": 500}
    record.events.append(truth | lie)


@breaks(letters.fair_shares)
def a_firm_takes_too_many_letters(record):
    add_hoard(record, saved=200_500)


@breaks(letters.fair_shares)
def a_firm_is_given_too_few_letters(record):
    add_hoard(record, saved=199_500)


@breaks(letters.fair_shares)
def a_hoarder_is_told_something_else(record):
    add_hoard(record, stopped_by={"code": "overloaded"})


@breaks(letters.fair_shares)
def a_hoarder_shuts_out_another_firm(record):
    add_hoard(record, beside=0)


@breaks(letters.one_version)
def a_program_changes_version_on_a_hop(record):
    acknowledged(record, "sign").answer["result"][1] += 1


@breaks(letters.one_version)
def an_older_version_delivers_a_letter(record):
    history_id, _ = delivered(record)
    item = last(record.feed, lambda item: item["history_id"] == history_id)
    item["program"] = record.proper("deploy")[0]["body"]["hash"]


def weighed(record):
    return acknowledged(record, "weigh")


def add_send(record, request, status, **body):
    """A resend after everything else, since not every run has the one that a lie needs."""
    moment = record.events[-1]["ended"] + 1
    send = {**request.sends[0], "began": moment, "ended": moment, "status": status, "body": body}
    record.events.append(send)
    return send


def add_deployment(record, version, moment):
    deployment = {"op": "deploy", "version": version, "began": moment, "ended": moment}
    record.events.append({**deployment, "status": 200, "body": {"hash": "another"}})


@breaks(deployments.arguments_keep_their_names)
def arguments_are_given_by_position(record):
    version, north, south = weighed(record).answer["result"]
    rewrite_answers(weighed(record), result=[version, south, north])


@breaks(deployments.arguments_keep_their_names)
def a_version_runs_a_request_that_lacks_its_parameter(record):
    weighings = (each for each in record.transactions if each.message == "weigh" and "result" in each.answer)
    request = last(weighings, lambda each: model.edition(each.answer["result"][0]) == "plain")
    rewrite_answers(request, result=[model.EDITIONS.index("invalid_arguments"), *request.answer["result"][1:]])


@breaks(deployments.resends_outlive_versions)
def a_resend_is_rejected_by_a_new_version(record):
    add_send(record, weighed(record), 404, outcome="rejected", code="unknown_message")


@breaks(deployments.resends_outlive_versions)
def a_resend_is_called_a_reused_key(record):
    add_send(record, weighed(record), 409, outcome="rejected", code="key_reused")


@breaks(deployments.rejections_are_true)
def a_request_is_rejected_by_no_version(record):
    send = add_send(record, weighed(record), 403, outcome="rejected", code="forbidden")
    send.update(began=0, ended=0)


@breaks(deployments.rejections_are_true)
def a_rejected_request_was_run_by_an_earlier_version(record):
    send = add_send(record, weighed(record), 403, outcome="rejected", code="forbidden")
    newest = max(deploy["version"] for deploy in record.all("deploy"))
    version = last(range(newest + 1, newest + 6), lambda version: model.edition(version) == "forbidden")
    add_deployment(record, version, send["began"] - 9)


@breaks(deployments.old_versions_stop)
def a_version_runs_nine_seconds_after_it_was_replaced(record):
    request = weighed(record)
    add_deployment(record, request.answer["result"][0] + 1, min(send["began"] for send in request.sends) - 9)


@breaks(access.late_commands)
def a_revoked_token_sets_a_quota(record):
    last(record.all("late_command"))["status"] = 200


@breaks(access.firms_apart)
def a_rival_reads_an_object(record):
    misused(record, "rival", "get", 404).update(status=200, body={"fields": {}})


@breaks(access.firms_apart)
def a_forged_token_works(record):
    misused(record, "forged", "get", 401)["status"] = 200


@breaks(access.firms_apart)
def a_program_is_told_another_caller(record):
    # Of one of the operator's own moves, this would be no lie.
    moves = (each for each in record.transactions if each.message == "move" and each.caller != "operator")
    move = last(moves, lambda each: each.acknowledgments and each.answer["outcome"] == "committed")
    rewrite_answers(move, result="operator")


@breaks(access.revocation)
def a_revoked_token_works_after_eleven_seconds(record):
    call = last(record.all("leaver"))
    call.update(status=200, began=last(record.proper("revoke"), lambda it: it["name"] == call["caller"])["ended"] + 11)


@breaks(transactions.aborts_change_nothing)
def an_aborted_send_commits(record):
    for send in acknowledged(record, "move").sends:
        send.update(status=503, body={"outcome": "aborted", "code": "unreachable"})


@breaks(service.clear_answers)
def an_abort_gives_no_reason(record):
    last(record.all("send")).update(status=503, body={"outcome": "aborted"})


def abort_last_send(record, code, retry_after=None, **named):
    body = {"outcome": "aborted", "code": code, "message": "no", **named}
    last(record.all("send")).update(caller="operator", status=429, body=body, retry_after=retry_after)


@breaks(service.aborts_name_their_cause)
def unreachable_names_nothing(record):
    abort_last_send(record, "unreachable")


@breaks(service.aborts_name_their_cause)
def overloaded_names_a_controller_that_does_not_exist(record):
    abort_last_send(record, "overloaded", "1", controller=max(record.controllers) + 1)


@breaks(service.aborts_name_their_cause)
def overloaded_names_a_limit_that_does_not_exist(record):
    abort_last_send(record, "overloaded", "1", controller=0, limit="patience")


@breaks(service.aborts_name_their_cause)
def overloaded_does_not_say_when_to_return(record):
    abort_last_send(record, "overloaded", controller=0)


@breaks(service.aborts_name_their_cause)
def contended_names_nothing(record):
    abort_last_send(record, "contended")


@breaks(service.overload_is_true)
def a_lone_request_is_called_overload(record):
    record.run.update(own_cluster=True, crowd=None, starve=False)
    abort_last_send(record, "overloaded", "1", controller=0)
    last(record.all("send")).update(node="an idle one", deadline_ms=0, gathered=False)


@breaks(service.limits_are_true)
def another_firm_pays_for_the_glutton(record):
    weighed(record).sends[0].update(status=429, body={"outcome": "aborted", "limit": "fuel_quota"})


@breaks(service.limits_are_true)
def a_disk_with_room_is_called_full(record):
    record.run.update(own_cluster=True)
    weighed(record).sends[0].update(began=0, ended=0, status=429, body={"outcome": "aborted", "limit": "disk_space"})


@breaks(service.limits_are_true)
def a_split_that_nobody_ordered_is_blamed(record):
    record.run.update(own_cluster=True)
    weighed(record).sends[0].update(began=0, ended=0, status=429, body={"outcome": "aborted", "limit": "split"})


@breaks(service.limits_are_true)
def a_quota_holds_back_a_resend(record):
    request = last(record.transactions, lambda each: each.caller == record.stage["glutton"] and each.acknowledgments)
    add_send(record, request, 429, outcome="aborted", code="overloaded", limit="fuel_quota")


@breaks(service.good_requests_are_not_rejected)
def a_message_that_no_version_changes_is_unknown(record):
    add_send(record, acknowledged(record, "move"), 404, outcome="rejected", code="unknown_message")


@breaks(service.good_requests_are_not_rejected)
def a_node_forgets_a_token(record):
    last(record.proper("get")).update(status=401, body={"outcome": "rejected", "code": "unauthorized"})


@breaks(reads.feed)
def the_feed_skips(record):
    feed_page(record).pop()


@breaks(reads.feed)
def the_feed_repeats(record):
    feed_page(record).append(feed_page(record)[-1])


@breaks(reads.feed)
def the_feed_repeats_another_programs_transaction(record):
    page = last(record.feed_pages, reads.identifiers)
    repeated = reads.identifiers(page) + reads.identifiers(page)[-1:]
    page.update(others={"transactions": 1, "entries": 0}, identifiers=" ".join(repeated))


@breaks(reads.feed)
def the_feed_gives_half_a_transaction(record):
    last(record.feed, lambda item: item["entries"][1:])["entries"].pop()


@breaks(reads.feed)
def the_feed_calls_a_waiting_letter_missing(record):
    letter = delivered(record)[1]
    page = last(page["body"]["transactions"] for page in record.proper("feed") if posts(page, letter))
    place = [item["history_id"] for item in page].index(letter.post.history_id)
    refusal = {"history_id": letter.post.history_id + "0", "object": letter.id, "outcome": "refused", "entries": []}
    page.insert(place + 1, {**page[place], **refusal})


def posts(page, letter):
    return any(item["history_id"] == letter.post.history_id for item in page["body"]["transactions"])


@breaks(reads.listings)
def a_listing_leaves_one_out(record):
    last(record.proper("list"), lambda read: not read["at"])["body"]["objects"].pop(0)


@breaks(service.audits)
def a_replica_has_another_digest(record):
    last(record.all("command"), lambda command: command["purpose"] == "replica_digest")["body"]["digest"] += "0"


@breaks(service.audits)
def the_audit_misses_a_transaction(record):
    last(record.all("command"), lambda command: command["purpose"] == "audit")["body"]["transactions"] -= 1


@breaks(service.audits)
def the_feed_and_the_audit_count_another_program_differently(record):
    record.run.update(crowd=record.run["crowd"] or 1)
    record.feed_pages[-1].setdefault("others", {"transactions": 0, "entries": 0})["transactions"] += 1


@breaks(service.audits)
def the_feed_and_the_audit_agree_on_a_transaction_that_nobody_sent(record):
    record.run.update(crowd=None)
    record.feed_pages[-1].setdefault("others", {"transactions": 0, "entries": 0})["transactions"] += 1
    report = last(record.all("command"), lambda command: command["purpose"] == "audit")["body"]
    report["transactions"] += 1
    report["replayed"] += 1


@breaks(service.audits)
def the_feed_alone_has_a_transaction_that_nobody_sent(record):
    record.run.update(crowd=None)
    record.feed_pages[-1].setdefault("others", {"transactions": 0, "entries": 0})["transactions"] += 1


@breaks(service.crowd_balances)
def the_benchmark_finds_something_wrong(record):
    record.events.append({"op": "crowd", "exit": 1, "figures": {"wrong": 1}})


@breaks(reshaping.leased_reads)
def a_leased_read_is_stale(record):
    last(record.feed, lambda item: item["leased"])["leased"][0]["seq"] -= 1


def dated_history(record):
    return last(each for object, each in record.histories.items() if object.startswith("cell:~") and each.entries)


@breaks(reshaping.dated_ids)
def a_dated_id_is_created_late(record):
    entry = dated_history(record).entries[0]
    late = int(entry["history_id"][:16], 16) + 3 * record.run["window_ms"] * 10**6
    entry["history_id"] = f"{late:016x}{entry['history_id'][16:]}"


@breaks(reshaping.dated_ids)
def a_fresh_id_is_called_too_old(record):
    def is_fresh(each):
        date = each.message == "spawn" and model.date_of(each.arguments["child"])
        return date and abs(model.milliseconds(each.history_id) - date) < 5000

    rewrite_answers(last(record.transactions, is_fresh), outcome="refused", code="id_too_old")


@breaks(reshaping.changes_are_true)
def a_split_loses_keys(record):
    last(record.all("placement"))["map"]["controllers"].pop()


@breaks(reshaping.changes_are_true)
def a_drained_node_keeps_a_replica(record):
    drain = last(record.all("change"), lambda change: change["arguments"][0] == "drain" and change["exit"] == 0)
    last(record.all("placement"))["map"]["directory"]["replicas"].append(drain["arguments"][1])


@breaks(service.damage_is_repaired)
def damage_stays_outstanding(record):
    last(record.all("fault"))["repairs"].append({"scrubbed": False, "restored": True})


@breaks(service.damage_is_repaired)
def a_scrub_misses_a_flipped_bit(record):
    last(record.all("fault"))["repairs"].append({"scrubbed": True, "restored": False})


@breaks(service.recovery)
def a_node_never_catches_up(record):
    last(record.all("fault"))["unready"] = ["east-1"]


@breaks(service.recovery)
def an_object_stays_held(record):
    last(record.all("send"), lambda send: send.get("final")).update(status=503, body={"code": "contended"})
