"""Decides whether a client accepts the proof of a block's results.

Invariant: an accepted proof has f + 1 keys of the current epoch. That epoch is confirmed after the proof has arrived,
unless a quorum has signed: f hostile members and one key that an unknown later epoch has retired would otherwise
suffice. A recovery can abandon what a quorum has signed, so the result of a block that the client has not verified
otherwise also needs a recent confirmation.
Invariant: a proof with fewer signatures than a quorum is accepted only after all but f members have answered without a
proof of other results, whose f + 1 signers would include one of them. A member that is down or refuses counts as having
answered, so results stay readable while only f + 1 services run or have them.
Memory: MAX_CACHED_CERTIFICATES certificates.
"""

import threading
import time
from contextlib import suppress

from . import stockade_pb2 as pb
from .calls import CallSet
from .connections import Connections
from .epochs import EPOCH_CHECK_LIFETIME_S, EpochChecker
from .errors import VerificationError
from .failures import REPLICA_ERRORS, ReplicaError
from .result_proofs import (
    BlockResultProof,
    ResultCertificate,
    check_history,
    count_current_signers,
    decode_block_result_proof,
    verify_signatures,
)

MAX_CACHED_CERTIFICATES = 256


class ResultVerifier:
    def __init__(self, connections: Connections, checker: EpochChecker) -> None:
        self._connections, self._checker = connections, checker
        # Threads that receive one block together wait for the first one's check.
        self._lock = threading.Lock()
        # The number of current signers of each verified certificate in `_epoch`, oldest first.
        self._signer_counts: dict[ResultCertificate, int] = {}
        self._epoch = connections.group.get_newest_epoch()

    def _check_proof(self, proof: BlockResultProof) -> bool:
        """Return whether a quorum of the newest known epoch has signed. A certificate's signatures are checked once."""
        group, certificate = self._connections.group, proof.certificate
        with self._lock:
            if (epoch := group.get_newest_epoch()) is not self._epoch:
                self._epoch, self._signer_counts = epoch, {}
            if (signer_count := self._signer_counts.get(certificate)) is None:
                verify_signatures(group, certificate)
                signer_count = self._signer_counts[certificate] = count_current_signers(group, certificate)
                if len(self._signer_counts) > MAX_CACHED_CERTIFICATES:
                    del self._signer_counts[next(iter(self._signer_counts))]
        check_history(group, proof)
        if signer_count <= epoch.get_max_faulty():
            raise ReplicaError(
                "unproven",
                f"the proof of the results at height {proof.summary.height} rests on retired keys of epoch "
                f"{certificate.epoch}, and too few current members have these results to sign them again",
            )
        return signer_count >= epoch.get_quorum()

    def verify_proof(self, replica: int, encoding: bytes) -> BlockResultProof:
        """Verify an encoded BlockResultProof. The caller also passes it to `confirm_proofs`."""
        connections, proof = self._connections, decode_block_result_proof(encoding)
        if proof.certificate.epoch > connections.group.get_newest_epoch().number:
            # Without the epoch, the proof fails below.
            with suppress(*REPLICA_ERRORS):
                connections.fetch_epochs(replica, connections.options.stall_timeout_s)
        self._check_proof(proof)
        return proof

    def has_quorums(self, proofs: list[BlockResultProof]) -> bool:
        return sum(map(self._check_proof, proofs)) == len(proofs)

    def confirm_proofs(self, proofs: list[BlockResultProof], *, are_blocks_verified: bool) -> None:
        """Fail unless `proofs` hold in the current epoch. A receipt or a page verifies a block."""
        has_quorums = self.has_quorums(proofs)
        if self._connections.options.allow_stale or (has_quorums and are_blocks_verified):
            return
        if not self._checker.confirm_epoch(EPOCH_CHECK_LIFETIME_S if has_quorums else 0):
            raise ReplicaError("unconfirmed", "no quorum confirms that the keys of the result proof are current")
        if weak_proofs := [proof for proof in proofs if not self._check_proof(proof)]:
            self._exclude_split(weak_proofs)

    def _exclude_split(self, proofs: list[BlockResultProof]) -> None:
        epoch, timeout_s = self._connections.group.get_newest_epoch(), self._connections.options.stall_timeout_s
        deadline, open_count = time.monotonic() + timeout_s, len(epoch.members)
        calls = CallSet(lambda replica: self._find_disputed_height(replica, proofs, deadline))
        for member in epoch.members:
            calls.start_call(member.replica)
        while open_count > epoch.get_max_faulty():
            if not calls.open_count or (received := calls.receive_result(deadline - time.monotonic())) is None:
                raise ReplicaError(
                    "unconfirmed", f"no quorum has signed the results, and {open_count} members are late"
                )
            if isinstance(result := received[1], int):
                detail = f"the members prove different results at height {result}, so over f services run wrong rules"
                raise ReplicaError("unconfirmed", detail)
            open_count -= result is None or result.code not in ("timeout", "busy")

    def _find_disputed_height(self, replica: int, proofs: list[BlockResultProof], deadline: float) -> int | None:
        """Return the height of a block of `proofs` for which `replica` proves other results."""
        expected = {proof.summary.first_index: proof for proof in proofs}
        while expected:
            request, timeout_s = pb.ResultsRequest(indexes=sorted(expected)), deadline - time.monotonic()
            blocks = self._connections.call_method(replica, "GetResults", request, pb.ResultsResponse, timeout_s).blocks
            if not blocks:
                raise VerificationError("the answer lacks the requested results")
            for block in blocks:
                other = decode_block_result_proof(block.block_result_proof)
                if (proof := expected.pop(other.summary.first_index, None)) is None:
                    raise VerificationError("the answer has results that were not requested")
                if other.summary == proof.summary and other.root != proof.root:
                    self._check_proof(other)
                    return proof.summary.height
        return None
