"""Checks a record offline. A violation fails the run; a note is behavior that the documentation allows."""

import base64
import bisect
import collections
import hashlib
import json
import re

from stockade_checker.crypto import VerificationError

from proofs import Verifier, compute_root
from result_checker import ResultChecker
from service_model import advance_chain
from slots import FIRST_FOLLOWER_SLOT, TWIN_SLOT

NOT_ADMITTED = {"busy", "unavailable", "invalid", "too_large", "forbidden"}
STATUS_CODES = {
    "busy": (429, "RESOURCE_EXHAUSTED"),
    "unavailable": (503, "UNAVAILABLE"),
    "invalid": (400, 405, "INVALID_ARGUMENT"),
    "too_large": (400, 413, "INVALID_ARGUMENT"),
    "expired": (410, "FAILED_PRECONDITION"),
    "pruned": (410, "OUT_OF_RANGE"),
    "outcome_unknown": (504, "DEADLINE_EXCEEDED"),
    "not_found": (404, "NOT_FOUND", "UNIMPLEMENTED"),
    "forbidden": (403, "PERMISSION_DENIED"),
}
BUSY_CAUSE_PATTERN = re.compile(
    "lane_rate|lane_stalled|lane_window|bulk_rate|deduplication_table|late|lane_limited|disk_space|host_queue|service|"
    "group_capacity|group_disk_space|pending_lifetime|client_rate|(client_)?max_[a-z_]+|[a-z]+_timeout_ms|"
    # docs/api.md also allows the reason why the replica is not ready.
    "disk_full|sync_stalled|unresponsive|draining|wrong_clock|no_quorum|not_voter|catching_up|"
    "service_unavailable|no_progress|deduplication_full"
)
READ_LEASE_S, MAX_RECOVERY_S = 5, 30
# A machine that is short of CPU can cause these, so they are notes without `checks_timing`.
TIMING_VIOLATIONS = {
    "bandwidth_above_cap",
    "busy_after_own_receipt",
    "follower_ready_beyond_documented_staleness",
    "no_reply_from_running_replica",
    "query_above_future_min_height",
    "read_without_lease",
    "ready_beyond_documented_staleness",
    "recovery_above_30_s",
    "timeout_instead_of_busy",
    "unavailable_during_tolerated_fault",
}
# An independent limit, below the worst case that `stockade config check` prints.
MAX_RESIDENT_BYTES = 512 << 20
# peer_bytes_per_s, plus a quarter for the burst.
MAX_PEER_BYTES_PER_S = 50_000_000


def read_record(directory):
    events = [json.loads(line) for line in (directory / "record.jsonl").read_text().splitlines()]
    for path in sorted(directory.glob("replica-*/service.jsonl")):
        for line in path.read_text().splitlines(keepends=True):
            if line.endswith("}\n"):
                call = json.loads(line)
                events.append(
                    {
                        **call,
                        "kind": "service",
                        "slot": int(path.parent.name.split("-")[1]),
                        "time": round(call["time"] - events[0]["origin"], 4),
                    }
                )
    return events


def get_process(event):
    return event["slot"], event["process_started_at"]


def is_follower(event):
    return FIRST_FOLLOWER_SLOT <= event["slot"] < TWIN_SLOT


class FirstSeenTimes:
    """The earliest time at which a client held proof of a value of at least a given size."""

    def __init__(self, observations):
        self.times, self.values = [], []
        for time, value in sorted(observations):
            if not self.values or value > self.values[-1]:
                self.times.append(time)
                self.values.append(value)

    def get_time(self, value):
        index = bisect.bisect_left(self.values, value)
        return self.times[index] if index < len(self.times) else float("inf")


class Checker:
    def __init__(self, events):
        self.events, self.settings = collections.defaultdict(list), events[0]
        for event in events:
            self.events[event["kind"]].append(event)
        self.violations, self.notes = collections.defaultdict(list), collections.defaultdict(list)
        self.ids, self.indexes, self.summaries, self.receipts = {}, {}, {}, []
        self.attempt_counts, self.expiries, self.counts = collections.Counter(), {}, collections.Counter()
        self.results = collections.defaultdict(list)

    def add_violation(self, name, event, text="", is_note=False):
        fields = {
            key: event[key]
            for key in (
                "kind",
                "time",
                "sent_at",
                "slot",
                "process_started_at",
                "disk",
                "result",
                "text",
                "id",
                "index",
                "from_index",
            )
            if key in event
        }
        is_note |= not self.settings["checks_timing"] and name.partition(":")[0] in TIMING_VIOLATIONS
        (self.notes if is_note else self.violations)[name].append({"detail": text, **fields})

    def add_entries(self, event, first_index, ids):
        for index, message_id in enumerate(ids, first_index):
            if self.ids.setdefault(index, message_id) != message_id:
                self.add_violation("two_messages_at_one_index", event, f"index {index}")
            if self.indexes.setdefault(message_id, index) != index:
                self.add_violation(
                    "one_message_at_two_indexes", event, f"indexes {self.indexes[message_id]} and {index}"
                )
            if (
                message_id not in self.expiries
                and not self.settings["background_rate"]
                and not self.settings["has_library_client"]
            ):
                self.add_violation("message_never_submitted", event, f"index {index}")

    def add_summaries(self, event, summaries):
        for summary in summaries:
            if self.summaries.setdefault(summary.height, summary) != summary:
                self.add_violation("two_blocks_at_one_height", event, f"height {summary.height}")
        return summaries

    def add_receipt(self, event, time, message_id, index, summary):
        self.add_entries(event, index, [message_id])
        self.receipts.append((time, message_id, index, summary.height, event))
        if summary.timestamp_ms > self.expiries.get(message_id, summary.timestamp_ms):
            self.add_violation("saved_after_expiry", event)

    def verify_proof(self, event, text):
        return self.add_summaries(event, self.verifier.verify_block_proof(base64.b64decode(text)))

    def check_unary_reply(self, event):
        if event["kind"] == "submit":
            self.results[event["id"]].append((event["result"], event))
        if event["result"] == "saved":
            index, summaries = self.verifier.verify_receipt(
                base64.b64decode(event["receipt"]), bytes.fromhex(event["id"])
            )
            if (index, summaries[0].height) != (event["index"], event["height"]):
                raise VerificationError("index or height differs from the receipt")
            self.add_receipt(event, event["time"], event["id"], index, self.add_summaries(event, summaries)[0])

    def check_stream(self, event):
        tags = [tag for item in event["groups"] + event["refusals"] for tag in item["tags"]]
        if len(tags) != len(set(tags)) or (event["result"] == "complete" and len(tags) != len(event["ids"])):
            self.add_violation(
                "stream_tag_not_answered_once", event, f"{len(tags)} results for {len(event['ids'])} tags"
            )
        for item in event["refusals"]:
            for tag in item["tags"]:
                self.results[event["ids"][tag]].append((item["result"], event))
        for item in event["groups"]:
            summary = self.verify_proof(event, item["proof"])[0]
            leaves = {
                leaf: bytes.fromhex(event["ids"][tag]) for tag, leaf in zip(item["tags"], item["leaves"], strict=True)
            }
            if compute_root(leaves, summary.message_count, base64.b64decode(item["siblings"])) != summary.root:
                raise VerificationError("the multiproof gives another root")
            for tag, leaf in zip(item["tags"], item["leaves"], strict=True):
                self.results[event["ids"][tag]].append(("saved", event))
                self.add_receipt(event, item["time"], event["ids"][tag], summary.first_index + leaf, summary)

    def has_retention(self, event):
        """Returns whether the members, or the follower that answered `event`, prune."""
        return bool(
            self.settings["retention_s"]
            or (
                is_follower(event)
                and self.settings["followers"][event["slot"] - FIRST_FOLLOWER_SLOT].get("retention_s")
            )
        )

    def check_page(self, event):
        if event["result"] == "pruned":
            if event.get("has_results") and event["first_index"] is None:
                return
            if not self.has_retention(event):
                self.add_violation("pruned_without_retention", event, f"from_index {event['from_index']}")
            elif event["first_index"] is None or event["first_index"] <= event["from_index"]:
                self.add_violation("pruned_at_or_above_first_index", event, f"from_index {event['from_index']}")
        if event["result"] != "page":
            return
        if "ids" in event:
            if not event["is_consistent"]:
                self.add_violation("gap_in_page", event)
            for index, (message_id, receipt) in enumerate(
                zip(event["ids"], event.get("receipts") or [], strict=False), event["from_index"]
            ):
                proven_index, summaries = self.verifier.verify_receipt(
                    base64.b64decode(receipt), bytes.fromhex(message_id)
                )
                self.add_summaries(event, summaries)
                if proven_index != index:
                    raise VerificationError(f"the receipt of the message at index {index} proves index {proven_index}")
            return self.add_entries(event, event["from_index"], event["ids"])
        index = event["from_index"]
        if event["page_first_index"] != index:
            self.add_violation("gap_in_page", event, f"expected first_index {index}, got {event['page_first_index']}")
        summaries = {item.height: item for item in self.verify_proof(event, event["proof"])} if event["proof"] else {}
        for section in event["sections"]:
            summary = summaries[section["height"]]
            leaves = dict(enumerate(map(bytes.fromhex, section["ids"]), index - summary.first_index))
            if compute_root(leaves, summary.message_count, base64.b64decode(section["siblings"])) != summary.root:
                raise VerificationError(f"the section at index {index} gives another root")
            self.add_entries(event, index, section["ids"])
            index += len(section["ids"])

    def check_block(self, event):
        if event["result"] == "block" and self.verify_proof(event, event["proof"])[0].height != event["height"]:
            raise VerificationError("the proof is of another height")

    def check_epochs(self, event):
        for proof in event.get("proofs", []):
            self.verifier.append_epoch_proof(base64.b64decode(proof))

    def check_services(self):
        chains, chain, by_height, entry_replicas = {0: "00" * 32}, bytes(32), {0: "00" * 32}, {}
        self.chains, self.chains_by_height = chains, by_height
        calls = [call for call in self.events["service"] if call["call"] == "apply"]
        for call in calls:
            self.add_entries(call, call["first_index"], call["ids"])
        while len(chains) - 1 in self.ids:
            chain = advance_chain(chain, bytes.fromhex(self.ids[len(chains) - 1]))
            chains[len(chains)] = chain.hex()
        for call in calls:
            if (call["height"], call["first_index"]) != (call["previous_height"] + 1, call["previous_count"]):
                self.add_violation(
                    "service_block_out_of_order", call, f"height {call['height']} after {call['previous_height']}"
                )
            summary, epoch = (
                self.summaries.get(call["height"]),
                self.verifier.epochs[self.verifier.find_epoch(call["height"])],
            )
            if summary and (summary.first_index, summary.message_count, summary.timestamp_ms) != (
                call["first_index"],
                len(call["ids"]),
                call["timestamp_ms"],
            ):
                self.add_violation("service_block_differs_from_summary", call, f"height {call['height']}")
            members_digest = hashlib.sha256(
                b"".join(bytes([replica]) + key for replica, key, _ in epoch.members)
            ).hexdigest()[:16]
            # The record may lack an epoch that began after the last read.
            if call["epoch"] < len(self.verifier.epochs) and (
                (call["epoch"], call["members_digest"], call["service_version"])
                != (epoch.number, members_digest, epoch.parameters["service_version"])
            ):
                self.add_violation(
                    "service_block_has_wrong_epoch",
                    call,
                    f"height {call['height']}: epoch {call['epoch']}, expected {epoch.number}",
                )
            if entry_replicas.setdefault(call["height"], call["entry_replicas"]) != call["entry_replicas"]:
                self.add_violation("service_entry_replicas_differ", call, f"height {call['height']}")
            if by_height.setdefault(call["height"], call["chain"]) != call["chain"] or (
                chains.get(call["first_index"] + len(call["ids"]), call["chain"]) != call["chain"]
            ):
                self.add_violation("service_state_diverged", call, f"height {call['height']}")
        for call in self.events["service"]:
            self.counts[f"service:{call['call']}"] += 1
            if call["call"] == "refuse":
                self.add_violation(
                    "service_refused_block",
                    call,
                    f"height {call['height']} after {call['previous_height']}",
                    is_note=True,
                )
            if call["call"] == "snapshot" and call["height"] != call["previous_height"]:
                self.add_violation(
                    "service_snapshot_at_wrong_height", call, f"{call['height']} at {call['previous_height']}"
                )
            if call["call"] == "restore" and not (call["is_intact"] and by_height.get(call["height"]) == call["chain"]):
                self.add_violation("service_restored_wrong_state", call, f"height {call['height']}")

    def check_denial(self, name, event, proven_at, own_proven_at):
        """`event` denies data for which a client has held a receipt since `proven_at`."""
        if proven_at >= event["sent_at"] or event.get("allows_stale"):
            return
        detail = f"{event['sent_at'] - proven_at:.3f} s after the receipt"
        if name == "ready" and is_follower(event):
            # A follower stays ready for 5 s without a quorum, and up to 3 s of block time behind.
            if event["sent_at"] - proven_at > READ_LEASE_S + 3.5:
                self.add_violation("follower_ready_beyond_documented_staleness", event, detail)
        elif own_proven_at < event["sent_at"]:
            self.add_violation(f"{name}_after_own_receipt", event, detail)
        elif proven_at < event["process_started_at"]:
            self.add_violation(f"{name}_before_catch_up", event, detail)
        elif name != "ready":
            self.add_violation(f"{name}_after_receipt", event, detail)
        elif event["sent_at"] - proven_at > 5.5:
            self.add_violation(f"{name}_beyond_documented_staleness", event, detail)
        elif event["sent_at"] - proven_at > 1:
            self.add_violation(f"{name}_over_1_s_stale", event, detail, is_note=True)
        else:
            self.counts[f"{name}_under_1_s_stale"] += 1

    def check_negative_replies(self):
        infinity, saved_at, own_saved_at, by_process = float("inf"), {}, {}, collections.defaultdict(list)
        for time, message_id, index, _, event in sorted(self.receipts, key=lambda receipt: receipt[0]):
            saved_at.setdefault(message_id, time)
            own_saved_at.setdefault((get_process(event), message_id), time)
            by_process[get_process(event)].append((time, index + 1))
        counts = FirstSeenTimes((receipt[0], receipt[2] + 1) for receipt in self.receipts)
        heights = FirstSeenTimes((receipt[0], receipt[3]) for receipt in self.receipts)
        self.receipt_counts, first_attempt_times = counts, {}
        for event in self.events["attempt"]:
            for message in event["messages"]:
                first_attempt_times.setdefault(message[0], event["time"])
        for message_id, index in self.indexes.items():
            if counts.get_time(index + 1) < first_attempt_times.get(message_id, 0):
                self.add_violation("message_ordered_before_earlier_receipt", {"id": message_id}, f"index {index}")
        own_counts = collections.defaultdict(
            lambda: FirstSeenTimes([]), {key: FirstSeenTimes(value) for key, value in by_process.items()}
        )
        for event in self.events["lookup"]:
            if event["result"] == "expired" and event["id"] in self.indexes:
                self.add_violation("expired_but_saved", event, f"index {self.indexes[event['id']]}")
            if event["result"] in ("unknown", "pending"):
                self.check_denial(
                    event["result"],
                    event,
                    saved_at.get(event["id"], infinity),
                    own_saved_at.get((get_process(event), event["id"]), infinity),
                )
        for event in self.events["read"]:
            if event.get("count") == 0:
                self.check_denial(
                    "empty_page",
                    event,
                    counts.get_time(event["from_index"] + 1),
                    own_counts[get_process(event)].get_time(event["from_index"] + 1),
                )
        for event in self.events["block"]:
            if event["result"] == "not_found":
                self.check_denial("block_not_found", event, heights.get_time(event["height"]), infinity)
        for event in self.events["status"]:
            if event.get("is_ready"):
                self.check_denial("ready", event, counts.get_time(event["message_count"] + 1), infinity)
        for message_id, results in self.results.items():
            self.counts.update(f"submit:{result}" for result, _ in results)
            if message_id not in self.indexes:
                continue
            if len(results) == self.attempt_counts[message_id] and all(result in NOT_ADMITTED for result, _ in results):
                self.add_violation("not_admitted_but_saved", results[0][1], f"index {self.indexes[message_id]}")
            for result, event in results:
                if result == "expired":
                    self.add_violation("expired_but_saved", event, f"index {self.indexes[message_id]}")
                if result == "invalid" and saved_at.get(message_id, infinity) < event["sent_at"]:
                    self.check_denial(
                        "invalid",
                        event,
                        saved_at[message_id],
                        own_saved_at.get((get_process(event), message_id), infinity),
                    )
                if result == "busy" and saved_at.get(message_id, infinity) < event["sent_at"]:
                    is_own = own_saved_at.get((get_process(event), message_id), infinity) < event["sent_at"]
                    self.add_violation(
                        "busy_after_own_receipt" if is_own else "busy_after_receipt",
                        event,
                        f"{event['sent_at'] - saved_at[message_id]:.3f} s after the receipt",
                        is_note=not is_own or self.settings["requires_busy"],
                    )
        for event in self.events["subscription"]:
            # A subscription's first empty page must cover the receipts that preceded the call.
            if event.get("count") == 0:
                self.check_denial("empty_subscription_page", event, counts.get_time(event["from_index"] + 1), infinity)
        for event in self.events["submit"] + self.events["lookup"]:
            if event["result"] == "pruned" and not self.has_retention(event):
                self.add_violation("pruned_without_retention", event)
            if (
                event["result"] == "pruned"
                and saved_at.get(event["id"], infinity) < event["sent_at"]
                and (self.indexes[event["id"]] >= (event.get("first_index") or infinity))
            ):
                self.add_violation(
                    "pruned_but_retained",
                    event,
                    f"index {self.indexes[event['id']]}, first_index {event['first_index']}",
                )

    def check_replies_arrive(self):
        outages, started = collections.defaultdict(list), {}
        for event in sorted(self.events["fault"] + self.events["exit"], key=lambda event: event["time"]):
            action, slot = event.get("action", "stop"), event["slot"]
            if action in ("pause", "stop"):
                started.setdefault(slot, event["time"])
            elif action in ("resume", "start"):
                outages[slot].append((started.pop(slot, 0), event["time"] + (3 if action == "start" else 0)))
        for slot, time in started.items():
            outages[slot].append((time, float("inf")))
        # A read of results may wait for a barrier and then for the service, which can exceed the client's timeout.
        for event in (
            event
            for kind in ("submit", "stream", "lookup", "read", "block", "result", "query")
            for event in self.events[kind]
        ):
            if event["result"] in ("timeout", "transport")[bool(event.get("has_results")) :] and not any(
                start <= event["time"] + 0.5 and event["sent_at"] <= end for start, end in outages[event["slot"]]
            ):
                self.add_violation("no_reply_from_running_replica", event)

    def check_members(self):
        faults = self.events["fault"]
        restored = {fault["slot"] for fault in faults if fault["action"] == "twin"}
        removed = {fault["slot"] for fault in faults if fault["action"] == "remove"}
        reported = set()
        for event in self.events["status"]:
            for tally in event.get("complaints", []):
                if (
                    tally["class"] == "blamable"
                    and tally["accused"] not in restored
                    and (tally["accused"], "blamed") not in reported
                ):
                    reported.add((tally["accused"], "blamed"))
                    self.add_violation("honest_member_blamed", event, json.dumps(tally))
            for slot, state in event.get("states", {}).items():
                slot = int(slot)
                if (
                    state in ("disconnected", "removed")
                    and (slot, state) not in reported
                    and (state, slot in removed) != ("removed", True)
                ):
                    reported.add((slot, state))
                    name = "restored_backup_expelled" if slot in restored else "honest_member_expelled"
                    self.add_violation(
                        name, event, f"member {slot} is {state}: {event['sanctions']}", is_note=slot in restored
                    )

    def check_retention(self):
        """A replica that never restored a snapshot may delete only expired messages that are older than retention_s."""
        synced_slots, checked = {event["slot"] for event in self.events["state_sync"]}, set()
        timestamps_ms = {
            summary.first_index + summary.message_count: summary.timestamp_ms
            for summary in self.summaries.values()
            if summary.message_count
        }
        self.counts["state_sync"] = sum(event["count"] for event in self.events["state_sync"])
        for event in self.events["status"]:
            first_index = event.get("first_index")
            if (
                first_index
                and event["slot"] not in synced_slots | {TWIN_SLOT}
                and (event["slot"], first_index) not in checked
            ):
                checked.add((event["slot"], first_index))
                now_ms = self.get_unix_ms(event)
                expiry_ms = max(self.expiries.get(self.ids.get(index), 0) for index in range(first_index))
                if (
                    max(
                        expiry_ms,
                        timestamps_ms.get(first_index, 0)
                        + 1000 * (event.get("retention_s", self.settings["retention_s"]) or 10**9),
                    )
                    > now_ms + 1000
                ):
                    self.add_violation("pruned_too_early", event, f"first_index {first_index}")

    def check_group_retention(self):
        """At the end, some member must still store each message that is younger than retention_s."""
        statuses = {
            event["slot"]: event
            for event in self.events["status"]
            if event["result"] == "status" and not is_follower(event)
        }
        newest = max(statuses.values(), key=lambda event: (event["epoch"], event["time"]))
        members = [
            statuses[int(slot)]
            for slot, state in newest["states"].items()
            if state != "removed" and int(slot) in statuses
        ]
        first_index = min(event["first_index"] for event in members)
        now_ms = self.get_unix_ms(newest)
        lost = [
            summary
            for summary in self.summaries.values()
            if summary.message_count
            and summary.first_index < first_index
            and summary.timestamp_ms + 1000 * (self.settings["retention_s"] or 0) > now_ms + 1000
        ]
        if lost:
            self.add_violation(
                "retained_messages_lost_by_all_members",
                newest,
                f"no member stores an index below {first_index}; {sum(item.message_count for item in lost)} of those "
                "messages are younger than retention_s",
            )

    def check_log(self):
        for height, summary in self.summaries.items():
            parent = self.summaries.get(height - 1)
            if parent and (parent.digest != summary.previous or parent.timestamp_ms > summary.timestamp_ms):
                self.add_violation("blocks_not_chained", {}, f"height {height}")
            if parent and parent.first_index + parent.message_count != summary.first_index:
                self.add_violation("indexes_not_dense", {}, f"height {height}")
        self.counts.update(
            log_length=max(self.ids, default=-1) + 1,
            observed_indexes=len(self.ids),
            receipts=len(self.receipts),
            epoch_count=len(self.verifier.epochs),
        )
        for event in self.events["audit"]:
            end_index = max(
                (receipt[2] + 1 for receipt in self.receipts if receipt[0] < event["started_at"]), default=0
            )
            if event["end_index"] < end_index:
                name = "saved_message_lost" if event["result"] == "page" else "history_unreadable"
                self.add_violation(
                    name, event, f"the readable log ends at {event['end_index']}, receipts at {end_index}"
                )

    def check_archives(self):
        """At the end, a node without retention_s must serve every message that a member without retention_s serves."""
        audits = [
            event
            for event in {event["slot"]: event for event in self.events["audit"]}.values()
            if not event["retention_s"]
        ]
        for event in audits:
            for first_index, end_index in event["skipped_ranges"]:
                holders = [
                    other["slot"]
                    for other in audits
                    if not is_follower(other)
                    and any(low < end_index and first_index < high for low, high in other["held_ranges"])
                ]
                self.add_violation(
                    "archive_gap_not_filled" if holders else "archive_gap_without_holder",
                    event,
                    f"indexes {first_index} to {end_index}, holders {holders}",
                    is_note=not holders and bool(self.settings["retention_s"]),
                )

    def check_errors(self):
        """Checks status codes, the fields of `busy`, and that an overload without faults gets `busy`."""
        for kind in ("submit", "stream", "lookup", "read", "block", "result", "query"):
            for event in self.events[kind]:
                if event.get("status_code") and event["status_code"] not in STATUS_CODES.get(
                    event["result"], [event["status_code"]]
                ):
                    self.add_violation("wrong_status_code", event, f"{event['status_code']}")
                for reply in [event, *event.get("refusals", [])]:
                    if reply["result"] == "busy":
                        cause, retry_after_ms = reply.get("cause"), reply.get("retry_after_ms")
                        self.counts[f"busy:{kind}:{cause}"] += len(reply.get("tags", [0]))
                        if not int(retry_after_ms or 0) or not BUSY_CAUSE_PATTERN.fullmatch(cause or ""):
                            self.add_violation(
                                "busy_without_cause_or_delay",
                                event,
                                f"cause {cause}, retry_after_ms {retry_after_ms}: {reply.get('text')}",
                            )
                if (
                    kind == "submit"
                    and is_follower(event)
                    and event["result"] not in ("forbidden", "transport", "timeout")
                ):
                    self.add_violation("follower_accepts_submission", event)
        for message_id, results in self.results.items():
            for result, event in results:
                if self.settings["requires_busy"] and result in ("outcome_unknown", "timeout", "transport"):
                    self.add_violation(
                        "timeout_instead_of_busy",
                        event,
                        f"size {self.sizes[message_id]} saved={message_id in self.indexes}",
                    )
        for event in self.events["recovery"]:
            if event["is_ready"] and event["duration_s"] > MAX_RECOVERY_S:
                self.add_violation("recovery_above_30_s", event, f"{event['duration_s']} s")

    def check_availability(self):
        """Within each recorded window, the nodes without a fault must answer every request."""
        for window in self.events["availability"]:
            for event in (
                event
                for kind in ("submit", "lookup", "read", "block", "result", "query")
                for event in self.events[kind]
            ):
                if (
                    event["slot"] not in window["faulty_slots"]
                    and window["started_at"] < event["sent_at"] < window["time"]
                ):
                    role = "follower" if is_follower(event) else "member"
                    key = f"peak_latency_ms:{window['fault']}:{event['kind']}:{role}"
                    self.counts[key] = max(self.counts[key], round(1000 * (event["time"] - event["sent_at"])))
                    self.counts["requests_during_tolerated_fault"] += 1
                    if (
                        event["result"] in ("unavailable", "outcome_unknown", "timeout")
                        or (event.get("answer") or {}).get("error") == "unavailable"
                    ):
                        self.add_violation(f"unavailable_during_tolerated_fault:{window['fault']}", event)

    def check_read_leases(self):
        """A member that a partition separates from every quorum must stop serving reads after READ_LEASE_S."""
        faults = self.events["fault"]
        if any(fault["action"] in ("add", "remove", "twin") for fault in faults):
            return
        for rank, fault in enumerate(faults):
            if fault["action"] != "partition":
                continue
            healed_at = next(
                (
                    item["time"]
                    for item in faults[rank:]
                    if (item["action"], item.get("partition_id")) == ("heal", fault["partition_id"])
                ),
                float("inf"),
            )
            member_count, sides = len(fault["members"]), [fault["sources"], fault["destinations"]]
            slots = {
                slot
                for side, other in (sides, sides[::-1])
                if 3 * (member_count - len(other)) <= 2 * member_count
                for slot in side
            }
            for event in (
                event for kind in ("lookup", "read", "block", "result", "query") for event in self.events[kind]
            ):
                if (
                    event["slot"] in slots
                    and fault["time"] + READ_LEASE_S + 0.5 < event["sent_at"]
                    and event["time"] < healed_at
                    and not event.get("allows_stale")
                ):
                    self.counts["reads_without_quorum"] += 1
                    if event["result"] in ("saved", "page", "block", "result", "results", "answer"):
                        self.add_violation(
                            "read_without_lease", event, f"{event['sent_at'] - fault['time']:.1f} s after the partition"
                        )

    def get_unix_ms(self, event):
        return self.settings["origin_unix_ms"] + 1000 * event["time"]

    def check_statuses(self):
        faults, seen = self.events["fault"], set()
        for event in self.events["status"]:
            for violator in event.get("violators", []):
                if (event["slot"], violator) not in seen:
                    seen.add((event["slot"], violator))
                    self.add_violation("honest_member_is_violator", event, f"member {violator}")
            if (
                event["result"] == "status"
                and is_follower(event)
                and (event["role"] != "follower" or not event["follower"])
            ):
                # docs/known-issues.md lists this.
                self.add_violation(
                    "follower_status_lacks_field", event, f"role {event['role']}, cause {event['cause']}", is_note=True
                )
            if event.get("block_timestamp_ms", 0) > self.get_unix_ms(event) + 1100:
                self.add_violation("block_time_ahead", event)
            if event["result"] == "status" and event["is_ready"] != (event["cause"] is None):
                self.add_violation("ready_differs_from_problem", event)
            for slot, state in event.get("states", {}).items():
                if state == "demoted" and (slot, state) not in seen:
                    seen.add((slot, state))
                    self.add_violation("demoted", event, f"member {slot} {event['sanctions']}", is_note=True)
        damaged_slots = {
            fault["slot"]
            for fault in faults
            if fault["action"] == "damage" or fault.get("disk") in ("stale", "restored")
        }
        last_statuses = {event["slot"]: event for event in self.events["status"] if event["result"] == "status"}
        for event in self.events["status"]:
            is_last = event is last_statuses.get(event["slot"])
            if (
                event.get("damaged_block_count")
                and event["slot"] not in damaged_slots
                and (is_last or (event["slot"], "damage") not in seen)
            ):
                seen.add((event["slot"], "damage"))
                self.add_violation(
                    "damage_without_disk_fault",
                    event,
                    f"damaged_ranges {event.get('damaged_ranges')}",
                    is_note=not is_last,
                )

    def check_replica_logs(self):
        losses = collections.Counter(
            fault["slot"]
            for fault in self.events["fault"]
            if fault.get("disk") not in (None, "intact", "initial")
            or fault["action"] in ("remove", "rekey", "rotate", "add", "twin")
        )
        for event in self.events["log"]:
            line = event["line"]
            if "signing state is lost" in line:
                if not losses[event["slot"]]:
                    self.add_violation("intact_disk_discarded_signing_state", event, line)
            elif "violated" in line:
                self.add_violation("log_violation", event, line)
            elif not any(
                word in line
                for word in (
                    "not ready",
                    "demoted",
                    "link ended",
                    "suspecting the",
                    "the service is down",
                    "a source has failed",
                    "is above the log's height",
                    "continuing from a snapshot",
                )
            ):
                self.add_violation(
                    "log_line:" + "".join(c for c in line.partition('"message":"')[2][:40] if not c.isdigit()),
                    event,
                    line,
                    is_note="panick" not in line,
                )

    def check_refusals(self):
        ready_times = collections.defaultdict(list)
        for event in self.events["status"]:
            ready_times[event["slot"]].append((event["time"], bool(event.get("is_ready"))))
        for message_id, results in self.results.items():
            for result, event in results:
                if result == "expired" and self.expiries[message_id] > self.get_unix_ms(event) + 1100:
                    self.add_violation("expired_before_expiry", event)
                if result in ("invalid", "too_large") and not self.settings["has_service"]:
                    self.add_violation("valid_message_refused", event)
                if result == "outcome_unknown" and event["kind"] == "submit":
                    samples = [
                        is_ready
                        for time, is_ready in ready_times[event["slot"]]
                        if event["sent_at"] <= time <= event["time"]
                    ]
                    if len(samples) > 5 and all(samples):
                        self.add_violation(
                            "timeout_at_ready_replica",
                            event,
                            f"size {self.sizes[message_id]} saved={message_id in self.indexes}",
                            is_note=True,
                        )
        for event in self.events["lookup"]:
            if event["result"] == "expired" and self.expiries.get(event["id"], 0) > self.get_unix_ms(event) + 1100:
                self.add_violation("expired_before_expiry", event)
        status_times = {slot: [time for time, _ in samples] for slot, samples in ready_times.items()}
        for event in self.events["read"] + self.events["lookup"] + self.events["block"]:
            if event["result"] == "unavailable":
                self.counts[f"unavailable:{event['kind']}:{re.sub('[0-9]+', 'N', event['text'])[:50]}"] += 1
                times, samples = status_times[event["slot"]], ready_times[event["slot"]]
                window = samples[
                    bisect.bisect_left(times, event["sent_at"] - 2) : bisect.bisect_right(times, event["time"] + 2)
                ]
                if len(window) > 5 and all(is_ready for _, is_ready in window):
                    self.add_violation(f"unavailable_{event['kind']}_at_ready_replica", event, is_note=True)
        for event in self.events["read"]:
            if event.get("count", 0) > event.get("limit", 1 << 30):
                self.add_violation("page_above_limit", event)

    def check_record(self):
        self.sizes = {item[0]: item[2] for event in self.events["attempt"] for item in event["messages"]}
        for event in self.events["attempt"]:
            for message_id, expires_at_ms, _ in event["messages"]:
                self.attempt_counts[message_id] += 1
                self.expiries[message_id] = expires_at_ms
        genesis = next(event["genesis"] for event in self.events["epochs"] if "genesis" in event)
        self.verifier = Verifier(bytes.fromhex(self.settings["group_id"]), base64.b64decode(genesis))
        for kind, check_event in [
            ("epochs", self.check_epochs),
            ("submit", self.check_unary_reply),
            ("stream", self.check_stream),
            ("lookup", self.check_unary_reply),
            ("read", self.check_page),
            ("subscription", self.check_page),
            ("client_page", self.check_page),
            ("block", self.check_block),
        ]:
            for event in self.events[kind]:
                if kind != "submit":
                    self.counts[f"{kind}:{event['result']}"] += 1
                try:
                    check_event(event)
                except (ValueError, KeyError, IndexError) as error:
                    self.add_violation("invalid_proof", event, repr(error))
        self.check_services()
        self.check_negative_replies()
        ResultChecker(self).check_record()
        self.check_archives()
        self.check_errors()
        self.check_read_leases()
        self.check_availability()
        self.check_replies_arrive()
        self.check_members()
        self.check_retention()
        self.check_group_retention()
        self.check_log()
        self.check_statuses()
        self.check_replica_logs()
        self.check_refusals()
        for event in self.events["exit"]:
            self.add_violation("process_exited", event, f"status {event['status']}: {event['log']}")
        for event in self.events["failure"]:
            self.add_violation(event["name"], event, event["detail"], event.get("is_note", False))
        for kind, limit in [("memory", MAX_RESIDENT_BYTES), ("bandwidth", MAX_PEER_BYTES_PER_S)]:
            self.counts[f"peak_{kind}_bytes"] = max((event["peak_bytes"] for event in self.events[kind]), default=0)
            if self.counts[f"peak_{kind}_bytes"] > limit:
                self.add_violation(f"{kind}_above_cap", {}, f"{self.counts[f'peak_{kind}_bytes']} exceeds {limit}")
        self.counts.update(
            f"fault:{fault['action']}" + (f":{fault['disk'].split('(')[0]}" if "disk" in fault else "")
            for fault in self.events["fault"]
        )
        for fault in self.events["fault"]:
            if fault["action"] == "power_loss":
                self.counts["dropped_bytes"] += sum(fault["dropped_bytes"].values())
                self.counts["dropped_directory_entries"] += len(fault.get("dropped_paths", []))
                self.counts["power_loss_of_whole_group"] += fault["is_whole_group"]
                self.counts["power_loss_with_dropped_log_bytes"] += any(
                    name.startswith("log/") for name in fault["dropped_bytes"]
                )
                self.counts["power_loss_with_dropped_result_bytes"] += any(
                    name.startswith("results/") for name in fault["dropped_bytes"]
                )
        self.counts["follower_replies"] = sum(
            is_follower(event)
            for kind in ("lookup", "read", "block", "subscription", "result", "query")
            for event in self.events[kind]
            if event["result"] not in ("transport", "timeout")
        )
        return self
