"""Promise 1: a receipt proves a quorum, and its message is never lost, reordered or duplicated.

Memory: the submissions without their payloads, one summary per block, and the histories that no other contains.
"""

import math
from bisect import bisect_left
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from .crypto import DIGEST_BYTES, VerificationError, compute_path_root, compute_tree_root
from .epochs import EpochChain
from .formats import Summary, compute_message_id, decode_value, read_block_proof, split_chunks
from .json_encoding import MALFORMED_VALUE_ERRORS, decode_hex
from .records import (
    EncodedProof,
    Epochs,
    Inclusion,
    LogStart,
    Run,
    Sample,
    Submission,
    find_honest_replicas,
    read_file,
    read_json,
    read_json_lines,
)
from .verdicts import Verdict


def verify_inclusion(message_id: bytes, index: int, path: list[bytes], summary: Summary) -> None:
    if compute_path_root(message_id, index - summary.first_index, summary.message_count, path) != summary.root:
        raise VerificationError(f"path of index {index} does not lead to the root of height {summary.height}")


class History(NamedTuple):
    """The concatenated ids that a replica retains."""

    replica: int
    first_index: int
    content: bytes

    @property
    def end_index(self) -> int:
        return self.first_index + len(self.content) // DIGEST_BYTES

    def covers_history(self, other: "History") -> bool:
        return self.first_index <= other.first_index and other.end_index <= self.end_index

    def find_difference(self, other: "History") -> int | None:
        """Return the first index at which both have an id, and those differ."""
        first_index = max(self.first_index, other.first_index)
        own, others = (item.content[(first_index - item.first_index) * DIGEST_BYTES :] for item in (self, other))
        if own.startswith(others) or others.startswith(own):
            return None
        return first_index + next(offset for offset, byte in enumerate(own) if byte != others[offset]) // DIGEST_BYTES


class DurabilityChecker:
    def __init__(self, directory: Path, run: Run, chain: EpochChain) -> None:
        self.directory, self.run, self.chain = directory, run, chain
        self.replica_directories = find_honest_replicas(directory, run)
        self.verdict = Verdict()
        self.summaries_by_height: dict[int, Summary] = {}
        # The first summary of each proof, or None if the proof is invalid.
        self.summaries_by_proof: dict[int, Summary | None] = {}
        self.submissions: list[Submission] = []
        self.ids_by_index: dict[int, bytes] = {}
        self.indexes_by_id: dict[bytes, int] = {}
        # The index of each id in a history.
        self.logged_ids: dict[bytes, int] = {}
        self.lost_indexes: set[int] = set()

    def check_records(self, samples: list[Sample]) -> None:
        self.check_epochs()
        self.check_proofs()
        self.check_submissions()
        self.check_real_time_order()
        self.check_histories()
        self.check_log_starts((sample.replica, sample.log_start) for sample in samples if sample.log_start)
        signature_count = sum(map(len, self.chain.verified_votes.values()))
        self.verdict.is_exercised = bool(self.ids_by_index and self.run.audited)
        self.verdict.notes.append(
            f"{len(self.ids_by_index)} saved messages, {len(self.summaries_by_height)} blocks, "
            f"{signature_count} signatures, {len(self.chain.epochs)} epochs, "
            f"{len(self.replica_directories)} histories, {len(self.run.faults)} faults"
        )

    def check_epochs(self) -> None:
        for replica, directory in self.replica_directories.items():
            epochs = read_json(directory / "epochs.json", Epochs)
            try:
                if decode_hex(epochs.group_id) != self.chain.group_id:
                    raise VerificationError(f"group_id {epochs.group_id} is not that of group.toml")
                self.chain.append_json_proofs(epochs.proofs)
            except MALFORMED_VALUE_ERRORS as error:
                self.verdict.add_violation(f"epoch chain of replica {replica} is invalid: {error}")

    def check_proofs(self) -> None:
        for line in read_json_lines(self.directory / "proofs.jsonl", EncodedProof):
            try:
                proof = decode_value(read_block_proof, line.encoding)
                self.chain.verify_block_proof(proof)
            except VerificationError as error:
                self.verdict.add_violation(f"proof {line.proof} is invalid: {error}")
                self.summaries_by_proof[line.proof] = None
                continue
            self.summaries_by_proof[line.proof] = proof.summaries[0]
            for summary in proof.summaries:
                if self.summaries_by_height.setdefault(summary.height, summary) != summary:
                    self.verdict.add_violation(f"two different blocks are certified at height {summary.height}")
        height, digest, end_index = 0, self.chain.group_id, 0
        for _, summary in sorted(self.summaries_by_height.items()):
            is_child = summary.height == height + 1
            if summary.first_index < end_index or (
                is_child and (summary.previous, summary.first_index) != (digest, end_index)
            ):
                self.verdict.add_violation(f"certified height {summary.height} does not extend height {height}")
            height, digest, end_index = summary.height, summary.digest, summary.first_index + summary.message_count

    def check_submissions(self) -> None:
        for submission in read_json_lines(self.directory / "messages.jsonl", Submission):
            try:
                self.verify_submission(submission)
            except MALFORMED_VALUE_ERRORS as error:
                self.verdict.add_violation(f"message {submission.message_id}: {error}")
            submission.payload, submission.nonce, submission.receipt = b"", b"", None
            self.submissions.append(submission)

    def verify_submission(self, submission: Submission) -> None:
        message_id = compute_message_id(
            self.chain.group_id, submission.nonce, submission.expires_at_ms, submission.payload
        )
        if message_id.hex() != submission.message_id:
            raise VerificationError(f"nonce, expiry and payload hash to {message_id.hex()}")
        if (submission.outcome == "saved") != (submission.receipt is not None):
            raise VerificationError(f"outcome {submission.outcome} contradicts the presence of a receipt")
        if submission.receipt is not None:
            self.verify_receipt(message_id, submission.receipt)

    def verify_receipt(self, message_id: bytes, receipt: Inclusion) -> None:
        if receipt.proof not in self.summaries_by_proof:
            raise VerificationError(f"proof {receipt.proof} is not in proofs.jsonl")
        summary = self.summaries_by_proof[receipt.proof]
        if summary is None:
            raise VerificationError(f"receipt relies on the invalid proof {receipt.proof}")
        verify_inclusion(message_id, receipt.index, list(map(decode_hex, receipt.path)), summary)
        if (other_id := self.ids_by_index.setdefault(receipt.index, message_id)) != message_id:
            raise VerificationError(f"index {receipt.index} also has a receipt for message {other_id.hex()}")
        if (other_index := self.indexes_by_id.setdefault(message_id, receipt.index)) != receipt.index:
            raise VerificationError(f"duplicated: it has receipts for indexes {other_index} and {receipt.index}")

    def check_real_time_order(self) -> None:
        """A message that is first submitted after another's receipt arrived must have the higher index."""
        scheduled_s: dict[str, float] = {}
        completed_s: dict[str, float] = {}
        for submission in self.submissions:
            key = submission.message_id
            scheduled_s[key] = min(scheduled_s.get(key, math.inf), submission.scheduled_s)
            if submission.outcome == "saved" and submission.completed_s is not None:
                completed_s[key] = min(completed_s.get(key, math.inf), submission.completed_s)
        latest_scheduled_s, latest_index = -math.inf, 0
        for index, message_id in sorted(self.ids_by_index.items()):
            key = message_id.hex()
            if completed_s.get(key, math.inf) < latest_scheduled_s:
                self.verdict.add_violation(
                    f"reordered: index {index} had its receipt at {completed_s[key]:.3f} s, "
                    f"before index {latest_index} was submitted at {latest_scheduled_s:.3f} s"
                )
            if scheduled_s[key] > latest_scheduled_s:
                latest_scheduled_s, latest_index = scheduled_s[key], index

    def check_log_starts(self, starts: Iterable[tuple[int, LogStart]]) -> None:
        """Each start is that of a ready replica, which must hold every block of the retention period."""
        if self.run.retention is None:
            return
        summaries = [summary for _, summary in sorted(self.summaries_by_height.items())]
        violations: dict[int, str] = {}
        for replica, start in starts:
            # An empty block at `first_index` may be held.
            pruned_count = bisect_left(summaries, start.first_index, key=lambda summary: summary.first_index)
            if pruned_count == 0:
                continue
            summary, min_age_ms = summaries[pruned_count - 1], self.run.retention.min_age_ms
            if (age_ms := start.unix_ms - summary.timestamp_ms) < min_age_ms:
                violations.setdefault(
                    replica,
                    f"pruned early: replica {replica} starts at index {start.first_index}, but block {summary.height} "
                    f"is only {age_ms} ms old; expected at least {min_age_ms} ms",
                )
        for violation in violations.values():
            self.verdict.add_violation(violation)

    def check_histories(self) -> None:
        for replica in sorted(self.run.audited - self.replica_directories.keys()):
            self.verdict.add_violation(f"audited replica {replica} has no history")
        required_count = max(self.ids_by_index, default=-1) + 1
        # Only the ids that no earlier history has at their index need the checks per message.
        checked: list[History] = []
        for replica, directory in self.replica_directories.items():
            history = self.read_history(replica, directory)
            if replica in self.run.audited and history.end_index < required_count:
                self.lost_indexes.update(index for index in self.ids_by_index if index >= history.end_index)
                self.verdict.add_violation(
                    f"lost: history of replica {replica} has {history.end_index} messages, "
                    f"but index {required_count - 1} has a receipt"
                )
            differences = [(other, index) for other in checked if (index := history.find_difference(other)) is not None]
            for other, index in differences[:1]:
                self.verdict.add_violation(
                    f"histories of replicas {replica} and {other.replica} differ at index {index}"
                )
            if differences or not any(other.covers_history(history) for other in checked):
                self.check_history_content(history)
                checked = [history, *(other for other in checked if not history.covers_history(other))]
        for submission in self.submissions:
            if submission.outcome == "expired" and bytes.fromhex(submission.message_id) in self.logged_ids:
                self.verdict.add_violation(f"message {submission.message_id} is in a history, but was declared expired")

    def read_history(self, replica: int, directory: Path) -> History:
        start_path, content = directory / "log_start.json", read_file(directory / "history.bin")
        start = read_json(start_path, LogStart) if start_path.exists() else LogStart(0, 0)
        if remainder := len(content) % DIGEST_BYTES:
            self.verdict.add_violation(f"history of replica {replica} ends with a partial id of {remainder} bytes")
        if start.first_index > 0 and (self.run.retention is None or replica in self.run.retention.archives):
            self.lost_indexes.update(index for index in self.ids_by_index if index < start.first_index)
            self.verdict.add_violation(f"lost: replica {replica} keeps every block, but starts at {start.first_index}")
        self.check_log_starts([(replica, start)])
        return History(replica, start.first_index, content[: len(content) - remainder])

    def check_history_content(self, history: History) -> None:
        replica, first_index = history.replica, history.first_index
        message_ids = split_chunks(history.content, DIGEST_BYTES)
        held_ids = set(message_ids)
        for index, message_id in enumerate(message_ids, first_index):
            # The other occurrence may be pruned, and known only from its receipt.
            earlier_index = self.logged_ids.setdefault(message_id, self.indexes_by_id.get(message_id, index))
            if earlier_index != index:
                self.verdict.add_violation(
                    f"duplicated: replica {replica} has message {message_id.hex()} at index {index}, "
                    f"which also has index {earlier_index}"
                )
            if (expected_id := self.ids_by_index.get(index, message_id)) != message_id:
                if expected_id not in held_ids:
                    self.lost_indexes.add(index)
                self.verdict.add_violation(
                    f"{'reordered' if expected_id in held_ids else 'lost'}: replica {replica} does not have message "
                    f"{expected_id.hex()} at index {index} of its receipt"
                )
        for summary in self.summaries_by_height.values():
            offset = summary.first_index - first_index
            leaves = message_ids[offset : offset + summary.message_count]
            if offset >= 0 and len(leaves) == summary.message_count and compute_tree_root(leaves) != summary.root:
                self.verdict.add_violation(
                    f"replica {replica} contradicts the certified root of block {summary.height}"
                )
