"""Verifies evidence documents: proofs of equivocation and complaint certificates."""

import struct
from typing import NamedTuple

from .crypto import VerificationError
from .epochs import EpochChain
from .formats import FORMAT_VERSION, RECOVERY_VIEW, Member
from .json_encoding import Json, decode_hex, encode_block_ref, encode_optional_digest

CLASSES = ["provable", "blamable", "statistical", "service"]
BLAMABLE_REASONS = ["credit_overrun", "unrequested_delivery", "wrong_digest", "invalid_signature", "malformed_frame"]
STATISTICAL_REASONS = ["withholding", "partial_adverts", "slow_leading", "missing_votes"]
REASON_CLASSES = {
    **dict.fromkeys(BLAMABLE_REASONS, "blamable"),
    **dict.fromkeys(STATISTICAL_REASONS, "statistical"),
    "inadmissible_messages": "service",
}
REASONS = list(REASON_CLASSES)
MAX_LIFETIME_MS = {"blamable": 3_600_000, "statistical": 15_000, "service": 300_000}
MAX_CLOCK_LEAD_MS = 10_000


class Finding(NamedTuple):
    """What valid evidence establishes about one incarnation of a member."""

    member: Member
    misbehavior_class: str

    def permits_expulsion(self) -> bool:
        return self.misbehavior_class in ("provable", "blamable")


def encode_statement(kind: str, statement: Json) -> tuple[bytes, bytes, bytes]:
    """Return the statement's encoding in three parts: the slot, the digest that it names, and the remainder."""
    if kind == "batch":
        start_id = statement.get("start_id", 0)
        slot = struct.pack("<BIIQ", statement["lane"], statement["incarnation"], start_id, statement["sequence"])
        return slot, decode_hex(statement["digest"]), b""
    if kind not in ("prepare", "commit"):
        raise VerificationError(f"proof kind {kind!r} is unknown")
    block = encode_block_ref(statement["block"])
    return block[:-32], block[-32:], encode_optional_digest(statement.get("summary")) if kind == "commit" else b""


def verify_equivocation(chain: EpochChain, proof: Json) -> Finding:
    kind, statement = proof["kind"], proof["first"][0]
    first, second = encode_statement(kind, statement), encode_statement(kind, proof["second"][0])
    if first[0] != second[0] or first[1] == second[1]:
        raise VerificationError(f"the two {kind} statements do not conflict")
    if kind == "batch":
        epoch_number = statement["incarnation"]
        member = chain.get_member(epoch_number, statement["lane"] // 2)
        if member.incarnation != statement["incarnation"]:
            raise VerificationError(f"replica {member.replica} never had incarnation {statement['incarnation']}")
    else:
        if (view := statement["block"]["view"]) >= RECOVERY_VIEW:
            raise VerificationError(f"view {view} belongs to recoveries, of which a correct member can sign several")
        epoch_number = statement["block"]["epoch"]
        member = chain.get_member(epoch_number, proof["signer"])
    for parts, signature in ((first, proof["first"][1]), (second, proof["second"][1])):
        chain.verify_signature(
            epoch_number, member.replica, f"stockade/{kind}", b"".join(parts), decode_hex(signature, 64)
        )
    return Finding(member, "provable")


def verify_complaint(chain: EpochChain, certificate: Json, complaint: Json) -> None:
    statement = complaint["statement"]
    accuser = chain.get_member(certificate["epoch"], statement["accuser"])
    accused = chain.get_member(certificate["epoch"], statement["accused"])
    reason_class = REASON_CLASSES[statement["reason"]]
    timestamp_ms, expires_at_ms = statement["timestamp_ms"], statement["expires_at_ms"]
    prefix = f"complaint of replica {accuser.replica}"
    if accused.replica != certificate["accused"] or accused == accuser:
        raise VerificationError(f"{prefix} accuses replica {accused.replica}")
    if not reason_class == statement["class"] == certificate["class"]:
        raise VerificationError(f"{prefix} is not of class {certificate['class']}")
    if not max(accuser.incarnation, accused.incarnation) <= statement["epoch"] <= certificate["epoch"]:
        raise VerificationError(f"{prefix} is of epoch {statement['epoch']}, outside the members' incarnations")
    if not 1 <= expires_at_ms - timestamp_ms <= MAX_LIFETIME_MS[reason_class]:
        raise VerificationError(f"{prefix} has lifetime_ms {expires_at_ms - timestamp_ms}")
    if not timestamp_ms - MAX_CLOCK_LEAD_MS <= certificate["timestamp_ms"] < expires_at_ms:
        raise VerificationError(f"{prefix} is not in force at timestamp_ms {certificate['timestamp_ms']}")
    tags = accuser.replica, accused.replica, CLASSES.index(reason_class), REASONS.index(statement["reason"])
    encoding = struct.pack("<QBBBBQQ", statement["epoch"], *tags, timestamp_ms, expires_at_ms)
    chain.verify_signature(
        statement["epoch"], accuser.replica, "stockade/complaint", encoding, decode_hex(complaint["signature"], 64)
    )


def verify_complaint_certificate(chain: EpochChain, certificate: Json) -> Finding:
    accusers = [complaint["statement"]["accuser"] for complaint in certificate["complaints"]]
    threshold = len(chain.get_members(certificate["epoch"])) // 3 + 1
    if len(set(accusers)) != len(accusers) or len(accusers) < threshold:
        raise VerificationError(f"accusers {accusers} are not {threshold} or more distinct members")
    for complaint in certificate["complaints"]:
        verify_complaint(chain, certificate, complaint)
    return Finding(chain.get_member(certificate["epoch"], certificate["accused"]), certificate["class"])


def verify_evidence_document(chain: EpochChain, document: Json) -> Finding:
    """Append the document's epochs to `chain` and verify its evidence."""
    if document["format_version"] != FORMAT_VERSION or decode_hex(document["group_id"]) != chain.group_id:
        raise VerificationError(
            f"format_version {document['format_version']} or group_id {document['group_id']} is not this group's"
        )
    chain.append_json_proofs(document["epochs"])
    match list(document["evidence"].items()):
        case [("proof", proof)]:
            return verify_equivocation(chain, proof)
        case [("complaint_certificate", certificate)]:
            return verify_complaint_certificate(chain, certificate)
    raise VerificationError(f"evidence has fields {list(document['evidence'])}, expected proof or certificate")
