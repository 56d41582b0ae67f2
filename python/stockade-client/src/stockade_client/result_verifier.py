"""Decides whether a client accepts the proof of a block's results.

Invariant: an accepted proof has f + 1 keys of the current epoch. That epoch is confirmed after the proof has arrived,
unless a quorum has signed: f hostile members and one key that an unknown later epoch has retired would otherwise
suffice. A recovery can abandon what a quorum has signed, so the result of a block that the client has not verified
otherwise also needs a recent confirmation.
Memory: MAX_CACHED_CERTIFICATES certificates.
"""

import threading
from contextlib import suppress

from .connections import Connections
from .epochs import EPOCH_CHECK_LIFETIME_S, EpochChecker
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
        for proof in proofs:
            self._check_proof(proof)
