"""Planted faults in a correct record, keyed by the violation that the checker must report."""

import base64
import struct

from slots import FIRST_FOLLOWER_SLOT


def find_event(events, kind, condition):
    return next(event for event in events if event["kind"] == kind and condition(event))


def find_receipt(events):
    return find_event(events, "submit", lambda event: event["result"] == "saved")


def append_reply(events, kind, **fields):
    events.append({**find_receipt(events), "kind": kind, "sent_at": 10_000, "time": 10_000, **fields})


def corrupt_signature(events):
    event = find_receipt(events)
    receipt = base64.b64decode(event["receipt"])
    event["receipt"] = base64.b64encode(receipt[:-5] + bytes([receipt[-5] ^ 1]) + receipt[-4:]).decode()


def swap_messages(events):
    find_event(events, "read", lambda event: len(event.get("ids", [])) > 1)["ids"].reverse()


def refuse_saved_message(events):
    saved_ids = {event["id"] for event in events if event["kind"] == "submit" and event["result"] == "saved"}
    attempts = [message[0] for event in events if event["kind"] == "attempt" for message in event["messages"]]
    find_event(events, "submit", lambda event: event["id"] in saved_ids and attempts.count(event["id"]) == 1)[
        "result"
    ] = "busy"


def shift_subscription(events):
    find_event(events, "subscription", lambda event: event.get("count"))["page_first_index"] += 1


def skip_service_block(events):
    find_event(events, "service", lambda event: event["call"] == "apply")["previous_height"] += 1


def find_result(events):
    return find_event(
        events,
        "result",
        lambda event: event["result"] == "result" and not event["allows_stale"] and event["answer"]["value"][1],
    )


def find_answer(events):
    return find_event(events, "query", lambda event: event["result"] == "answer")


def flip_bit(text, offset):
    data = bytearray(base64.b64decode(text))
    data[offset] ^= 1
    return base64.b64encode(data).decode()


def append_failed_result(events, code, text=""):
    events.append({**find_result(events), "result": code, "text": text, "answer": None})


def corrupt_result_signature(events):
    answer = find_result(events)["answer"]
    answer["proof"] = flip_bit(answer["proof"], -5)


def keep_one_result_signature(events):
    """Truncates the signature list of a result proof, so that every remaining signature is still valid."""
    answer = find_result(events)["answer"]
    proof = base64.b64decode(answer["proof"])
    count = next(count for count in range(2, 128) if proof[-65 * count - 4 : -65 * count] == struct.pack("<I", count))
    answer["proof"] = base64.b64encode(proof[: -65 * count - 4] + struct.pack("<I", 1) + proof[-65:]).decode()


def corrupt_unproven_result(events):
    event = find_result(events)
    event.update(
        allows_stale=True,
        answer={"value": [flip_bit(event["answer"]["value"][0], 9), event["answer"]["value"][1]], "proof": None},
    )


def drop_page_result(events):
    event = find_event(events, "subscription", lambda event: event.get("has_results") and event.get("count"))
    event["sections"][0]["results"] = None


def append_reply_between_statuses(events, reply):
    """Appends `reply`, which fails at index 0 although the node's statuses before and after it list that index."""
    status = find_event(events, "status", lambda event: "states" in event)
    status = {**status, "held_ranges": [[1, 10**6]], "held_results": {"index_ranges": [[0, 10**6]]}}
    process = {key: status[key] for key in ("slot", "process_started_at")}
    for time, event in enumerate([status, {**reply, **process}, status], 10_000):
        events.append({**event, "sent_at": time, "time": time})


def deny_held_block(events):
    page = find_event(events, "read", lambda event: event.get("count"))
    append_reply_between_statuses(
        events, {**page, "result": "pruned", "from_index": 0, "first_index": 10**6, "has_results": False}
    )


def deny_stored_result(events):
    append_reply_between_statuses(
        events,
        {**find_result(events), "index": 0, "result": "unavailable", "text": "the service is down", "answer": None},
    )


def append_lease_violation(events):
    events.append(
        {
            "kind": "fault",
            "action": "partition",
            "slot": None,
            "time": 9000,
            "sources": [find_receipt(events)["slot"]],
            "destinations": [90, 91, 92],
            "members": [0, 1, 2, 3],
            "partition_id": 0,
        }
    )
    append_reply(events, "lookup")


def delay_first_attempt(events):
    message_id = find_receipt(events)["id"]
    for event in events:
        if event["kind"] == "attempt" and any(message[0] == message_id for message in event["messages"]):
            event["time"] = 10_000


def append_timeout(events):
    events[0]["requires_busy"] = True
    append_reply(events, "submit", result="outcome_unknown")


def find_applied_block(events):
    return find_event(events, "service", lambda event: event["call"] == "apply" and event["ids"])


# A suffix after a colon distinguishes several faults with one violation.
MUTATIONS = {
    "wrong_result": corrupt_unproven_result,
    "invalid_result_proof:signature": corrupt_result_signature,
    "invalid_result_proof:signer_count": keep_one_result_signature,
    "result_without_proof": lambda events: find_result(events)["answer"].update(proof=None),
    "result_proof_rests_on_retired_keys": lambda events: find_result(events).update(known_epoch=10**6),
    "result_not_found": lambda events: append_failed_result(events, "not_found"),
    "result_pruned_but_served_later": lambda events: append_failed_result(events, "pruned"),
    "stored_result_unavailable_without_service": deny_stored_result,
    "result_unreadable": lambda events: find_event(events, "result_audit", bool).update(
        failures=[[0, "unavailable", ""]]
    ),
    "page_lacks_result": drop_page_result,
    "pruned_but_held": deny_held_block,
    "wrong_query_answer": lambda events: find_answer(events).update(value=flip_bit(find_answer(events)["value"], 20)),
    "query_misses_receipt": lambda events: find_answer(events).update(sent_at=10_000),
    "query_at_wrong_height": lambda events: find_answer(events).update(min_height=10**6),
    "correct_service_diverged": lambda events: find_event(events, "status", lambda event: "states" in event).update(
        service_state="diverged"
    ),
    "service_block_has_wrong_epoch": lambda events: find_applied_block(events).update(service_version=2),
    "service_entry_replicas_differ": lambda events: find_applied_block(events).update(entry_replicas=[99]),
    "unknown_after_receipt:follower": lambda events: append_reply(
        events, "lookup", result="unknown", slot=FIRST_FOLLOWER_SLOT, sent_at=find_receipt(events)["time"] + 0.001
    ),
    "follower_accepts_submission": lambda events: append_reply(events, "submit", slot=FIRST_FOLLOWER_SLOT),
    "archive_gap_not_filled": lambda events: find_event(
        events, "audit", lambda event: event["slot"] == FIRST_FOLLOWER_SLOT
    ).update(skipped_ranges=[[0, 1]]),
    "unavailable_during_tolerated_fault:pause": lambda events: (
        append_reply(events, "lookup", result="unavailable", text=""),
        events.append(
            {"kind": "availability", "fault": "pause", "faulty_slots": [], "started_at": 9999, "time": 10_001}
        ),
    ),
    "read_without_lease": append_lease_violation,
    "message_ordered_before_earlier_receipt": delay_first_attempt,
    "busy_without_cause_or_delay": lambda events: append_reply(
        events, "submit", result="busy", cause=None, retry_after_ms=50, text=""
    ),
    "wrong_status_code": lambda events: append_reply(events, "lookup", result="unavailable", text="", status_code=500),
    "timeout_instead_of_busy": append_timeout,
    "recovery_above_30_s": lambda events: find_event(events, "recovery", bool).update(duration_s=31),
    "invalid_proof": corrupt_signature,
    "two_messages_at_one_index": swap_messages,
    "one_message_at_two_indexes": lambda events: append_reply(
        events, "read", result="page", from_index=10**6, ids=[find_receipt(events)["id"]], is_consistent=True
    ),
    "expired_but_saved": lambda events: append_reply(events, "lookup", result="expired"),
    "unknown_before_catch_up": lambda events: append_reply(events, "lookup", result="unknown", process_started_at=9999),
    "unknown_after_receipt": lambda events: append_reply(
        events, "lookup", result="unknown", slot=99, sent_at=find_receipt(events)["time"] + 0.001
    ),
    "pending_after_receipt": lambda events: append_reply(
        events, "lookup", result="pending", slot=99, sent_at=find_receipt(events)["time"] + 0.001
    ),
    "empty_page_after_receipt": lambda events: append_reply(
        events,
        "read",
        result="page",
        slot=99,
        from_index=0,
        ids=[],
        count=0,
        is_consistent=True,
        sent_at=find_receipt(events)["time"] + 0.001,
    ),
    "pruned_but_retained": lambda events: append_reply(
        events,
        "lookup",
        result="pruned",
        first_index=1,
        id=find_event(events, "submit", lambda event: event.get("index"))["id"],
    ),
    "not_admitted_but_saved": refuse_saved_message,
    "gap_in_page": shift_subscription,
    "service_block_out_of_order": skip_service_block,
    "saved_message_lost": lambda events: find_event(events, "audit", bool).update(end_index=1),
    "honest_member_expelled": lambda events: find_event(events, "status", lambda event: "states" in event)[
        "states"
    ].update({"1": "removed"}),
}
