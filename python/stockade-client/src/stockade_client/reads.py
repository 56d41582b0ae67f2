"""Verified pages and lookups.

"Not saved so far" needs a quorum, so f hostile members and up to f correct ones that lag cannot hide a saved message.
"""

from typing import ClassVar, NamedTuple

from . import stockade_pb2 as pb
from .calls import CallSet
from .codec import Epoch, Summary
from .connections import Connections, LogPosition
from .epochs import MAX_INDEX, EpochChecker
from .errors import ExpiredError, HistoryUnverifiableError, UnavailableError, VerificationError
from .failures import REPLICA_ERRORS, ReplicaError, convert_error, describe_failures
from .group import decode_block_proof
from .hashing import verify_multiproof
from .messages import MAX_NONCE_BYTES, LogMessage, Message, compute_message_id
from .queries import Established, Proven, Query, QueryRun
from .receipts import Receipt
from .result_proofs import MAX_RESULT_BYTES, BlockResultProof, verify_result_tree
from .result_verifier import ResultVerifier
from .services import SERVICE_REFUSAL_ERRORS

MAX_PAGE_MESSAGES = 8192
MAX_PAGE_SECTIONS = 1024


def get_end_index(position: LogPosition | None) -> int:
    return position.summary.first_index + position.summary.message_count if position else 0


class VerifiedPage(NamedTuple):
    messages: list[LogMessage]
    # The block up to which the reader now has the log.
    position: LogPosition | None


def add_results(
    verifier: ResultVerifier, replica: int, messages: list[LogMessage], block: pb.BlockResults
) -> BlockResultProof:
    """Set the results of `messages`, which are verified and of one block."""
    if len(block.results) != len(messages):
        raise VerificationError(f"page has {len(block.results)} results for {len(messages)} messages")
    results, proof = list(block.results), verifier.verify_proof(replica, block.block_result_proof)
    entries = [(message.index, message.message_id, result) for message, result in zip(messages, results, strict=True)]
    tree = verify_result_tree(proof, entries, block.siblings)
    for message, result in zip(messages, results, strict=True):
        message.result, message._result_tree = result if len(result) <= MAX_RESULT_BYTES else None, tree
    return proof


def verify_page(
    connections: Connections, replica: int, page: pb.Page, from_index: int, verifier: ResultVerifier | None = None
) -> VerifiedPage:
    """Each message is proven at the index after its predecessor's, so a page with a gap cannot verify.

    With `verifier`, each message must have a proven result.
    """
    if not page.sections and not page.block_proof:
        return VerifiedPage([], None)
    if len(page.sections) > MAX_PAGE_SECTIONS or sum(len(item.messages) for item in page.sections) > MAX_PAGE_MESSAGES:
        raise VerificationError(f"page has over {MAX_PAGE_SECTIONS} sections or {MAX_PAGE_MESSAGES} messages")
    summaries, _, epoch = connections.verify_block_proof(replica, page.block_proof)
    if not page.sections:
        message_count = summaries[-1].first_index + summaries[-1].message_count
        if message_count > from_index:
            raise VerificationError(f"empty page from index {from_index} proves a log of {message_count} messages")
        return VerifiedPage([], LogPosition(epoch, summaries[-1]))
    summaries_by_height = {summary.height: summary for summary in summaries}
    group_id = connections.group.group_id
    messages: list[LogMessage] = []
    result_proofs: list[BlockResultProof] = []
    for section in page.sections:
        summary = summaries_by_height.get(section.height)
        if summary is None:
            raise VerificationError(f"page has no summary of height {section.height}")
        height, timestamp_ms, first_index = summary.height, summary.timestamp_ms, summary.first_index
        leaves: dict[int, bytes] = {}
        for index, stored in enumerate(section.messages, from_index + len(messages)):
            payload, nonce, expires_at_ms = stored.payload, stored.nonce, stored.expires_at_ms
            if len(nonce) > MAX_NONCE_BYTES:
                raise VerificationError(f"nonce of index {index} has {len(nonce)} bytes")
            leaves[index - first_index] = message_id = compute_message_id(group_id, payload, nonce, expires_at_ms)
            messages.append(LogMessage(index, height, timestamp_ms, message_id, payload, nonce, expires_at_ms))
        verify_multiproof(leaves, summary.message_count, section.siblings, summary.root)
        if verifier:
            result_proofs.append(add_results(verifier, replica, messages[-len(leaves) :], section.results))
    if verifier:
        verifier.confirm_proofs(result_proofs, are_blocks_verified=True)
    return VerifiedPage(messages, LogPosition(epoch, summaries_by_height[messages[-1].height]))


class PageQuery(Query[list[LogMessage], None]):
    """Its claim is that the log ends before `from_index`."""

    HAS_LARGE_ANSWERS = True
    REFUSAL_ERRORS: ClassVar = {code: SERVICE_REFUSAL_ERRORS[code] for code in ("pruned", "not_found")}

    def __init__(self, from_index: int, limit: int, verifier: ResultVerifier | None = None) -> None:
        self.description, self._verifier = f"read from index {from_index}", verifier
        has_results = verifier is not None
        self._request = pb.ReadRequest(from_index=from_index, limit=limit, results=has_results, proofs=has_results)

    def ask_replica(self, connections: Connections, replica: int, timeout_s: float) -> Proven[list[LogMessage]] | None:
        request, proven = self._request, connections.newest_summary
        response = connections.call_method(replica, "Read", request, pb.Page, timeout_s)
        if messages := verify_page(connections, replica, response, request.from_index, self._verifier).messages:
            return Proven(messages[: request.limit])
        if proven and request.from_index < proven.first_index + proven.message_count:
            raise ReplicaError("behind", f"the replica lacks the saved message at index {request.from_index}")
        return None

    def evaluate_claims(self, claims: list[None], epoch: Epoch) -> Established[list[LogMessage]] | None:
        return Established([]) if len(claims) >= epoch.get_quorum() else None

    def evaluate_stale_claims(self, claims: list[None]) -> Established[list[LogMessage]]:
        return Established([])


class LogEndQuery(Query[int, int]):
    """Returns an index beyond every message that had a receipt when the query began. One correct member proves it."""

    description = "search for the end of the log"

    def ask_replica(self, connections: Connections, replica: int, timeout_s: float) -> int:
        request = pb.ReadRequest(from_index=MAX_INDEX)
        response = connections.call_method(replica, "Read", request, pb.Page, timeout_s)
        return get_end_index(verify_page(connections, replica, response, MAX_INDEX).position)

    def evaluate_claims(self, claims: list[int], epoch: Epoch) -> Established[int] | None:
        return Established(max(claims)) if len(claims) >= epoch.get_quorum() else None

    def evaluate_stale_claims(self, claims: list[int]) -> Established[int]:
        return Established(max(claims))


class SummaryQuery(Query[bool | None, bool | None]):
    """Returns whether the members have a summary, or None if it is pruned. An abandoned one may have a valid proof."""

    HAS_PROOFS = False

    def __init__(self, summary: Summary) -> None:
        self.description, self._summary = f"block at height {summary.height}", summary

    def ask_replica(self, connections: Connections, replica: int, timeout_s: float) -> bool | None:
        request = pb.BlockRequest(height=self._summary.height)
        try:
            response = connections.call_method(replica, "GetBlock", request, pb.BlockResponse, timeout_s)
        except REPLICA_ERRORS as error:
            if (code := convert_error(error).code) in ("not_found", "pruned"):
                return None if code == "pruned" else False
            raise
        return decode_block_proof(response.block_proof)[0][0] == self._summary

    def evaluate_claims(self, claims: list[bool | None], epoch: Epoch) -> Established[bool | None] | None:
        """f + 1 members that have the summary could all be hostile or have missed the recovery."""
        if len(claims) - claims.count(True) > epoch.get_max_faulty():
            return Established(False if claims.count(False) > epoch.get_max_faulty() else None)
        return Established(True) if claims.count(True) >= epoch.get_quorum() else None

    def get_max_claim_count(self, epoch: Epoch) -> int:
        return len(epoch.members)


class ArchiveUnavailableError(UnavailableError):
    """Members have pruned a block, and another one, which may be an archive, has failed."""


def check_archives(connections: Connections, position: LogPosition) -> bool:
    """Return whether a member proves that the block leads to the closing block of its epoch.

    Without a proof of either answer, raise `HistoryUnverifiableError` if every member has pruned the block, and
    otherwise `ArchiveUnavailableError`.
    """
    timeout_s, members = connections.options.timeout_s, connections.group.get_newest_epoch().members
    calls = CallSet(
        lambda replica: connections.check_descendants([replica], position, timeout_s, accepts_attested=False)
    )
    failures = {member.replica: ReplicaError("timeout", f"no answer within {timeout_s} s") for member in members}
    for member in members:
        calls.start_call(member.replica)
    while calls.open_count and (received := calls.receive_result(timeout_s)):
        replica, result = received
        if not isinstance(result, ReplicaError):
            return result
        failures[replica] = result
    if any(error.code != "pruned" for error in failures.values()):
        raise ArchiveUnavailableError(f"block at height {position.summary.height}: {describe_failures(failures)}")
    raise HistoryUnverifiableError(
        f"cannot verify that a recovery of the group kept the block at height {position.summary.height}, "
        "because every member has pruned it"
    )


def confirm_block(connections: Connections, checker: EpochChecker, position: LogPosition) -> bool:
    """Return whether a quorum has the block, or else members have pruned it and an archive proves that it was kept."""
    if connections.is_abandoned(position):
        return False
    is_kept = QueryRun(connections, checker, SummaryQuery(position.summary), 0).collect_result()
    return check_archives(connections, position) if is_kept is None else is_kept


class LookupQuery(Query[Receipt | None, bool]):
    """Its claim is whether the unsaved message has expired."""

    def __init__(self, group_id: bytes, message: Message) -> None:
        self.description, self._message = f"lookup of {message!r}", message
        self._request = pb.LookupRequest(message_id=message.compute_id(group_id), expires_at_ms=message.expires_at_ms)

    def ask_replica(self, connections: Connections, replica: int, timeout_s: float) -> Proven[Receipt | None] | bool:
        response = connections.call_method(replica, "Lookup", self._request, pb.LookupResponse, timeout_s)
        if response.state == pb.MESSAGE_STATE_SAVED:
            return Proven(connections.verify_receipt(replica, response.receipt, self._message))
        return response.state == pb.MESSAGE_STATE_EXPIRED

    def evaluate_claims(self, claims: list[bool], epoch: Epoch) -> Established[Receipt | None] | None:
        if sum(claims) > epoch.get_max_faulty():
            return Established(ExpiredError(f"{self.description}: {sum(claims)} members report it as expired"))
        return Established(None) if len(claims) >= epoch.get_quorum() else None

    def evaluate_stale_claims(self, claims: list[bool]) -> Established[Receipt | None]:
        return Established(None)
