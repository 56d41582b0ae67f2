"""The verified epoch chain of a group, which is the client's only source of trust.

Invariant: each epoch has a certificate of its predecessor's members. Only a later recovery removes epochs.
Memory: O(epochs).
"""

import struct
import threading
import tomllib
from bisect import bisect_left
from hashlib import sha256
from itertools import pairwise
from typing import Self

from .codec import (
    FORMAT_VERSION,
    PARAMETER_RANGES,
    RECOVERED_EPOCH_VERSION,
    RECOVERY_VIEW,
    Certificate,
    ClosingHeader,
    Decoder,
    Epoch,
    Summary,
    encode_genesis,
    parse_digest,
)
from .errors import ConfigurationError, UnknownEpochError, VerificationError
from .hashing import COMMIT_DOMAIN, SIGNING_ID_DOMAIN
from .options import FilePath
from .signatures import has_small_order, is_curve_point, is_valid_signature

MAX_GROUP_FILE_BYTES = 64 * 1024 * 1024


def validate_epoch(epoch: Epoch) -> None:
    replicas = [member.replica for member in epoch.members]
    keys = {member.public_key for member in epoch.members}
    if len(replicas) < 4 or any(left >= right for left, right in pairwise([*replicas, 128])):
        raise VerificationError(f"members {replicas} of epoch {epoch.number} are not four or more ascending ids")
    if len(keys) < len(replicas) or not all(map(is_curve_point, keys)):
        raise VerificationError(f"public keys of epoch {epoch.number} are not distinct curve points")
    if not epoch.get_max_faulty() < len(set(epoch.leader_order) & set(replicas)) == len(epoch.leader_order):
        raise VerificationError(f"leader_order {list(epoch.leader_order)} of epoch {epoch.number} is invalid")
    for name, value in epoch.parameters.items():
        if not PARAMETER_RANGES[name].minimum <= value <= PARAMETER_RANGES[name].maximum:
            raise VerificationError(f"{name} {value} of epoch {epoch.number} is out of range")


def decode_block_proof(block_proof: bytes) -> tuple[list[Summary], Certificate]:
    """Check that the summaries, of which there is at least one, lead to the certificate. It is not verified."""
    decoder = Decoder(block_proof)
    summaries = [decoder.read_summary() for _ in range(decoder.read_count())]
    certificate = decoder.read_certificate()
    decoder.check_end()
    successors = [summary.previous for summary in summaries[1:]] + [certificate.summary]
    if successors != [summary.digest for summary in summaries]:
        raise VerificationError(f"summaries do not lead to the certificate of height {certificate.height}")
    if (summaries[-1].height, summaries[-1].block) != (certificate.height, certificate.block):
        raise VerificationError(f"certificate of height {certificate.height} is for another block")
    return summaries, certificate


def decode_summaries(encoding: bytes) -> list[Summary]:
    """Check that each summary has the digest that the next one states."""
    decoder = Decoder(encoding)
    summaries = [decoder.read_summary() for _ in range(decoder.read_count())]
    decoder.check_end()
    if [summary.previous for summary in summaries[1:]] != [summary.digest for summary in summaries[:-1]]:
        raise VerificationError(f"summaries do not lead to that of height {summaries[-1].height}")
    return summaries


class Group:
    """A group's id and epochs. It is safe to share between threads and clients."""

    def __init__(self, genesis_encoding: bytes) -> None:
        decoder = Decoder(genesis_encoding)
        genesis = decoder.read_epoch()
        decoder.check_end()
        validate_epoch(genesis)
        if genesis.number != 0:
            raise VerificationError(f"genesis has number {genesis.number}, expected 0")
        # Up to f such keys count as faulty members, because format version 1 accepts them.
        replicas = [member.replica for member in genesis.members if has_small_order(member.public_key)]
        if len(replicas) > genesis.get_max_faulty():
            raise VerificationError(f"public_key of replicas {replicas} has small order, so anyone can sign for them")
        self.group_id = genesis.digest
        # Each epoch with the height of the block that closed its predecessor, and the id that its signatures cover.
        self._epochs = [(genesis, 0, genesis.digest)]
        # Indexed by the number of the epoch that each one closes.
        self._closing_headers: list[ClosingHeader] = []
        # The digests of those blocks' summaries, by the digest of the block.
        self._closing_summaries: dict[bytes, bytes] = {}
        # The `kept_blocks` of the epochs after the genesis, by height.
        self._kept_blocks: dict[int, bytes] = {}
        # The closing time and the first epoch of the newest recovery, which order recoveries; (0, 0) without one.
        self.last_recovery = (0, 0)
        self._genesis_encoding = genesis_encoding
        self._append_lock = threading.Lock()

    @classmethod
    def from_toml(cls, text: str, source: str = "group file") -> Self:
        try:
            document = tomllib.loads(text.removeprefix("\ufeff"))
            group = cls(encode_genesis(document["genesis"]))
            if parse_digest(document, "group_id") != group.group_id:
                raise VerificationError(f"group_id is not the digest of [genesis], which is {group.group_id.hex()}")
            for entry in document.get("epochs", []):
                group.append_epoch(bytes.fromhex(entry["proof"]))
        except KeyError as error:
            raise ConfigurationError(f"{source}: key {error} is missing") from error
        except (ValueError, TypeError, AttributeError, struct.error) as error:
            raise ConfigurationError(f"{source}: {error}") from error
        return group

    @classmethod
    def read_file(cls, path: FilePath) -> Self:
        try:
            with open(path, "rb") as file:
                content = file.read(MAX_GROUP_FILE_BYTES + 1)
            if len(content) > MAX_GROUP_FILE_BYTES:
                raise ConfigurationError(f"group file {path} exceeds the limit of {MAX_GROUP_FILE_BYTES} bytes")
            text = content.decode()
        except (OSError, UnicodeDecodeError) as error:
            raise ConfigurationError(f"cannot read group file {path}: {error}") from error
        return cls.from_toml(text, f"group file {path}")

    def get_newest_epoch(self) -> Epoch:
        return self._epochs[-1][0]

    def get_max_lifetime_ms(self) -> int:
        """Return the longest lifetime that any epoch has allowed."""
        return max(epoch.parameters["max_lifetime_ms"] for epoch, _, _ in self._epochs)

    def append_epoch(self, epoch_proof: bytes) -> None:
        """Verify an encoded EpochProof and append its epoch. A known epoch is ignored."""
        decoder = Decoder(epoch_proof)
        header, certificate, epoch = decoder.read_closing_header(), decoder.read_certificate(), decoder.read_epoch()
        decoder.check_end()
        with self._append_lock:
            newest = self.get_newest_epoch()
            if epoch.number <= newest.number:
                if self._epochs[epoch.number][0].digest != epoch.digest:
                    raise VerificationError(f"epoch {epoch.number} contradicts the known epoch of that number")
                return
            if (epoch.number - 1, certificate.epoch, epoch.previous) != (newest.number, newest.number, newest.digest):
                raise VerificationError(f"epoch {epoch.number} is not the successor of epoch {newest.number}")
            if (header.digest, header.height, header.next_epoch) != (
                certificate.block,
                certificate.height,
                epoch.digest,
            ):
                raise VerificationError(f"the certified header does not introduce epoch {epoch.number}")
            self.verify_certificate(certificate)
            validate_epoch(epoch)
            signing_id = self._epochs[-1][2]
            if header.view >= RECOVERY_VIEW and epoch.format_version >= RECOVERED_EPOCH_VERSION:
                signing_id = sha256(SIGNING_ID_DOMAIN + signing_id + header.digest).digest()
            self._kept_blocks.update(epoch.kept_blocks)
            self._closing_summaries[header.digest] = certificate.summary
            self._closing_headers.append(header)
            self._epochs.append((epoch, header.height, signing_id))
            if header.view >= RECOVERY_VIEW:
                self.last_recovery = (header.timestamp_ms, epoch.number)

    def get_signing_id(self) -> bytes:
        return self._epochs[-1][2]

    def get_signers(self, epoch_number: int) -> tuple[Epoch, bytes]:
        """Return an epoch, and the id that its signatures cover."""
        for epoch, _, signing_id in self._epochs[epoch_number : epoch_number + 1]:
            return epoch, signing_id
        raise self._describe_unknown_epoch(epoch_number)

    def _describe_unknown_epoch(self, number: int) -> UnknownEpochError:
        return UnknownEpochError(
            f"certificate is of epoch {number}, but the newest known epoch is {self.get_newest_epoch().number}; "
            "run `stockade group update`"
        )

    def find_epoch_number(self, height: int) -> int:
        """Return the epoch of the block at `height`, or the newest known one."""
        return bisect_left(self._closing_headers, height, key=lambda header: header.height)

    def has_signing_id(self, signing_id: bytes) -> bool:
        return any(known_id == signing_id for _, _, known_id in reversed(self._epochs))

    def copy_genesis(self) -> Self:
        return type(self)(self._genesis_encoding)

    def replace_epochs(self, recovered: Self) -> None:
        """Take the epochs of `recovered` if it has a later recovery."""
        with self._append_lock:
            if recovered.last_recovery > self.last_recovery:
                self._kept_blocks = recovered._kept_blocks
                self._closing_summaries.update(recovered._closing_summaries)
                self._epochs, self._closing_headers = recovered._epochs, recovered._closing_headers
                self.last_recovery = recovered.last_recovery

    def may_be_abandoned(self, certificate: Certificate) -> bool:
        """Return whether a recovery has happened since `certificate`, which was valid, was issued."""
        if self.last_recovery == (0, 0) or certificate.epoch < self.last_recovery[1]:
            return self.last_recovery != (0, 0)
        try:
            self.verify_certificate(certificate)
        except VerificationError:
            return True
        return False

    def is_abandoned(self, epoch_number: int, height: int, block: bytes) -> bool:
        """Return whether the closing header of `epoch_number`, its parent or a kept block excludes the block."""
        headers = self._closing_headers
        if epoch_number >= len(headers):
            return False
        header = headers[epoch_number]
        digests = {header.height: header.digest, header.height - 1: header.parent}
        return height > header.height or digests.get(height, self._kept_blocks.get(height, block)) != block

    def find_closing_summary(self, epoch_number: int) -> tuple[int, bytes] | None:
        """Return the height and the summary's digest of the block that closed `epoch_number`."""
        headers = self._closing_headers[epoch_number : epoch_number + 1]
        return (headers[0].height, self._closing_summaries[headers[0].digest]) if headers else None

    def _count_correct_signers(self, epoch: Epoch, signers: set[int]) -> int:
        """Return how many of `signers`, members of the closed `epoch`, are certainly correct.

        Retired keys may have leaked, and all hostile members of the newest epoch may have been members of `epoch`, even
        if it tolerated fewer.
        """
        hostile_count = max(epoch.get_max_faulty(), self.get_newest_epoch().get_max_faulty())
        return max(0, len(signers & self.list_members_with_current_keys(epoch)) - hostile_count)

    def rests_on_retired_keys(self, certificate: Certificate) -> bool:
        """Return whether retired keys and the hostile members alone could have attested the certificate's summary.

        After the group has grown, that can hold without any retired key.
        """
        if certificate.epoch >= self.get_newest_epoch().number:
            return False
        attesters = {signer for signer, attests_summary, _ in certificate.votes if attests_summary}
        return self._count_correct_signers(self._epochs[certificate.epoch][0], attesters) == 0

    def needs_retired_keys(self, certificate: Certificate) -> bool:
        """Return whether retired keys, or the further hostile members that a grown group tolerates, could have
        completed the quorum of a block that a view change dropped.
        """
        if certificate.epoch >= self.get_newest_epoch().number:
            return False
        epoch, signers = self._epochs[certificate.epoch][0], {signer for signer, _, _ in certificate.votes}
        return self._count_correct_signers(epoch, signers) < epoch.get_quorum() - epoch.get_max_faulty()

    def list_members_with_current_keys(self, epoch: Epoch) -> set[int]:
        current_keys = {member.public_key for member in self.get_newest_epoch().members}
        return {member.replica for member in epoch.members if member.public_key in current_keys}

    def verify_block_proof(self, block_proof: bytes) -> list[Summary]:
        """Verify an encoded BlockProof, and return its summaries in order of height. There is at least one."""
        summaries, certificate = decode_block_proof(block_proof)
        self.verify_certificate(certificate)
        return summaries

    def verify_certificate(self, certificate: Certificate) -> None:
        number, height, votes = certificate.epoch, certificate.height, certificate.votes
        epochs = self._epochs[number : number + 2]
        if not epochs:
            raise self._describe_unknown_epoch(number)
        epoch, start_height, signing_id = epochs[0]
        if height <= start_height or (len(epochs) == 2 and height > epochs[1][1]):
            raise VerificationError(f"height {height} does not belong to epoch {number}")
        if self.is_abandoned(number, height, certificate.block):
            raise VerificationError(f"block {height} is not an ancestor of the block that closed epoch {number}")
        quorum = epoch.get_quorum()
        if len(votes) < quorum or sum(vote[1] for vote in votes) <= epoch.get_max_faulty():
            raise VerificationError(f"certificate has {len(votes)} of {quorum} signatures, or too few attestations")
        unused_keys = {member.replica: member.public_key for member in epoch.members}
        prefix = COMMIT_DOMAIN + struct.pack(
            "<H32s3Q32s", FORMAT_VERSION, signing_id, number, certificate.view, height, certificate.block
        )
        statements = {0: prefix + b"\x00", 1: prefix + b"\x01" + certificate.summary}
        for signer, attests_summary, signature in votes:
            if signer not in unused_keys:
                raise VerificationError(f"signer {signer} is repeated or is not a member of epoch {number}")
            statement = statements.get(attests_summary)
            if statement is None or not is_valid_signature(unused_keys.pop(signer), statement, signature):
                raise VerificationError(f"signature of replica {signer} at height {height} is invalid")
