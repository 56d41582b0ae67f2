"""Proofs of what a service has answered. Those of one block share its certificate and Merkle nodes."""

import struct
from dataclasses import dataclass, field
from hashlib import sha256
from typing import TYPE_CHECKING, NamedTuple

from .codec import FORMAT_VERSION, Decoder, Summary
from .errors import VerificationError
from .group import Group
from .hashing import DIGEST_BYTES, TreeLevels, build_domain, extract_path, verify_multiproof
from .signatures import is_valid_signature

if TYPE_CHECKING:
    from .messages import Message

# A longer result is hashed with one byte more, which shows that it exceeded the limit.
MAX_RESULT_BYTES = 64 * 1024
BLOCK_RESULTS_DOMAIN = build_domain("block-results")
RESULT_DOMAIN = build_domain("result")
RESULT_STATEMENT_DOMAIN = build_domain("results")


class ResultCertificate(NamedTuple):
    epoch: int
    statement: bytes
    # (signer, signature)
    signatures: tuple[tuple[int, bytes], ...]


class BlockResultProof(NamedTuple):
    summary: Summary
    root: bytes
    certificate: ResultCertificate
    encoding: bytes


class ResultTree(NamedTuple):
    """The Merkle nodes of some results of a block, which lead to the root of `proof`."""

    proof: BlockResultProof
    levels: TreeLevels

    def encode_proof(self, message_id: bytes, index: int) -> bytes:
        path = extract_path(self.levels, index - self.proof.summary.first_index)
        return (
            struct.pack("<H32sQI", FORMAT_VERSION, message_id, index, len(path)) + b"".join(path) + self.proof.encoding
        )


@dataclass(slots=True)
class ProvenResult:
    """What the service answered to the message with `message_id`, which has `index` in the block of `height`."""

    message_id: bytes
    index: int
    height: int
    result: bytes
    _tree: ResultTree = field(repr=False, compare=False)

    def encode_proof(self) -> bytes:
        """Return the standalone proof, which `verify_result` accepts. The JSON API has its base64 as `result_proof`."""
        return self._tree.encode_proof(self.message_id, self.index)


def decode_block_result_proof(encoding: bytes) -> BlockResultProof:
    """Check that the certificate's statement includes the block. The certificate is not verified."""
    decoder = Decoder(encoding)
    summary = decoder.read_summary()
    root, position = decoder.read_struct("<32sI")
    path = decoder.read_bytes(DIGEST_BYTES * decoder.read_count())
    epoch, statement = decoder.read_struct("<Q36s")
    signatures = tuple(struct.iter_unpack("<B64s", decoder.read_bytes(65 * decoder.read_count())))
    decoder.check_end()
    leaf = sha256(BLOCK_RESULTS_DOMAIN + struct.pack("<Q", summary.height) + summary.digest + root).digest()
    block_count, statement_root = struct.unpack("<I32s", statement)
    verify_multiproof({position: leaf}, block_count, path, statement_root)
    return BlockResultProof(summary, root, ResultCertificate(epoch, statement, signatures), encoding)


def verify_result_tree(proof: BlockResultProof, entries: list[tuple[int, bytes, bytes]], siblings: bytes) -> ResultTree:
    """Verify that each (index, message id, result) of `entries` belongs to the root of `proof`."""
    first_index, leaves = proof.summary.first_index, {}
    for index, message_id, result in entries:
        if not 0 <= index < 2**64 or len(message_id) != DIGEST_BYTES or index - first_index in leaves:
            raise VerificationError(f"the result at index {index} is repeated, or has no message id")
        leaves[index - first_index] = sha256(RESULT_DOMAIN + index.to_bytes(8, "little") + message_id + result).digest()
    return ResultTree(proof, verify_multiproof(leaves, proof.summary.message_count, siblings, proof.root))


def verify_signatures(group: Group, certificate: ResultCertificate) -> None:
    epoch, signing_id = group.get_signers(certificate.epoch)
    if (signature_count := len(certificate.signatures)) <= epoch.get_max_faulty():
        required_count = epoch.get_max_faulty() + 1
        raise VerificationError(f"result certificate has {signature_count} signatures, but needs {required_count}")
    unused_keys = {member.replica: member.public_key for member in epoch.members}
    signed_bytes = RESULT_STATEMENT_DOMAIN + struct.pack("<H", FORMAT_VERSION) + signing_id + certificate.statement
    for signer, signature in certificate.signatures:
        if signer not in unused_keys:
            raise VerificationError(f"signer {signer} is repeated or is not a member of epoch {epoch.number}")
        if not is_valid_signature(unused_keys.pop(signer), signed_bytes, signature):
            raise VerificationError(f"signature of replica {signer} in the result certificate is invalid")


def check_history(group: Group, proof: BlockResultProof) -> None:
    """Fail if the block follows the certificate's epoch, or a recovery has abandoned it."""
    height, number = proof.summary.height, proof.certificate.epoch
    if height == 0 or group.is_abandoned(min(number, group.find_epoch_number(height)), height, proof.summary.block):
        raise VerificationError(f"block {height} is not an ancestor of the block that closed epoch {number}")


def count_current_signers(group: Group, certificate: ResultCertificate) -> int:
    """Return the number of signers whose keys the newest known epoch has."""
    current_members = group.list_members_with_current_keys(group.get_signers(certificate.epoch)[0])
    return sum(signer in current_members for signer, _ in certificate.signatures)


def verify_result(
    group: Group, result: bytes, encoding: bytes, message: "Message | None" = None, *, needs_quorum: bool = False
) -> ProvenResult:
    """Verify `result` against its encoded proof, offline. Without `message`, the caller must check the `message_id`.

    It needs the signatures of f + 1 keys of the group's newest known epoch. Set `needs_quorum` if `group` may lack
    later epochs, whose retired keys could complete those.
    """
    decoder = Decoder(encoding)
    decoder.check_version()
    message_id, index = decoder.read_struct("<32sQ")
    path = decoder.read_bytes(DIGEST_BYTES * decoder.read_count())
    if message is not None and message.compute_id(group.group_id) != message_id:
        raise VerificationError(f"result proof is for message_id {message_id.hex()}, not for {message!r}")
    if len(result) > MAX_RESULT_BYTES:
        raise VerificationError(f"result of {len(result)} bytes exceeds the limit {MAX_RESULT_BYTES}")
    proof = decode_block_result_proof(decoder.read_remainder())
    tree = verify_result_tree(proof, [(index, message_id, result)], path)
    verify_signatures(group, proof.certificate)
    check_history(group, proof)
    newest, signer_count = group.get_newest_epoch(), count_current_signers(group, proof.certificate)
    if signer_count < (required_count := newest.get_quorum() if needs_quorum else newest.get_max_faulty() + 1):
        raise VerificationError(
            f"result proof has {signer_count} signers whose keys are not retired in epoch {newest.number}, but needs "
            f"{required_count}; read the result again"
        )
    return ProvenResult(message_id, index, proof.summary.height, result, tree)
