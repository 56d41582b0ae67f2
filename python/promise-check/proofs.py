"""Adds receipts, multiproofs and result proofs, as in docs/protocol.md, to the epoch chain of `stockade_checker`."""

import bisect
import struct
from typing import NamedTuple

from stockade_checker.crypto import VerificationError, compute_hash, compute_path_root
from stockade_checker.epochs import EpochChain, compute_max_faulty
from stockade_checker.formats import (
    Reader,
    Summary,
    decode_value,
    read_block_proof,
    read_epoch,
    read_epoch_proof,
    read_summary,
)

from service_model import MAX_RESULT_BYTES


class ProvenResults(NamedTuple):
    summary: Summary
    root: bytes
    signer_keys: set[bytes]


def compute_result_leaf(index, message_id, result):
    return compute_hash("stockade/result", struct.pack("<Q", index) + message_id + result[: MAX_RESULT_BYTES + 1])


def compute_root(leaves, leaf_count, siblings):
    """Returns the Merkle root of `leaves` (leaf index to id) and the concatenated multiproof `siblings`."""
    if not leaves or max(leaves) >= leaf_count or min(leaves) < 0:
        raise VerificationError(f"a leaf index is outside the block of {leaf_count} messages")
    reader, nodes, width = Reader(siblings), leaves, leaf_count
    while width > 1:
        parents = {}
        for index in sorted(nodes):
            if index // 2 in parents:
                continue
            if index % 2:
                parents[index // 2] = compute_hash("stockade/node", reader.read_bytes(32) + nodes[index])
            elif index + 1 < width:
                right = nodes.get(index + 1) or reader.read_bytes(32)
                parents[index // 2] = compute_hash("stockade/node", nodes[index] + right)
            else:
                parents[index // 2] = nodes[index]
        nodes, width = parents, (width + 1) // 2
    if reader.offset != len(siblings):
        raise VerificationError("siblings has unused digests")
    return nodes[0]


def read_inclusion(reader):
    """Returns the message id, the index and the Merkle path that begin a `Receipt` or a `ResultProof`."""
    reader.check_version()
    return *reader.read_fields("<32sQ"), reader.read_chunks(32)


class Verifier:
    def __init__(self, group_id, genesis_encoding):
        self.chain = EpochChain(decode_value(read_epoch, genesis_encoding))
        if self.chain.group_id != group_id:
            raise VerificationError(f"the digest of epoch 0 differs from group_id {group_id.hex()}")
        self.epochs, self.proven_results = self.chain.epochs, {}

    def append_epoch_proof(self, encoding):
        self.chain.append_proof(decode_value(read_epoch_proof, encoding))

    def find_epoch(self, height):
        return bisect.bisect_left(self.chain.closing_headers, height, key=lambda header: header.height)

    def verify_block_proof(self, encoding):
        """Returns the proven summaries."""
        proof = decode_value(read_block_proof, encoding)
        self.chain.verify_block_proof(proof)
        return proof.summaries

    def verify_receipt(self, encoding, message_id):
        """Returns the proven index and summaries."""
        proven_id, index, path = read_inclusion(reader := Reader(encoding))
        if proven_id != message_id:
            raise VerificationError(f"the receipt names message_id {proven_id.hex()}, expected {message_id.hex()}")
        summaries = self.verify_block_proof(encoding[reader.offset :])
        first = summaries[0]
        if compute_path_root(message_id, index - first.first_index, first.message_count, path) != first.root:
            raise VerificationError(f"the Merkle path of index {index} gives another root")
        return index, summaries

    def verify_block_result_proof(self, encoding):
        """Returns the ProvenResults of an encoded `BlockResultProof`."""
        if encoding not in self.proven_results:
            self.proven_results[encoding] = decode_value(self.read_proven_results, encoding)
        return self.proven_results[encoding]

    def read_proven_results(self, reader):
        summary, (root, position), path = read_summary(reader), reader.read_fields("<32sI"), reader.read_chunks(32)
        epoch_number, statement, signatures = reader.read_integer(8), reader.read_bytes(36), reader.read_chunks(65)
        leaf = compute_hash("stockade/block-results", struct.pack("<Q", summary.height) + summary.digest + root)
        leaf_count, signed_root = struct.unpack("<I32s", statement)
        if compute_path_root(leaf, position, leaf_count, path) != signed_root:
            raise VerificationError(f"the results at height {summary.height} are not in the signed statement")
        members, signers = self.chain.get_members(epoch_number), {signature[0] for signature in signatures}
        if len(signers) != len(signatures) or len(signers) <= compute_max_faulty(len(members)):
            raise VerificationError(f"signers {sorted(signers)} are not f + 1 of members {sorted(members)}")
        for signature in signatures:
            self.chain.verify_signature(epoch_number, signature[0], "stockade/results", statement, signature[1:])
        if summary.height < 1 or self.find_epoch(summary.height) > epoch_number:
            raise VerificationError(f"height {summary.height} is not in epochs 0 to {epoch_number}")
        digests = dict(self.chain.kept_blocks)
        for header in self.chain.closing_headers:
            digests |= {header.height: header.digest, header.height - 1: header.parent}
        if digests.get(summary.height, summary.block) != summary.block:
            raise VerificationError(f"the block at height {summary.height} contradicts a closing header or kept_blocks")
        return ProvenResults(summary, root, {members[signer].public_key for signer in signers})

    def verify_result_proof(self, encoding, result):
        """Returns the proven index, the message id and the ProvenResults of an encoded `ResultProof`."""
        if len(result) > MAX_RESULT_BYTES:
            raise VerificationError(f"the result of {len(result)} bytes exceeds {MAX_RESULT_BYTES}")
        message_id, index, path = read_inclusion(reader := Reader(encoding))
        proven = self.verify_block_result_proof(encoding[reader.offset :])
        leaf, summary = compute_result_leaf(index, message_id, result), proven.summary
        if compute_path_root(leaf, index - summary.first_index, summary.message_count, path) != proven.root:
            raise VerificationError(f"the Merkle path of the result at index {index} gives another root")
        return index, message_id, proven

    def has_current_keys(self, proven, epoch_number):
        """Returns whether f + 1 signers of `proven` have their keys in epoch `epoch_number`."""
        keys = {member.public_key for member in self.epochs[epoch_number].members}
        return len(keys & proven.signer_keys) > compute_max_faulty(len(keys))
