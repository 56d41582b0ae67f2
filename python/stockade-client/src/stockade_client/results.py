"""Waits for proven results, and reads ahead for a caller that asks for one result after another.

Invariant: a call waits and fails only because of the results that its caller has asked for.
Memory: twice MAX_READ_AHEAD results, and one answer per call.
"""

import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from itertools import count

from . import stockade_pb2 as pb
from .calls import call_until
from .codec import Epoch
from .connections import RETRY_DELAY_S, Connections
from .epochs import EpochChecker
from .errors import UnavailableError, VerificationError
from .failures import REPLICA_ERRORS, ReplicaError
from .hashing import DIGEST_BYTES
from .queries import Proven, Query, QueryRun
from .result_proofs import BlockResultProof, ProvenResult, verify_result_tree
from .result_verifier import ResultVerifier
from .services import SERVICE_REFUSAL_ERRORS

MAX_REQUESTED_INDEXES = 8192
MIN_READ_AHEAD = 16
MAX_READ_AHEAD = 4096
# Far below the read lease, so a recovery that the client does not know of cannot have ended meanwhile.
READ_AHEAD_LIFETIME_S = 1.0


class ResultsQuery(Query[list[ProvenResult], None]):
    """Returns the results of a prefix of `indexes`, which ascend."""

    REFUSAL_ERRORS = SERVICE_REFUSAL_ERRORS

    def __init__(self, verifier: ResultVerifier, indexes: Sequence[int], needs_quorum: bool) -> None:
        self.description, self._request = f"result of index {indexes[0]}", pb.ResultsRequest(indexes=indexes)
        self._verifier, self._indexes, self._needs_quorum = verifier, list(indexes), needs_quorum

    def ask_replica(self, connections: Connections, replica: int, timeout_s: float) -> Proven[list[ProvenResult]]:
        response = connections.call_method(replica, "GetResults", self._request, pb.ResultsResponse, timeout_s)
        max_count = len(self._indexes)
        if len(response.blocks) > max_count or sum(len(block.results) for block in response.blocks) > max_count:
            raise VerificationError(f"the answer has more than the {max_count} requested results")
        results: list[ProvenResult] = []
        for block in response.blocks:
            proof, message_ids = self._verifier.verify_proof(replica, block.block_result_proof), block.message_ids
            height, first_index = proof.summary.height, proof.summary.first_index
            if self._needs_quorum and not self._verifier.has_quorums([proof]):
                raise ReplicaError("unconfirmed", f"no quorum has signed the results at height {height}")
            entries = [
                (first_index + leaf_index, message_ids[DIGEST_BYTES * position : DIGEST_BYTES * (position + 1)], result)
                for position, (leaf_index, result) in enumerate(zip(block.leaf_indexes, block.results, strict=False))
            ]
            tree = verify_result_tree(proof, entries, block.siblings)
            results += [ProvenResult(message_id, index, height, result, tree) for index, message_id, result in entries]
        if not results or [result.index for result in results] != self._indexes[: len(results)]:
            raise VerificationError(f"the answer lacks the requested results from index {self._indexes[0]}")
        return Proven(results)

    def evaluate_claims(self, claims: list[None], epoch: Epoch) -> None:
        return None


@dataclass(slots=True)
class Answer:
    """What one call has returned, in the epoch that was then the newest known one."""

    proofs: list[BlockResultProof]
    epoch: Epoch
    expires_at: float
    has_quorums: bool
    is_confirmed: bool = False


class ResultReader:
    def __init__(self, connections: Connections, checker: EpochChecker, verifier: ResultVerifier) -> None:
        self._connections, self._checker, self._verifier = connections, checker, verifier
        self._lock = threading.Lock()
        # By index. Nobody has asked for them yet.
        self._unused: dict[int, tuple[ProvenResult, Answer]] = {}
        self._last_index: int | None = None
        # Of `_unused`, since the last call that read ahead.
        self._hit_count = 0

    def _fetch_results(
        self, indexes: Sequence[int], deadline: float, needs_quorum: bool = False, rotation: int = 0
    ) -> tuple[list[ProvenResult], Answer]:
        query, group = ResultsQuery(self._verifier, indexes, needs_quorum), self._connections.group
        results = QueryRun(self._connections, self._checker, query, rotation, deadline).collect_result()
        # By identity: a hostile member can send several proofs of one height.
        proofs = list({id(result._tree): result._tree.proof for result in results}.values())
        epoch, expires_at = group.get_newest_epoch(), time.monotonic() + READ_AHEAD_LIFETIME_S
        return results, Answer(proofs, epoch, expires_at, self._verifier.has_quorums(proofs))

    def _confirm_answer(self, answer: Answer, are_blocks_verified: bool, deadline: float) -> None:
        is_epoch_unchanged = answer.epoch is self._connections.group.get_newest_epoch()
        if not (is_epoch_unchanged and (answer.is_confirmed or (answer.has_quorums and are_blocks_verified))):
            confirm_proofs = partial(self._verifier.confirm_proofs, answer.proofs, are_blocks_verified=False)
            call_until(deadline, "the confirmation of the proofs", confirm_proofs)
            answer.is_confirmed = True

    def _pause_or_fail(self, index: int, deadline: float, error: Exception) -> None:
        if time.monotonic() >= deadline:
            timeout_s = self._connections.options.timeout_s
            raise UnavailableError(f"result of index {index}: no answer within timeout_s {timeout_s}: {error}")
        time.sleep(RETRY_DELAY_S)

    def wait_for_results(self, indexes: list[int], verified_blocks: set[bytes]) -> list[ProvenResult]:
        """`indexes` ascend. `verified_blocks` are the digests of the summaries that receipts have proved.

        The timeout restarts while the service's results advance. The sources take turns, so tiny answers of a hostile
        one cannot hold the call.
        """
        results: list[ProvenResult] = []
        timeout_s, rotations = self._connections.options.timeout_s, count()
        deadline, recovery = time.monotonic() + timeout_s, self._connections.group.last_recovery
        while len(results) < len(indexes):
            try:
                requested = indexes[len(results) : len(results) + MAX_REQUESTED_INDEXES]
                fetched, answer = self._fetch_results(requested, deadline, rotation=next(rotations))
                are_blocks_verified = all(proof.summary.digest in verified_blocks for proof in answer.proofs)
                self._confirm_answer(answer, are_blocks_verified, deadline)
            except REPLICA_ERRORS as error:
                self._pause_or_fail(indexes[len(results)], deadline, error)
                continue
            if self._connections.group.last_recovery != recovery:
                # The results so far may be of the abandoned history.
                results, recovery = [], self._connections.group.last_recovery
                continue
            results += fetched
            # After short answers it restarts only once the members have been asked before the followers.
            if len(fetched) == len(requested) or time.monotonic() > deadline - timeout_s / 2:
                deadline = time.monotonic() + timeout_s
        return results

    def _take_or_fetch_result(
        self, index: int, needs_quorum: bool, deadline: float, rotation: int
    ) -> tuple[ProvenResult, Answer]:
        if needs_quorum:
            (result,), answer = self._fetch_results([index], deadline, needs_quorum, rotation)
            return result, answer
        with self._lock:
            is_sequential = self._last_index is not None and 0 < index - self._last_index <= MIN_READ_AHEAD
            self._last_index, unused = index, self._unused.pop(index, None)
            if unused and time.monotonic() < unused[1].expires_at:
                self._hit_count += 1
                return unused
            read_ahead = min(4 * self._hit_count + MIN_READ_AHEAD * is_sequential, MAX_READ_AHEAD)
            self._hit_count = 0
        (result, *later_results), answer = self._fetch_results(
            range(index, index + 1 + read_ahead), deadline, rotation=rotation
        )
        with self._lock:
            if len(self._unused) > MAX_READ_AHEAD:
                self._unused = {}
            self._unused.update((later.index, (later, answer)) for later in later_results)
        return result, answer

    def wait_for_result(self, index: int, verified_block: bytes | None, needs_quorum: bool) -> ProvenResult:
        """`verified_block` is the digest of the summary that the message's receipt has proved."""
        deadline, rotations = time.monotonic() + self._connections.options.timeout_s, count()
        while True:
            try:
                result, answer = self._take_or_fetch_result(index, needs_quorum, deadline, next(rotations))
                self._confirm_answer(answer, result._tree.proof.summary.digest == verified_block, deadline)
            except REPLICA_ERRORS as error:
                self._pause_or_fail(index, deadline, error)
            else:
                return result
