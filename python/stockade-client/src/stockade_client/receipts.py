"""Receipts. Those of one block share its proof and Merkle nodes, and are encoded only on request."""

import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from .codec import FORMAT_VERSION, Decoder, Summary
from .errors import VerificationError
from .group import Group, decode_block_proof
from .hashing import DIGEST_BYTES, TreeLevels, extract_path, verify_multiproof
from .messages import Message

# Takes an encoded BlockProof. Returns its verified summaries, and a valid encoding that has the same summaries.
ProofVerifier = Callable[[bytes], tuple[list[Summary], bytes]]


class ProvenBlock(NamedTuple):
    summary: Summary
    block_proof: bytes
    levels: TreeLevels


@dataclass(slots=True)
class Receipt:
    """Verified proof that the message with `message_id` is saved at `index`, in the block of `height`."""

    message_id: bytes
    index: int
    height: int
    _block: ProvenBlock = field(repr=False, compare=False)
    # Set by `verify_receipt` if retired keys, or the hostile members of a group that has grown, could have forged it.
    # `Client.lookup_message` then shows whether the message is saved.
    needs_confirmation: bool = field(default=False, repr=False, compare=False)

    def to_bytes(self) -> bytes:
        """Return the standalone encoding, which `verify_receipt` accepts. The JSON API has its base64."""
        path = extract_path(self._block.levels, self.index - self._block.summary.first_index)
        header = struct.pack("<H32sQI", FORMAT_VERSION, self.message_id, self.index, len(path))
        return header + b"".join(path) + self._block.block_proof


def verify_receipt(
    group: Group, encoding: bytes, message: Message | None = None, *, allow_unconfirmed: bool = False
) -> Receipt:
    """Verify an encoded receipt offline. Without `message`, the caller must check the result's `message_id`.

    A receipt that `needs_confirmation` raises `VerificationError`, unless `allow_unconfirmed` is set.
    """
    receipt = decode_receipt(group.group_id, encoding, message, lambda proof: (group.verify_block_proof(proof), proof))
    _, certificate = decode_block_proof(receipt._block.block_proof)
    receipt.needs_confirmation = group.rests_on_retired_keys(certificate) or group.needs_retired_keys(certificate)
    if receipt.needs_confirmation and not allow_unconfirmed:
        raise VerificationError(
            f"the signatures are valid, but keys of epoch {certificate.epoch} are retired or the group has grown "
            "since, so the receipt could be forged; confirm it with Client.lookup_message"
        )
    return receipt


def decode_receipt(group_id: bytes, encoding: bytes, message: Message | None, verify_proof: ProofVerifier) -> Receipt:
    decoder = Decoder(encoding)
    decoder.check_version()
    message_id, index = decoder.read_struct("<32sQ")
    path = decoder.read_bytes(DIGEST_BYTES * decoder.read_count())
    if message is not None and message.compute_id(group_id) != message_id:
        raise VerificationError(f"receipt is for message_id {message_id.hex()}, not for {message!r}")
    (summary, *_), block_proof = verify_proof(decoder.read_remainder())
    levels = verify_multiproof({index - summary.first_index: message_id}, summary.message_count, path, summary.root)
    return Receipt(message_id, index, summary.height, ProvenBlock(summary, block_proof, levels))
