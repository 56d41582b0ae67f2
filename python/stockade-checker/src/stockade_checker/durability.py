"""Promise 1: a receipt proves a quorum, and its message is never lost, reordered or duplicated.

Memory: the submissions without their payloads, one summary per block, and two histories.
"""

import math
from collections import Counter
from pathlib import Path

from .crypto import DIGEST_BYTES, VerificationError, compute_path_root, compute_tree_root
from .epochs import EpochChain
from .formats import Summary, compute_message_id, decode_value, read_block_proof, split_chunks
from .json_encoding import MALFORMED_VALUE_ERRORS, decode_hex
from .records import (
    EncodedProof,
    Epochs,
    Inclusion,
    Run,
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
        self.logged_ids: set[bytes] = set()
        self.lost_indexes: set[int] = set()

    def check_records(self) -> None:
        self.check_epochs()
        self.check_proofs()
        self.check_submissions()
        self.check_real_time_order()
        self.check_histories()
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

    def check_histories(self) -> None:
        for replica in sorted(self.run.audited - self.replica_directories.keys()):
            self.verdict.add_violation(f"audited replica {replica} has no history")
        paths = {replica: directory / "history.bin" for replica, directory in self.replica_directories.items()}
        if not paths:
            return
        # Only the longest history, and those that are not a prefix of it, need the checks per message.
        reference_replica = max(paths, key=lambda replica: len(read_file(paths[replica])))
        reference = read_file(paths[reference_replica])
        self.check_history_content(reference_replica, reference)
        required_count = max(self.ids_by_index, default=-1) + 1
        for replica, path in paths.items():
            history = read_file(path)
            message_count, remainder = divmod(len(history), DIGEST_BYTES)
            if remainder:
                self.verdict.add_violation(f"history of replica {replica} ends with a partial id of {remainder} bytes")
            if not reference.startswith(history):
                offset = next(offset for offset, byte in enumerate(history) if byte != reference[offset])
                self.verdict.add_violation(
                    f"histories of replicas {replica} and {reference_replica} differ at index {offset // DIGEST_BYTES}"
                )
                self.check_history_content(replica, history)
            if replica in self.run.audited and message_count < required_count:
                self.lost_indexes.update(index for index in self.ids_by_index if index >= message_count)
                self.verdict.add_violation(
                    f"lost: history of replica {replica} has {message_count} messages, "
                    f"but index {required_count - 1} has a receipt"
                )
        for submission in self.submissions:
            if submission.outcome == "expired" and bytes.fromhex(submission.message_id) in self.logged_ids:
                self.verdict.add_violation(f"message {submission.message_id} is in a history, but was declared expired")

    def check_history_content(self, replica: int, history: bytes) -> None:
        message_ids = split_chunks(history, DIGEST_BYTES)
        counts = Counter(message_ids)
        self.logged_ids.update(counts)
        if len(counts) != len(message_ids):
            message_id, count = counts.most_common(1)[0]
            self.verdict.add_violation(f"duplicated: replica {replica} has message {message_id.hex()} {count} times")
        for index, message_id in self.ids_by_index.items():
            if index < len(message_ids) and message_ids[index] != message_id:
                if message_id not in counts:
                    self.lost_indexes.add(index)
                self.verdict.add_violation(
                    f"{'reordered' if message_id in counts else 'lost'}: replica {replica} does not have message "
                    f"{message_id.hex()} at index {index} of its receipt"
                )
        for summary in self.summaries_by_height.values():
            leaves = message_ids[summary.first_index : summary.first_index + summary.message_count]
            if len(leaves) == summary.message_count and compute_tree_root(leaves) != summary.root:
                self.verdict.add_violation(
                    f"replica {replica} contradicts the certified root of block {summary.height}"
                )
