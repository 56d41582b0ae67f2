"""Submits one chunk of messages until each has a receipt or a final error.

Invariant: every attempt sends the same nonce, expiry and payload, so retries and hedges cannot create a duplicate.
A refusal is final only when f + 1 members of the confirmed epoch give it, since f may lie. A message is called busy or
invalid only if no attempt can have been admitted.
Memory: the chunk, once for each of at most f + 1 concurrent attempts and one copy.
"""

import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import Empty, Queue
from typing import Any

from . import stockade_pb2 as pb
from .calls import CallSet, call_until
from .codec import Epoch
from .connections import RETRY_DELAY_S, Connections
from .epochs import EpochChecker, get_local_time
from .errors import (
    BusyError,
    ClosedError,
    ExpiredError,
    InvalidMessageError,
    OutcomeUnknownError,
    PrunedError,
    StockadeError,
    VerificationError,
)
from .failures import (
    ERROR_CODE_NAMES,
    REPLICA_ERRORS,
    Failures,
    ReplicaError,
    convert_error,
    describe_failures,
    list_claimants,
)
from .hashing import DIGEST_BYTES, verify_multiproof
from .messages import Message
from .queries import QueryRun
from .reads import LogEndQuery
from .receipts import ProvenBlock, Receipt
from .streams import Stream

# A replica answers outcome_unknown after 10 s by default.
ATTEMPT_TIMEOUT_S = 15.0
# Added to it, as a replica extends the timeout of an upload.
ATTEMPT_TIMEOUT_S_PER_BYTE = 1e-5
# Added to hedge_delay_s, for the upload and the dissemination of a chunk.
TRANSFER_S_PER_BYTE = 1e-6
# Replaces it for an attempt that is alone, and allows an upload at 250 kB/s.
# The bytes of a cancelled hedge stay in the socket buffers, so later attempts cannot recover from an early one.
FIRST_TRANSFER_S_PER_BYTE = 4e-6
# Heartbeats that show the progress of an upload above this size postpone its hedge by UPLOAD_PROGRESS_LIFETIME_S, up to
# the time of an upload at 100 kB/s. They do not for FAST_UPLINK_LIFETIME_S after a fast upload.
LARGE_UPLOAD_BYTES = 512 * 1024
UPLOAD_PROGRESS_LIFETIME_S = 3.0
FAST_UPLINK_LIFETIME_S = 60.0
# The members that get a large message at once after an extended upload has failed. More would exceed a usual uplink.
MAX_URGENT_ATTEMPTS = 4
SILENCE_CHECK_INTERVAL_S = 0.5
MAX_RETRY_AFTER_S = 2.0
MAX_OUTAGE_PAUSE_S = 1.0
# A unary attempt cannot be cancelled, and has no heartbeats that show the progress of an upload.
MAX_UNARY_PAYLOAD_BYTES = 32 * 1024
# A replica orders a larger payload in a lane of its own.
MAX_INLINE_PAYLOAD_BYTES = 32 * 1024
MAX_SHARED_BATCH_PAYLOAD_BYTES = 1024 * 1024
FINAL_ERRORS: dict[str, type[StockadeError]] = {
    "expired": ExpiredError,
    "pruned": PrunedError,
    "invalid": InvalidMessageError,
    "too_large": InvalidMessageError,
}
# A correct replica that gives one of these codes has not admitted the message.
UNADMITTED_CODES = {*FINAL_ERRORS, "busy", "unavailable", "unreachable", "group_mismatch", "forbidden"}


class ChunkSubmission:
    """A message's tag is its index in `messages`."""

    def __init__(
        self, connections: Connections, checker: EpochChecker, messages: list[Message], rotation: int, entry: int | None
    ) -> None:
        self._connections, self._checker, self._options = connections, checker, connections.options
        self._messages, self._rotation = messages, rotation
        self._is_small = len(messages) == 1 and len(messages[0].payload) <= MAX_UNARY_PAYLOAD_BYTES
        self._large_tags = {tag for tag, item in enumerate(messages) if len(item.payload) > MAX_INLINE_PAYLOAD_BYTES}
        self._entry = entry
        # The attempt at an avoided `entry`. The message does not depend on it, so it is no reason to delay another.
        self._copy: Stream | None = None
        self._is_saved_by_copy = False
        # The first attempt, if it has outlasted hedge_delay_s. Its late refusal shows that the message is unadmitted.
        self._unary_call: CallSet[tuple[Receipt, bool]] | None = None
        self._deadline = time.monotonic() + self._options.timeout_s
        self._message_ids = [message.compute_id(connections.group.group_id) for message in messages]
        self._pending = set(range(len(messages)))
        self._results: dict[int, Receipt | StockadeError] = {}
        self._events: Queue[tuple[Stream, Any]] = Queue()
        # The unanswered tags of each attempt, in order of start time.
        self._attempts: dict[Stream, set[int]] = {}
        self._attempt_epochs: dict[Stream, Epoch] = {}
        # The members that gave each tag each final code during `_epoch`.
        self._epoch = self._unary_epoch = connections.group.get_newest_epoch()
        self._claimants: defaultdict[tuple[int, str], set[int]] = defaultdict(set)
        self._failures: Failures = {}
        self._retry_times: dict[int, float] = {}
        # Tags that a replica may have admitted without a final answer.
        self._uncertain: set[int] = set()
        self._hedge_time = 0.0
        # No attempt starts earlier, because the expiries are too far ahead until then, or the group is unavailable.
        self._resume_time = 0.0
        self._busy_tags: set[int] = set()
        self._busy_reply_count, self._max_busy_delay_s = 0, 0.0
        # The payload bytes of the newest streamed attempt.
        self._upload_bytes = 0
        # The start of the first attempt that has claimed upload progress. All attempts share one extension.
        self._extended_since: float | None = None
        self._urgent_attempt_count = 0

    def collect_results(self) -> list[Receipt | StockadeError]:
        deadline = self._deadline
        try:
            if self._entry is not None and self._is_entry_avoided():
                self._send_copy_if_due(self._entry)
                self._entry = None
            if self._is_small and self._copy is None:
                self._submit_unary()
            while self._pending and (now := time.monotonic()) < deadline:
                if self._connections.is_misconfigured(self._failures):
                    describe_error = self._connections.describe_misconfiguration
                    for tag in self._list_unadmitted_tags():
                        self._results[tag] = describe_error(
                            repr(self._messages[tag]), self._failures, self._messages[tag]
                        )
                        self._pending.remove(tag)
                    self._fail_pending(OutcomeUnknownError, "no member answers, and the message may be saved")
                self._collect_unary_result(0)
                self._settle_claims(deadline)
                self._settle_busy_replies()
                if not self._pending:
                    break
                wake_time = self._start_attempt_if_due(now := time.monotonic())
                try:
                    wake_time = min(wake_time, deadline, now + SILENCE_CHECK_INTERVAL_S)
                    stream, response = self._events.get(timeout=max(wake_time - now, 0))
                except Empty:
                    for stream in list(filter(Stream.check_silence, self._attempts)):
                        if stream in self._attempts:
                            self._handle_response(stream, ReplicaError("timeout", "the connection is silent"))
                    continue
                if stream in self._attempts:
                    self._handle_response(stream, response)
        except ClosedError:
            self._fail_pending(ClosedError, "the client was closed, and the message may be saved")
        finally:
            for stream in list(self._attempts):
                self._end_attempt(stream)
        if self._pending and self._connections.includes_honest_member(self._list_congested_replicas()):
            for tag in self._list_unadmitted_tags():
                self._fail_message(tag, BusyError, f"still busy after timeout_s {self._options.timeout_s}")
        self._fail_pending(OutcomeUnknownError, f"no receipt within timeout_s {self._options.timeout_s}")
        return [self._results[tag] for tag in range(len(self._messages))]

    def _is_entry_avoided(self) -> bool:
        late = self._connections.list_late_replicas(is_large=self._has_large_message())
        avoided = self._connections.list_avoided_replicas() | late
        return self._entry in late or (self._entry in avoided and not avoided >= set(self._connections.rank_replicas()))

    def _send_copy_if_due(self, entry: int) -> None:
        """The replica replies once any lane has saved the message."""
        connections = self._connections
        is_overloaded = connections.includes_honest_member(self._list_congested_replicas())
        pacer = connections.copy_pacers[entry]
        if self._is_small and not is_overloaded and pacer.take_copy_turn(connections.pace.are_hosts_full):
            self._copy = self._start_stream(entry, {0}, ATTEMPT_TIMEOUT_S)

    def _confirm_block(self, replica: int, tags: list[int], verify_block: Callable[[], ProvenBlock]) -> ProvenBlock:
        """Return the block that holds the messages of `tags`, unless a recovery has abandoned it."""
        while True:
            epoch, block = self._connections.group.get_newest_epoch(), verify_block()
            messages = (self._messages[tag] for tag in tags)
            self._checker.block_clock.record_receipts(messages, block.summary.timestamp_ms, get_local_time())
            self._checker.confirm_history(replica, self._options.stall_timeout_s)
            if self._connections.group.get_newest_epoch() is epoch:
                return block

    def _call_submit(self, replica: int) -> tuple[Receipt, bool]:
        """Return the receipt, and whether the replica is late."""
        connections, message = self._connections, self._messages[0]
        request = pb.Submission(payload=message.payload, nonce=message.nonce, expires_at_ms=message.expires_at_ms)
        timeout_s = min(max(ATTEMPT_TIMEOUT_S, self._options.hedge_delay_s), self._options.timeout_s)
        response = connections.call_method(replica, "Submit", request, pb.SubmitResponse, timeout_s)
        receipts: list[Receipt] = []

        def verify_block() -> ProvenBlock:
            receipts.append(connections.verify_receipt(replica, response.receipt, message))
            return receipts[-1]._block

        self._confirm_block(replica, [0], verify_block)
        return receipts[-1], response.is_late

    def _submit_unary(self) -> None:
        """Make the first attempt as a blocking call of a reused thread, which needs far less CPU time than a stream."""
        connections = self._connections
        replica = connections.choose_fastest_replica(self._rotation) if self._entry is None else self._entry
        timeout_s = min(self._options.hedge_delay_s, self._options.timeout_s)
        connections.lateness.record_attempt(replica)
        pacer, started_at, latency_s = connections.copy_pacers[replica], time.monotonic(), None
        self._unary_call = CallSet(self._call_submit)
        self._unary_call.start_call(replica)
        if not self._collect_unary_result(timeout_s):
            self._record_failure(replica, ReplicaError("timeout", f"no receipt within {timeout_s} s"))
            connections.latencies.record_latency(replica, timeout_s)
        elif not self._pending:
            pacer.record_latency(latency_s := time.monotonic() - started_at)
            connections.latencies.record_latency(replica, latency_s)
        pacer.record_outcome(latency_s, timeout_s)

    def _collect_unary_result(self, timeout_s: float) -> bool:
        """Return whether the unary attempt has ended during this call."""
        if not (received := self._unary_call and self._unary_call.receive_result(timeout_s)):
            return False
        self._unary_call, (replica, result) = None, received
        if isinstance(result, ReplicaError):
            self._record_failure(replica, result)
            if result.code == "expired" and self._options.tls is None:
                # Only a stream has a signed `expired`, so the next attempt repeats the message there.
                self._entry = replica
                del self._retry_times[replica]
            else:
                self._record_claims(replica, {0}, result.code, self._unary_epoch)
        else:
            self._results[0] = result[0]
            self._connections.lateness.record_reply(replica, result[1])
            self._pending.clear()
        return True

    def _fail_message(self, tag: int, error_type: type[StockadeError], description: str) -> None:
        message = self._messages[tag]
        self._results[tag] = error_type(f"{message!r}: {description}: {describe_failures(self._failures)}", message)
        self._pending.remove(tag)

    def _fail_pending(self, error_type: type[StockadeError], description: str) -> None:
        for tag in list(self._pending):
            self._fail_message(tag, error_type, description)

    def _start_attempt_if_due(self, now: float) -> float:
        """Return the time at which to call again, unless a response arrives earlier."""
        if now < self._resume_time:
            return self._resume_time
        active = {stream.replica for stream in self._attempts if stream is not self._copy}
        if active and now < self._hedge_time and not self._is_probe_due(active):
            return self._hedge_time
        if self._connections.includes_honest_member(active | self._failures.keys()):
            # A stale membership can cause this many failures.
            self._checker.refresh_epoch()
        if self._connections.includes_honest_member(active) or self._is_busy_verdict_due(active):
            return now + RETRY_DELAY_S
        excluded = {tag: self._list_excluded_replicas(tag) for tag in self._pending} if self._claimants else {}
        skipped = {stream.replica for stream in self._attempts}
        skipped |= set.intersection(*excluded.values()) if excluded else set()
        ranked = self._connections.rank_replicas(
            self._rotation, is_large=self._has_large_message(), is_chunk=not self._is_small
        )
        replicas = [replica for replica in ranked if replica not in skipped]
        if not replicas:
            return now + RETRY_DELAY_S
        # Untried replicas come first, so f replicas that refuse quickly cannot take every attempt.
        replica = min(replicas, key=lambda item: (self._retry_times.get(item, 0.0), item != self._entry))
        if self._retry_times.get(replica, 0.0) > now:
            return self._retry_times[replica]
        self._retry_times[replica] = now + RETRY_DELAY_S
        self._connections.lateness.record_attempt(replica)
        tags = self._pending - {tag for tag, claimants in excluded.items() if replica in claimants}
        byte_count = self._upload_bytes = sum(len(self._messages[tag].payload) for tag in tags)
        if self._start_stream(replica, tags, ATTEMPT_TIMEOUT_S + byte_count * ATTEMPT_TIMEOUT_S_PER_BYTE) is None:
            return now
        # Concurrent attempts share the uplink, so a hedge gets twice the time of a transfer.
        transfer_s = byte_count * (2 * TRANSFER_S_PER_BYTE if active else FIRST_TRANSFER_S_PER_BYTE)
        self._hedge_time = now + self._options.hedge_delay_s + transfer_s
        if self._extended_since and now - self._extended_since >= self._options.lifetime_s / 2:
            # An extended upload has left no time to try hostile members one after another.
            self._urgent_attempt_count += 1
            if self._urgent_attempt_count < min(self._epoch.get_max_faulty(), MAX_URGENT_ATTEMPTS):
                self._hedge_time = now
        return now

    def _is_busy_verdict_due(self, active: set[int]) -> bool:
        """Return whether only open attempts delay `BusyError`. Overlapping retries would delay it until the timeout.

        An open attempt gets twice the time of the slowest `busy` reply, so a silent member delays no prompt retry.
        """
        min_started_at = time.monotonic() - 2 * self._max_busy_delay_s
        return (
            not self._options.retries_busy
            and any(stream.started_at > min_started_at for stream in self._attempts)
            and self._pending <= self._busy_tags - self._uncertain
            and self._list_untried_replicas() <= active
            and self._connections.includes_honest_member(self._list_busy_replicas())
        )

    def _list_busy_replicas(self) -> set[int]:
        return self._list_congested_replicas() | list_claimants(self._failures, "busy")

    def _start_stream(self, replica: int, tags: set[int], timeout_s: float) -> Stream | None:
        try:
            stream = self._connections.start_submission(replica, self._encode_batches(tags), timeout_s, self._events)
        except ReplicaError as error:
            self._record_failure(replica, error)
            return None
        self._attempts[stream], self._attempt_epochs[stream] = tags, self._epoch
        return stream

    def _has_large_message(self) -> bool:
        return not self._large_tags.isdisjoint(self._pending)

    def _list_congested_replicas(self) -> set[int]:
        return self._connections.list_congested_replicas(is_large=self._has_large_message())

    def _list_untried_replicas(self) -> set[int]:
        """Return the members that may have capacity, as far as this client knows."""
        connections = self._connections
        excluded = self._list_congested_replicas() | connections.list_avoided_replicas() | self._failures.keys()
        return {member.replica for member in connections.group.get_newest_epoch().members} - excluded

    def _is_probe_due(self, active: set[int]) -> bool:
        """One small message finds a member with capacity in log(n) round trips, by doubling its attempts."""
        return self._is_small and len(active) < self._busy_reply_count and bool(self._list_untried_replicas() - active)

    def _encode_batches(self, tags: set[int]) -> list[bytes]:
        """Encode the messages of `tags`. Only a chunk's last message can be large, and then needs its own batch."""
        batches = [pb.SubmissionBatch()]
        add_submission = batches[0].submissions.add
        for tag in sorted(tags):
            message = self._messages[tag]
            if len(message.payload) > MAX_SHARED_BATCH_PAYLOAD_BYTES:
                batches.append(pb.SubmissionBatch())
                add_submission = batches[-1].submissions.add
            add_submission(payload=message.payload, nonce=message.nonce, expires_at_ms=message.expires_at_ms, tag=tag)
        return [batch.SerializeToString() for batch in batches if batch.submissions]

    def _end_attempt(self, stream: Stream) -> None:
        self._uncertain |= self._attempts.pop(stream)
        del self._attempt_epochs[stream]
        stream.cancel_call()
        if stream is self._copy:
            latency_s = stream.received_at - stream.started_at if self._is_saved_by_copy else None
            self._connections.copy_pacers[stream.replica].record_outcome(latency_s, self._options.hedge_delay_s)

    def _record_failure(
        self, replica: int, error: ReplicaError, retry_after_s: float = RETRY_DELAY_S, *, is_large: bool = False
    ) -> None:
        self._failures[replica] = error
        self._busy_reply_count += error.code == "busy"
        if error.code in FINAL_ERRORS:
            # The member probably repeats this refusal, so the pause is as long as a slow upload.
            retry_after_s = max(retry_after_s, self._upload_bytes * FIRST_TRANSFER_S_PER_BYTE)
        elif error.code == "unavailable" and self._connections.includes_honest_member(
            {member for member, failure in self._failures.items() if failure.code in ("unavailable", "unreachable")}
        ):
            # The next member probably refuses too, so this pause applies to all.
            pause_s = min(self._upload_bytes * FIRST_TRANSFER_S_PER_BYTE, MAX_OUTAGE_PAUSE_S)
            self._resume_time = max(self._resume_time, time.monotonic() + pause_s)
        self._retry_times[replica] = time.monotonic() + min(max(retry_after_s, 0.01), MAX_RETRY_AFTER_S)
        self._connections.record_failure(replica, error, is_large=is_large)

    def _handle_response(self, stream: Stream, response: pb.ResultBatch | ReplicaError) -> None:
        is_newest = stream is next(reversed(self._attempts))
        try:
            if isinstance(response, ReplicaError):
                raise response
            if is_newest and self._upload_bytes > LARGE_UPLOAD_BYTES:
                self._record_upload_progress(stream, response)
            for saved in response.saved:
                self._handle_saved(stream, saved)
            self._connections.lateness.record_reply(stream.replica, response.is_late)
            for refusal in response.refusals:
                if not (unanswered := self._attempts[stream]):
                    break
                if len(refusal.tags) > len(self._messages) or unanswered.isdisjoint(refusal.tags):
                    raise VerificationError("a refusal names no outstanding tag, or too many")
                error = ReplicaError(ERROR_CODE_NAMES.get(refusal.code, "unspecified"), refusal.message)
                if error.code == "expired" and stream.signer:
                    ids = self._message_ids
                    stream.signer.check_expiry(
                        (ids[tag] if tag < len(ids) else bytes(DIGEST_BYTES) for tag in refusal.tags), refusal.signature
                    )
                retry_after_s, tags = refusal.retry_after_ms / 1000 or RETRY_DELAY_S, set(refusal.tags)
                self._record_failure(stream.replica, error, retry_after_s, is_large=tags <= self._large_tags)
                self._handle_refusal(stream, tags, error.code)
            stream.acknowledge_response()
        except REPLICA_ERRORS as cause:
            error = convert_error(cause)
            self._record_failure(stream.replica, error)
            if error.code in UNADMITTED_CODES:
                # The status of a whole stream is no claim about any one message.
                code = "unavailable" if error.code in FINAL_ERRORS else error.code
                self._handle_refusal(stream, set(self._attempts[stream]), code)
            self._end_attempt(stream)
        for attempt, unanswered in list(self._attempts.items()):
            if unanswered.isdisjoint(self._pending):
                self._end_attempt(attempt)
        if is_newest and stream not in self._attempts:
            self._hedge_time = 0.0

    def _record_upload_progress(self, stream: Stream, response: pb.ResultBatch) -> None:
        now, connections = time.monotonic(), self._connections
        if response.saved and now - stream.started_at < self._upload_bytes * FIRST_TRANSFER_S_PER_BYTE:
            connections.fast_upload_at = now
        elif response.partial_batch_bytes and now - connections.fast_upload_at >= FAST_UPLINK_LIFETIME_S:
            self._extended_since = self._extended_since or stream.started_at
            latest_time = self._extended_since + self._upload_bytes * ATTEMPT_TIMEOUT_S_PER_BYTE
            # A hedge needs the last third of the lifetime, and hardly delays the end of a true upload.
            end_time = self._extended_since + self._options.lifetime_s * 2 / 3
            self._hedge_time = max(self._hedge_time, min(min(now, latest_time) + UPLOAD_PROGRESS_LIFETIME_S, end_time))

    def _handle_saved(self, stream: Stream, saved: pb.SavedGroup) -> None:
        unanswered = self._attempts[stream]
        if not (0 < len(saved.tags) == len(saved.leaf_indexes) <= len(unanswered) and unanswered >= set(saved.tags)):
            raise VerificationError("result has tags that were not submitted, or no leaf index for each")
        tags, leaf_indexes = list(saved.tags), list(saved.leaf_indexes)
        message_ids = [self._message_ids[tag] for tag in tags]
        leaves = dict(zip(leaf_indexes, message_ids, strict=True))
        if [leaves[leaf_index] for leaf_index in leaf_indexes] != message_ids:
            raise VerificationError("result gives two messages the same leaf index")

        def verify_block() -> ProvenBlock:
            (summary, *_), block_proof, _ = self._connections.verify_block_proof(stream.replica, saved.block_proof)
            levels = verify_multiproof(leaves, summary.message_count, saved.siblings, summary.root)
            return ProvenBlock(summary, block_proof, levels)

        confirm_block = partial(self._confirm_block, stream.replica, tags, verify_block)
        block = call_until(self._deadline, "the verification of a receipt", confirm_block)
        first_index, height = block.summary.first_index, block.summary.height
        for tag, message_id, leaf_index in zip(tags, message_ids, leaf_indexes, strict=True):
            self._results[tag] = Receipt(message_id, first_index + leaf_index, height, block)
        unanswered.difference_update(tags)
        self._pending.difference_update(tags)
        self._is_saved_by_copy = stream is self._copy and not self._pending
        if not (self._pending or self._is_small) and len(self._attempts) == 1:
            hedge_delay_s = self._options.hedge_delay_s + self._upload_bytes * FIRST_TRANSFER_S_PER_BYTE
            duration_s = stream.received_at - stream.started_at
            self._connections.chunk_durations.record_chunk(stream.replica, duration_s, hedge_delay_s)
        for earlier_stream, earlier_tags in self._attempts.items():
            if earlier_stream is stream:
                break
            if earlier_stream is not self._copy and not earlier_tags.isdisjoint(tags):
                self._connections.avoid_replica(earlier_stream.replica)

    def _handle_refusal(self, stream: Stream, tags: set[int], code: str) -> None:
        if code == "busy":
            self._max_busy_delay_s = max(self._max_busy_delay_s, time.monotonic() - stream.started_at)
        tags &= self._attempts[stream]
        self._attempts[stream] -= tags
        self._record_claims(stream.replica, tags, code, self._attempt_epochs[stream])

    def _record_claims(self, replica: int, tags: set[int], code: str, attempt_epoch: Epoch) -> None:
        if code not in UNADMITTED_CODES:
            self._uncertain |= tags
        elif code == "busy":
            self._busy_tags |= tags
        elif code in FINAL_ERRORS and attempt_epoch is self._epoch:
            for tag in tags & self._pending:
                self._claimants[tag, code].add(replica)

    def _list_unadmitted_tags(self) -> set[int]:
        return set() if self._unary_call else self._pending.difference(self._uncertain, *self._attempts.values())

    def _list_claimants(self, tag: int) -> set[int]:
        return {replica for code in FINAL_ERRORS for replica in self._claimants.get((tag, code), ())}

    def _list_excluded_replicas(self, tag: int) -> set[int]:
        """Return the members that get no retry of `tag`: its claimants, once a quorum has replied `pruned`."""
        is_pruned = len(self._claimants.get((tag, "pruned"), ())) >= self._epoch.get_quorum()
        return self._list_claimants(tag) if is_pruned else set()

    def _may_be_retained(self, tag: int) -> bool:
        """Return whether a member that has not refused the message may be an archive that can return its receipt."""
        return bool({member.replica for member in self._epoch.members} - self._list_claimants(tag))

    def _settle_claims(self, deadline: float) -> None:
        """Fail the messages whose refusal is established. Others are retried until they are saved or have expired."""
        epoch, unadmitted = self._epoch, self._list_unadmitted_tags() if self._claimants else set()
        established = [
            (tag, code)
            for (tag, code), claimants in self._claimants.items()
            if len(claimants) >= (epoch.get_quorum() if code == "pruned" else epoch.get_max_faulty() + 1)
            and not (code == "pruned" and self._may_be_retained(tag))
            # A rejection says nothing about a copy that another replica has admitted.
            and tag in (unadmitted if FINAL_ERRORS[code] is InvalidMessageError else self._pending)
        ]
        is_confirmed = bool(established) and self._checker.confirm_epoch(0, deadline)
        passed_expiries = (self._messages[tag].expires_at_ms for tag, code in established if code == "expired")
        if is_confirmed and max(passed_expiries, default=0) >= self._connections.estimate_block_time_ms():
            # Block time is ahead of the local clock. Later expiries count from the block that this query verifies.
            with suppress(StockadeError):
                QueryRun(self._connections, self._checker, LogEndQuery(), self._rotation, deadline).collect_result()
        if (newest := self._connections.group.get_newest_epoch()) is not epoch:
            self._epoch = newest
            self._claimants.clear()
            return
        is_refused = any(code == "invalid" for _, code in established)
        delay_s = self._compute_lifetime_delay_s() if is_refused else 0
        if is_deferred := 0 < delay_s < deadline - time.monotonic():
            self._resume_time = time.monotonic() + delay_s
        for tag, code in established:
            claimants = self._claimants.pop((tag, code))
            if is_confirmed and tag in self._pending and not (is_deferred and code == "invalid"):
                # Any other member may be an archive, whose refusal alone establishes nothing.
                is_disputed = code == "pruned" and len(claimants) < len(epoch.members)
                error_type = OutcomeUnknownError if is_disputed else FINAL_ERRORS[code]
                self._fail_message(tag, error_type, f"replicas {sorted(claimants)} replied {code}")

    def _compute_lifetime_delay_s(self) -> float:
        """Return the time for which all pending expiries suit only an earlier `max_lifetime_ms`, or else 0.

        An expiry is part of the message's id, so it cannot be changed.
        """
        group, expiry_ms = self._connections.group, min(self._messages[tag].expires_at_ms for tag in self._pending)
        lifetime_ms = expiry_ms - self._connections.estimate_block_time_ms()
        if lifetime_ms > group.get_max_lifetime_ms() / 2:
            return 0
        return max(lifetime_ms - group.get_newest_epoch().parameters["max_lifetime_ms"] / 2, 0) / 1000

    def _settle_busy_replies(self) -> None:
        if self._options.retries_busy or not self._busy_tags or self._list_untried_replicas():
            return
        if self._connections.includes_honest_member(congested := self._list_busy_replicas()):
            self._checker.refresh_epoch()
            for tag in self._busy_tags & self._list_unadmitted_tags():
                self._fail_message(tag, BusyError, f"replicas {sorted(congested)} are busy")
