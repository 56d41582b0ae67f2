"""Checks results and answers to queries against the model of service.py, and their proofs against the epochs."""

import base64
import bisect
import collections
import re
import struct

from stockade_checker.crypto import VerificationError

from proofs import compute_result_leaf, compute_root
from service_model import MAX_RESULT_BYTES, compute_result


def expand_result(value):
    return base64.b64decode(value[0]).ljust(value[1], b"\0")


class ResultChecker:
    """Runs after `checker` has collected the ids, the summaries and the chains."""

    def __init__(self, checker):
        self.checker, self.events, self.add_violation = checker, checker.events, checker.add_violation
        self.verifier, self.settings, self.counts = checker.verifier, checker.settings, checker.counts
        # The newest request in which each slot served each index, and each failed read of a result.
        self.served_at, self.failures = collections.defaultdict(dict), []
        self.statuses = collections.defaultdict(list)
        for event in self.events["status"]:
            if event.get("held_ranges") is not None:
                self.statuses[event["slot"], event["process_started_at"]].append(event)

    def compute_expected_result(self, index):
        if index + 1 in self.checker.chains:
            return compute_result(
                index, bytes.fromhex(self.checker.ids[index]), bytes.fromhex(self.checker.chains[index + 1])
            )

    def compare_result(self, event, index, result):
        if (expected := self.compute_expected_result(index)) is None:
            return self.add_violation("result_of_unknown_message", event, f"index {index}")
        self.counts["compared_results"] += 1
        if result != expected[: MAX_RESULT_BYTES + 1]:
            self.add_violation(
                "wrong_result", event, f"index {index}: {result[:40].hex()}, expected {expected[:40].hex()}"
            )
        if "slot" in event:
            served_at = self.served_at[index]
            served_at[event["slot"]] = max(served_at.get(event["slot"], 0), event["sent_at"])

    def check_signers(self, event, proven):
        """The proof needs f + 1 keys of the epoch that the node had stated before the request, or of a later one."""
        self.checker.add_summaries(event, [proven.summary])
        self.counts["result_proofs"] += 1
        if not event.get("allows_stale") and not any(
            self.verifier.has_current_keys(proven, number)
            for number in range(event.get("known_epoch", 0), len(self.verifier.epochs))
        ):
            self.add_violation(
                "result_proof_rests_on_retired_keys",
                event,
                f"height {proven.summary.height}, known_epoch {event['known_epoch']}",
            )

    def check_answer(self, event, index, answer, needs_proof):
        if "error" in answer:
            return self.failures.append(({**event, "text": answer["error_text"]}, index, answer["error"]))
        result = expand_result(answer["value"])
        self.compare_result(event, index, result)
        if answer["proof"]:
            proven_index, message_id, proven = self.verifier.verify_result_proof(
                base64.b64decode(answer["proof"]), result
            )
            if proven_index != index or event.get("height", proven.summary.height) != proven.summary.height:
                raise VerificationError(
                    f"the result proof for index {index} is of index {proven_index} at height {proven.summary.height}"
                )
            self.checker.add_entries(event, index, [message_id.hex()])
            self.check_signers(event, proven)
        elif needs_proof:
            self.add_violation("result_without_proof", event, f"index {index}")

    def check_block_results(self, event, block, indexes, ids, needs_proof):
        """`indexes` may be longer than the results of `block`. Returns the number of its results."""
        results = list(map(expand_result, block["values"]))
        for index, result in zip(indexes, results, strict=False):
            self.compare_result(event, index, result)
        if block["proof"]:
            proven = self.verifier.verify_block_result_proof(base64.b64decode(block["proof"]))
            leaves = {
                index - proven.summary.first_index: compute_result_leaf(index, bytes.fromhex(message_id), result)
                for index, message_id, result in zip(indexes, ids, results, strict=False)
            }
            if (
                len(leaves) != len(results)
                or block["leaves"] not in ([], list(leaves))
                or (
                    compute_root(leaves, proven.summary.message_count, base64.b64decode(block["siblings"]))
                    != proven.root
                )
            ):
                raise VerificationError(f"the results from index {indexes[0]} give another root")
            self.check_signers(event, proven)
        elif needs_proof:
            self.add_violation("result_without_proof", event, f"index {indexes[0]}")
        return len(results)

    def check_reply(self, event):
        needs_proof = not event.get("allows_stale")
        if event.get("answer"):
            self.check_answer(event, event["index"], event["answer"], needs_proof)
        elif event["result"] == "results":
            position = 0
            for block in event["blocks"]:
                ids = re.findall(".{64}", block["ids"])
                position += self.check_block_results(
                    event, block, event["indexes"][position : position + len(ids)], ids, True
                )
            if not position:
                self.add_violation("empty_result_list", event)
        elif event["kind"] == "result":
            self.failures.append((event, event["index"], event["result"]))
        elif event.get("has_results") and event["result"] == "page":
            index, needs_proof = event["from_index"], needs_proof and event["has_proofs"]
            for offset, answer in enumerate(event.get("answers") or []):
                self.check_answer(event, index + offset, answer, needs_proof)
            for section in event.get("sections", []):
                indexes = range(index, index + len(section["ids"]))
                if not section["results"] or self.check_block_results(
                    event, section["results"], indexes, section["ids"], needs_proof
                ) != len(indexes):
                    self.add_violation("page_lacks_result", event, f"index {index}")
                index += len(indexes)
        elif event.get("has_results") and event["first_index"] is None:
            self.failures.append((event, event["from_index"], event["result"]))

    def find_summary(self, index):
        rank = bisect.bisect_right(self.blocks, index, key=lambda summary: summary.first_index) - 1
        return (
            self.blocks[rank]
            if rank >= 0 and index < self.blocks[rank].first_index + self.blocks[rank].message_count
            else None
        )

    def is_held_throughout(self, event, height):
        """Returns whether the statuses of the same process before and after `event` list `height` in held_ranges."""
        statuses = self.statuses[event["slot"], event["process_started_at"]]
        before = next((status for status in reversed(statuses) if status["time"] < event["sent_at"]), None)
        after = next((status for status in statuses if status["sent_at"] > event["time"]), None)
        return bool(before and after) and all(
            any(low <= height <= high for low, high in status["held_ranges"]) for status in (before, after)
        )

    def check_pruned_result(self, event, index):
        summary = self.find_summary(index)
        later_slots = sorted(slot for slot, sent_at in self.served_at[index].items() if sent_at > event["time"])
        age_s = summary and (self.settings["origin_unix_ms"] - summary.timestamp_ms) / 1000 + event["time"]
        statuses = self.statuses[event["slot"], event["process_started_at"]]
        retention_s = statuses[0]["retention_s"] if statuses else self.settings["retention_s"]
        detail = f"index {index}, {age_s and round(age_s, 1)} s old, later served by {later_slots}"
        if "its block is pruned" in event["text"]:
            if not self.checker.has_retention(event):
                self.add_violation("pruned_without_retention", event, detail)
            elif summary and self.is_held_throughout(event, summary.height):
                self.add_violation("pruned_but_held", event, detail)
        elif summary and not (retention_s and age_s > retention_s):
            # With retention, all members may have pruned a result that this node missed.
            is_lost_by_retention = (
                self.settings["retention_s"]
                and age_s > self.settings["retention_s"]
                and not any(slot in self.verifier.chain.members[-1] for slot in later_slots)
            )
            name = "result_pruned_but_served_later" if later_slots else "result_lost"
            self.add_violation(
                "result_pruned_by_all_members" if is_lost_by_retention else name,
                event,
                detail,
                is_note=bool(is_lost_by_retention),
            )

    def check_failures(self):
        for event, index, code in self.failures:
            expected = self.compute_expected_result(index)
            if code == "pruned":
                self.check_pruned_result(event, index)
            elif code in ("not_found", "invalid") or (code == "too_large" and len(expected or b"") <= MAX_RESULT_BYTES):
                self.add_violation(f"result_{code}", event, f"index {index}")
            elif code == "unavailable":
                self.counts[f"unavailable:result:{re.sub('[0-9]+', 'N', event['text'])[:50]}"] += 1
                statuses = self.statuses[event.get("slot"), event.get("process_started_at")]
                before = next((status for status in reversed(statuses) if status["time"] < event["sent_at"]), None)
                if (
                    "the service is down" in event["text"]
                    and before
                    and (summary := self.find_summary(index))
                    and self.is_held_throughout(event, summary.height)
                    and not event["disk"].startswith("damaged")
                    and any(
                        low <= index <= high for low, high in (before["held_results"] or {}).get("index_ranges", [])
                    )
                ):
                    self.add_violation("stored_result_unavailable_without_service", event, f"index {index}")
        for event in self.events["read"] + self.events["subscription"]:
            if (
                event["result"] == "pruned"
                and event["first_index"] is not None
                and (summary := self.find_summary(event["from_index"]))
            ) and self.is_held_throughout(event, summary.height):
                self.add_violation("pruned_but_held", event, f"height {summary.height}")
        for event in self.events["result_audit"]:
            for index, code, text in event["failures"]:
                self.add_violation("result_unreadable", event, f"index {index}: {code} {text}")
        states = set()
        for event in self.events["status"]:
            if (
                event.get("service_state") in ("diverged", "foreign", "unsupported_version")
                and (event["slot"], event["service_state"]) not in states
            ):
                states.add((event["slot"], event["service_state"]))
                self.add_violation(f"correct_service_{event['service_state']}", event, event["service_error"])

    def check_query(self, event):
        if (
            event["result"] in ("not_found", "invalid")
            and event["has_service"]
            and (event["is_valid"] or event["result"] == "not_found")
        ):
            self.add_violation(f"query_{event['result']}", event)
        if event["result"] != "answer":
            return
        if not event["is_valid"] or not event["has_service"]:
            return self.add_violation("rejected_query_answered", event)
        height, message_count, chain = struct.unpack("<QQ32s", base64.b64decode(event["value"]))
        if chain.hex() != self.checker.chains.get(message_count) or chain.hex() != self.checker.chains_by_height.get(
            height
        ):
            self.add_violation("wrong_query_answer", event, f"height {height}, message_count {message_count}")
        if height != event["height"] or height < event["min_height"]:
            self.add_violation(
                "query_at_wrong_height",
                event,
                f"state at {height}, stated {event['height']}, min_height {event['min_height']}",
            )
        # A barrier may raise min_height, so only a height that was far ahead in a run without faults must be exact.
        if (
            self.settings["scenario"] == "baseline"
            and height > event["min_height"] > 0
            and (summary := self.checker.summaries.get(event["min_height"] - 3))
            and summary.timestamp_ms > self.settings["origin_unix_ms"] + 1000 * event["sent_at"] + 500
        ):
            self.add_violation(
                "query_above_future_min_height", event, f"state at {height}, min_height {event['min_height']}"
            )
        if (proven_at := self.checker.receipt_counts.get_time(message_count + 1)) < event["sent_at"]:
            self.add_violation(
                "query_misses_receipt",
                event,
                f"{event['sent_at'] - proven_at:.3f} s after the receipt of index {message_count}",
            )

    def check_record(self):
        for kind in ("submit", "result", "read", "subscription", "client_page"):
            for event in self.events[kind]:
                try:
                    self.check_reply(event)
                except (VerificationError, KeyError, IndexError) as error:
                    self.add_violation("invalid_result_proof", event, repr(error))
        self.blocks = sorted(
            (summary for summary in self.checker.summaries.values() if summary.message_count),
            key=lambda summary: summary.height,
        )
        self.check_failures()
        for event in self.events["query"]:
            self.check_query(event)
        self.counts.update(f"{kind}:{event['result']}" for kind in ("result", "query") for event in self.events[kind])
