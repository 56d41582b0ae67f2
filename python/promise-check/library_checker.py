"""Checks library.jsonl against the log that the members' services received."""

import bisect
import collections
import contextlib
import hashlib
import itertools
import json

from service_model import MAX_RESULT_BYTES, advance_chain, compute_result


def read_lines(path):
    for line in path.read_text().splitlines():
        with contextlib.suppress(ValueError):
            yield json.loads(line)


def check_library_record(directory):
    ids, findings, counts = {}, collections.defaultdict(list), collections.Counter()
    origin = next(event["origin"] for event in read_lines(directory / "record.jsonl") if event["kind"] == "settings")
    for path in directory.glob("replica-*/service.jsonl"):
        for call in read_lines(path):
            for index, message_id in enumerate(call.get("ids", []), call.get("first_index", 0)):
                if ids.setdefault(index, message_id) != message_id:
                    findings["services_differ"].append(call)
    chains, results = [bytes(32)], []
    for index in itertools.takewhile(ids.__contains__, itertools.count()):
        chains.append(advance_chain(chains[-1], bytes.fromhex(ids[index])))
        result = compute_result(index, bytes.fromhex(ids[index]), chains[-1])
        results.append(hashlib.sha256(result).hexdigest()[:12] if len(result) <= MAX_RESULT_BYTES else None)
    indexes, events = {value: key for key, value in ids.items()}, list(read_lines(directory / "library.jsonl"))
    receipts = sorted((event["ended_at"], event["index"]) for event in events if event.get("index") is not None)
    end_indexes = [0, *itertools.accumulate((index + 1 for _, index in receipts), max)]

    def add_finding(name, event):
        fields = {key: value for key, value in event.items() if key not in ("messages", "started_at", "ended_at")}
        findings[name].append(
            {"sent_at": round(event["started_at"] - origin, 1), "time": round(event["ended_at"] - origin, 1), **fields}
        )

    for event in events:
        kind, error = event["kind"], event.get("error")
        counts[f"{kind}:{error or 'ok'}"] += 1
        duration_s = event["ended_at"] - event["started_at"]
        end_index = end_indexes[bisect.bisect(receipts, (event["started_at"], 0))]
        for message_id, outcome in event.get("outcomes") or (
            [[event["id"], error or event["index"]]] if "id" in event else []
        ):
            if isinstance(outcome, int) and ids.get(outcome, message_id) != message_id:
                add_finding("wrong_receipt", event)
            if message_id in indexes and (
                outcome == "ExpiredError" or (outcome in ("BusyError", "InvalidMessageError") and kind != "retry")
            ):
                add_finding(f"saved_although_{outcome}", event)
            if outcome is None and indexes.get(message_id, end_index) < end_index:
                add_finding("lookup_denies_saved_message", event)
        for offset, (index, message_id, result) in enumerate(event.get("messages", [])):
            if ids.get(index, message_id) != message_id or index != event.get("from_index", index - offset) + offset:
                add_finding("wrong_message", event)
            elif event["has_results"] and index < len(results) and results[index] != result:
                add_finding("wrong_result", event)
        if (
            kind == "read"
            and not error
            and len(event["messages"]) < event["limit"]
            and event["from_index"] + len(event["messages"]) < end_index
        ):
            add_finding("read_ends_early", event)
        if (
            kind == "query"
            and not error
            and (
                event["count"] < end_index
                or (event["count"] < len(chains) and chains[event["count"]].hex() != event["chain"])
            )
        ):
            add_finding("wrong_query_answer", event)
        if error and error not in ("ExpiredError", "BusyError") and "exceeds the limit" not in event["text"]:
            add_finding(f"note_{kind}_{error}", event)
        if duration_s > 24:
            add_finding(f"note_slow_{kind}", event)
    print("  library counts", dict(sorted(counts.items())))
    for name, items in findings.items():
        print(f"  library {name} x{len(items)}: {json.dumps(items[0])[:1000]}")
    return not any(not name.startswith("note_") for name in findings)
