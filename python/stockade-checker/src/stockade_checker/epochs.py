"""The epoch chain, and the verification of certificates and block proofs against it.

Invariant: every epoch after the first was certified by a quorum of its predecessor.
Each distinct commit signature is verified once, since the replicas' certificates of one block mostly overlap.
Memory: O(distinct commit signatures).
"""

import struct
import tomllib
from collections import defaultdict
from itertools import pairwise

from .crypto import VerificationError, build_signed_bytes, compute_hash, is_valid_public_key, is_valid_signature
from .formats import (
    EXTENDED_PARAMETERS,
    PARAMETERS,
    RECOVERED_EPOCH_VERSION,
    RECOVERY_VIEW,
    BlockHeader,
    BlockProof,
    BlockRef,
    Certificate,
    Epoch,
    EpochProof,
    Member,
    decode_value,
    read_epoch,
    read_epoch_proof,
)
from .json_encoding import Json, encode_epoch, encode_epoch_proof


def compute_max_faulty(member_count: int) -> int:
    return (member_count - 1) // 3


def validate_epoch(epoch: Epoch) -> None:
    replicas = [member.replica for member in epoch.members]
    keys = {member.public_key for member in epoch.members}
    leaders = set(epoch.leader_order)
    if len(replicas) < 4 or replicas != sorted(set(replicas)) or replicas[-1] >= 128:
        raise VerificationError(f"epoch {epoch.number}: members {replicas} are not four or more ascending ids")
    if len(keys) != len(replicas) or not all(map(is_valid_public_key, keys)):
        raise VerificationError(f"epoch {epoch.number}: public keys are not distinct curve points of large order")
    if not (compute_max_faulty(len(replicas)) < len(leaders) == len(epoch.leader_order) and leaders <= set(replicas)):
        raise VerificationError(f"epoch {epoch.number}: leader_order {epoch.leader_order} is invalid")
    for name, (minimum, maximum, _) in (PARAMETERS | EXTENDED_PARAMETERS).items():
        if not minimum <= epoch.parameters[name] <= maximum:
            raise VerificationError(f"epoch {epoch.number}: {name} {epoch.parameters[name]} is out of range")


class EpochChain:
    def __init__(self, genesis: Epoch) -> None:
        if genesis.number != 0:
            raise VerificationError(f"genesis has number {genesis.number}, expected 0")
        validate_epoch(genesis)
        self.group_id = genesis.digest
        self.epochs = [genesis]
        self.signing_ids = [genesis.digest]
        # Element K closed epoch K.
        self.closing_headers: list[BlockHeader] = []
        self.kept_blocks: dict[int, bytes] = {}
        self.members = [{member.replica: member for member in genesis.members}]
        self.verified_votes: defaultdict[tuple[BlockRef, bytes], set[bytes]] = defaultdict(set)

    def get_members(self, epoch_number: int) -> dict[int, Member]:
        if not 0 <= epoch_number < len(self.epochs):
            raise VerificationError(f"epoch {epoch_number} is not in the chain of {len(self.epochs)} epochs")
        return self.members[epoch_number]

    def get_member(self, epoch_number: int, replica: int) -> Member:
        member = self.get_members(epoch_number).get(replica)
        if member is None:
            raise VerificationError(f"replica {replica} is not a member of epoch {epoch_number}")
        return member

    def verify_signature(
        self, epoch_number: int, replica: int, domain: str, statement: bytes, signature: bytes
    ) -> None:
        member = self.get_member(epoch_number, replica)
        signed_bytes = build_signed_bytes(domain, self.signing_ids[epoch_number], statement)
        if not is_valid_signature(member.public_key, signed_bytes, signature):
            raise VerificationError(f"{domain} signature of replica {member.replica} is invalid")

    def verify_certificate(self, certificate: Certificate) -> None:
        block, votes = certificate.block, certificate.signatures
        member_count = len(self.get_members(block.epoch))
        start_height = self.closing_headers[block.epoch - 1].height if block.epoch else 0
        closing = self.closing_headers[block.epoch] if block.epoch < len(self.closing_headers) else None
        if block.height <= start_height or (closing and block.height > closing.height):
            raise VerificationError(f"height {block.height} is outside epoch {block.epoch}")
        digests = {closing.height: closing.digest, closing.height - 1: closing.parent} if closing else {}
        if closing and digests.get(block.height, self.kept_blocks.get(block.height, block.digest)) != block.digest:
            raise VerificationError(f"block {block.height} is no ancestor of the closing block of epoch {block.epoch}")
        signer_count, quorum = len({vote[0] for vote in votes}), 2 * member_count // 3 + 1
        if signer_count != len(votes) or signer_count < quorum:
            raise VerificationError(
                f"height {block.height} has {len(votes)} signatures of {signer_count} signers, quorum is {quorum}"
            )
        verified_votes = self.verified_votes[block, certificate.summary]
        for vote in set(votes) - verified_votes:
            if vote[1] > 1:
                raise VerificationError(f"attests_summary {vote[1]} is not 0 or 1")
            statement = struct.pack("<QQQ32s", *block) + (b"\x01" + certificate.summary if vote[1] else b"\x00")
            self.verify_signature(block.epoch, vote[0], "stockade/commit", statement, vote[2:])
            verified_votes.add(vote)
        attestation_count = sum(vote[1] for vote in votes)
        if attestation_count <= compute_max_faulty(member_count):
            raise VerificationError(f"summary of height {block.height} has only {attestation_count} attestations")

    def verify_block_proof(self, proof: BlockProof) -> None:
        if not proof.summaries:
            raise VerificationError("block proof has no summary")
        for parent, child in pairwise(proof.summaries):
            if child.previous != parent.digest:
                raise VerificationError(f"summary of height {child.height} does not follow height {parent.height}")
        last, block = proof.summaries[-1], proof.certificate.block
        if (last.digest, last.height, last.block) != (proof.certificate.summary, block.height, block.digest):
            raise VerificationError(f"certificate of height {block.height} is not for the summary of {last.height}")
        self.verify_certificate(proof.certificate)

    def append_proof(self, proof: EpochProof) -> None:
        header, certificate, epoch = proof
        newest = self.epochs[-1]
        if epoch.number <= newest.number:
            if epoch.digest != self.epochs[epoch.number].digest:
                raise VerificationError(f"two different epochs have number {epoch.number}")
            return
        if (epoch.number, epoch.previous, certificate.block.epoch) != (newest.number + 1, newest.digest, newest.number):
            raise VerificationError(f"epoch {epoch.number} does not follow epoch {newest.number}")
        if header.next_epoch != epoch.digest:
            raise VerificationError(f"closing header of height {header.height} does not name epoch {epoch.number}")
        if (certificate.block.height, certificate.block.digest) != (header.height, header.digest):
            raise VerificationError(f"certificate of epoch {epoch.number} is not for its closing header")
        self.verify_certificate(certificate)
        validate_epoch(epoch)
        signing_id = self.signing_ids[-1]
        if header.view >= RECOVERY_VIEW and epoch.format_version >= RECOVERED_EPOCH_VERSION:
            signing_id = compute_hash("stockade/signing-id", signing_id + header.digest)
        self.signing_ids.append(signing_id)
        self.epochs.append(epoch)
        self.closing_headers.append(header)
        self.kept_blocks.update(epoch.kept_blocks)
        self.members.append({member.replica: member for member in epoch.members})

    def append_json_proofs(self, proofs: list[Json]) -> None:
        for proof in proofs:
            self.append_proof(decode_value(read_epoch_proof, encode_epoch_proof(proof)))


def parse_group_file(text: str) -> EpochChain:
    group = tomllib.loads(text)
    chain = EpochChain(decode_value(read_epoch, encode_epoch(group["genesis"])))
    if chain.group_id != bytes.fromhex(group["group_id"]):
        raise VerificationError(f"group_id {group['group_id']} is not the digest of [genesis]")
    for entry in group.get("epochs", []):
        chain.append_proof(decode_value(read_epoch_proof, bytes.fromhex(entry["proof"])))
    return chain
