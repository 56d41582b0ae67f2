"""The calls to single replicas, and the order in which to try the replicas.

A failure only moves a replica to the end of the order for a while. No replica is ever excluded.
Memory: O(members), MAX_CACHED_CERTIFICATES certificates, and MAX_CACHED_ANCESTORS digests.
"""

import math
import random
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from itertools import islice
from typing import NamedTuple, TypeVar

import grpc
from google.protobuf.json_format import ParseDict
from google.protobuf.message import DecodeError
from google.protobuf.message import Message as ProtobufMessage

from . import stockade_pb2 as pb
from .calls import CallSet
from .channels import Channel, Channels
from .codec import RECOVERY_VIEW, SUMMARY_BYTES, Certificate, Summary
from .copies import BlockPace, CopyPacer
from .errors import ForbiddenError, StockadeError, UnavailableError, VerificationError
from .failures import (
    CONNECTION_CODES,
    REPLICA_ERRORS,
    Failures,
    ReplicaError,
    convert_error,
    describe_failures,
    list_claimants,
)
from .group import Group, decode_block_proof, decode_summaries
from .latencies import ChunkDurations, LatencyRanking
from .lateness import LateMembers
from .messages import Message
from .options import ClientOptions
from .receipts import Receipt, decode_receipt
from .signed_answers import SIGNED_CODES, SIGNED_METHODS, SignatureRequest, is_claim
from .streams import HEARTBEAT_HEADER, Events, Stream

Response = TypeVar("Response", bound=ProtobufMessage)

SERVICE_PATH = "/stockade.v1.Stockade/"
MAX_CACHED_CERTIFICATES = 256
# The most that one GetBlockRange returns. No release votes for a block that is this far above the final ones, so such
# a vote proves the finality of its ancestor.
MAX_DESCENDANT_COUNT = 1024
# The most that one GetPinnedDigests returns, and the number of summaries that the members keep with each.
MAX_PINNED_DIGESTS, PINNED_WINDOW_BLOCKS = 64, 256
# Beyond this many, every second one is dropped.
MAX_CACHED_ANCESTORS = 16_384
# Unless a source fails, this many are asked for the same summaries per `stall_timeout_s`.
SOURCES_PER_TIMEOUT = 5
# The ranges of 127 kB that are requested beside the next one. Their number doubles while they arrive in time.
MAX_PREFETCHED_RANGES = 31
# The service queries that may ask for an exact height at a time.
MAX_EXACT_QUERIES = 8
# Replica ids are below it. In calls, each configured follower has an id from here on.
FIRST_FOLLOWER_ID = 128
MIN_AVOIDANCE_S = 1.0
MAX_AVOIDANCE_S = 128.0
# How long a replica counts as congested after a busy reply.
CONGESTION_LIFETIME_S = 3.0
# Between two requests of one operation to the same replica.
RETRY_DELAY_S = 0.2
# gRPC's texts for a plaintext connection to a TLS server.
PLAINTEXT_FAILURE_TEXTS = ("Socket closed", "Connection reset by peer", "Failed parsing HTTP/2")


class OtherHistoryError(ReplicaError):
    """The replica's epochs do not lead from the known ones to the signing id that it states."""

    def __init__(self, signing_id: bytes) -> None:
        super().__init__("invalid_proof", "the replica states a recovery that contradicts the known epochs")
        self.signing_id = signing_id


class LogPosition(NamedTuple):
    """A block that a certificate of `epoch` has proved."""

    epoch: int
    summary: Summary


class Connections:
    def __init__(self, group: Group, options: ClientOptions) -> None:
        self.group, self.options = group, options
        # The highest block that this client has verified.
        self._newest_position: LogPosition | None = None
        self._newest_verified_at = 0.0
        # Verified encodings by their epoch and the digest of the summary that they attest, oldest first.
        self._certificates: dict[tuple[int, bytes], bytes] = {}
        # The newest recovery when `_certificates` and `_newest_position` were last emptied.
        self._cached_recovery = group.last_recovery
        self._cached_epoch = group.get_newest_epoch()
        self._certificate_lock = threading.Lock()
        # The digests of a closing summary's ancestors, by the digest of that summary and their height.
        self._closing_ancestors: dict[tuple[bytes, int], bytes] = {}
        # The ranges of summaries that have led below all `_closing_ancestors` of their epoch.
        self.new_range_count = 0
        # By replica and `is_large`: the end of its congestion. Large messages have a lane with limits of its own.
        self._congestions: dict[tuple[int, bool], float] = {}
        self.exact_query_permits = threading.Semaphore(MAX_EXACT_QUERIES)
        self.pace = BlockPace()
        self.lateness = LateMembers(self.pace)
        self.latencies, self.chunk_durations = LatencyRanking(), ChunkDurations()
        self.copy_pacers: defaultdict[int, CopyPacer] = defaultdict(CopyPacer)
        self.has_connected = False
        # When a large upload last showed that the uplink is fast.
        self.fast_upload_at = -math.inf
        self._metadata = (("stockade-group-id", group.group_id.hex()),)
        self._ranks = random.sample(range(128), 128)
        followers = random.sample(options.followers, len(options.followers))
        self.follower_addresses = dict(enumerate(followers, FIRST_FOLLOWER_ID))
        self._channels = Channels(options.tls)
        # Replica: (the end of its avoidance, the duration).
        self._avoidances: dict[int, tuple[float, float]] = {}

    @property
    def newest_summary(self) -> Summary | None:
        """Of the highest block that this client has verified, unless a recovery has followed."""
        position = self._newest_position
        return position.summary if position and self._cached_recovery == self.group.last_recovery else None

    def estimate_block_time_ms(self) -> int:
        """Return the local clock, or the time that has followed from the highest verified block if that is later."""
        summary, elapsed_ms = self.newest_summary, int(1000 * (time.monotonic() - self._newest_verified_at))
        return max(int(1000 * time.time()), summary.timestamp_ms + elapsed_ms if summary else 0)

    def is_abandoned(self, position: LogPosition) -> bool:
        return self.group.is_abandoned(position.epoch, position.summary.height, position.summary.block)

    def close_channels(self) -> None:
        self._channels.close_all()

    def rank_replicas(self, rotation: int = 0, *, is_large: bool = False, is_chunk: bool = False) -> list[int]:
        """Return the members in this client's random order, rotated by `rotation`; late, busy, avoided last."""
        now = time.monotonic()
        replicas = sorted((item.replica for item in self.group.get_newest_epoch().members), key=self._ranks.__getitem__)
        end_times = {replica: self._avoidances.get(replica, (0.0, 0.0))[0] for replica in replicas}
        usable, late = (
            [replica for replica in replicas if end_times[replica] <= now],
            self.list_late_replicas(is_large=is_large),
        )
        if is_chunk:
            late |= self.chunk_durations.list_slow_replicas(self.group.get_newest_epoch().get_max_faulty())
        preferred = [replica for replica in usable if replica not in late]
        avoided = sorted((replica for replica in replicas if end_times[replica] > now), key=end_times.__getitem__)
        offset = rotation % max(len(preferred), 1)
        preferred = preferred[offset:] + preferred[:offset] + [replica for replica in usable if replica in late]
        return sorted(preferred, key=lambda item: max(self._congestions.get((item, is_large), 0.0), now)) + avoided

    def choose_fastest_replica(self, rotation: int) -> int:
        """Return the entry replica for a small message. A hostile member can stay just below `hedge_delay_s`."""
        ranked = self.rank_replicas(rotation)
        excluded = self.list_avoided_replicas() | self.list_late_replicas() | self.list_congested_replicas()
        candidates = [replica for replica in ranked if replica not in excluded] or ranked[:1]
        return self.latencies.choose_replica(candidates[: self.group.get_newest_epoch().get_max_faulty() + 1])

    def list_usable_followers(self) -> list[int]:
        """Return the followers that are not avoided, in this client's random order."""
        avoided = self.list_avoided_replicas()
        return [follower for follower in self.follower_addresses if follower not in avoided]

    def list_late_replicas(self, *, is_large: bool = False) -> set[int]:
        return self.lateness.list_late_replicas(self.group.get_newest_epoch(), is_large=is_large)

    def list_congested_replicas(self, *, is_large: bool = False) -> set[int]:
        now, congestions = time.monotonic(), self._congestions.copy()
        return {key[0] for key, end_time in congestions.items() if key[1] == is_large and end_time > now}

    def list_avoided_replicas(self) -> set[int]:
        now = time.monotonic()
        return {replica for replica, (end_time, _) in self._avoidances.copy().items() if end_time > now}

    def avoid_replica(self, replica: int) -> None:
        """Rank the replica last, for twice the previous duration if that ended recently."""
        now = time.monotonic()
        end_time, duration_s = self._avoidances.get(replica, (0.0, 0.0))
        if now >= end_time:
            is_recent = now - end_time < MAX_AVOIDANCE_S
            duration_s = min(max(2 * duration_s * is_recent, MIN_AVOIDANCE_S), MAX_AVOIDANCE_S)
        self._avoidances[replica] = now + duration_s, duration_s

    def record_failure(self, replica: int, error: ReplicaError, *, is_large: bool = False) -> None:
        """`is_large` means that the failure concerns only large messages."""
        self.has_connected |= error.code not in (*CONNECTION_CODES, "timeout")
        if error.is_late:
            self.lateness.record_reply(replica, is_late=True)
        if error.code == "busy":
            end_time = time.monotonic() + CONGESTION_LIFETIME_S
            self._congestions |= {(replica, True): end_time, (replica, is_large): end_time}
        elif error.code not in ("expired", "invalid", "too_large", "not_found"):
            self.avoid_replica(replica)

    def includes_honest_member(self, replicas: set[int]) -> bool:
        epoch = self.group.get_newest_epoch()
        return sum(member.replica in replicas for member in epoch.members) > epoch.get_max_faulty()

    def is_misconfigured(self, failures: Failures) -> bool:
        """Return whether every member has failed to connect, and none has ever answered or f + 1 forbid the call."""
        is_forbidden = self.includes_honest_member(list_claimants(failures, "forbidden")) if failures else False
        return (is_forbidden or not self.has_connected) and all(
            member.replica in failures and failures[member.replica].code in CONNECTION_CODES
            for member in self.group.get_newest_epoch().members
        )

    def describe_misconfiguration(
        self, operation: str, failures: Failures, message: Message | None = None
    ) -> StockadeError:
        causes = describe_failures(failures)
        if self.includes_honest_member(list_claimants(failures, "forbidden")):
            return ForbiddenError(f"{operation}: the client certificate does not permit it: {causes}", message)
        if self.options.tls is None and any(text in causes for text in PLAINTEXT_FAILURE_TEXTS):
            causes = f"they close plaintext connections; if they use TLS, set ClientOptions.tls: {causes}"
        elif "WRONG_VERSION_NUMBER" in causes:
            causes = f"they do not use TLS, but ClientOptions.tls is set: {causes}"
        return UnavailableError(f"{operation}: no replica of the group is reachable: {causes}", message)

    def get_address(self, replica: int) -> str:
        if follower_address := self.follower_addresses.get(replica):
            return follower_address
        addresses = {member.replica: member.api_address for member in self.group.get_newest_epoch().members}
        if replica not in addresses:
            raise ReplicaError("unreachable", f"replica {replica} is not among the members {list(addresses)}")
        return self.options.api_addresses.get(replica, addresses[replica])

    def _start_call(self, replica: int) -> AbstractContextManager[Channel]:
        return self._channels.start_call(replica, self.get_address(replica))

    def _encode_request(self, request: ProtobufMessage) -> bytes:
        if self.options.allow_stale and "allow_stale" in request.DESCRIPTOR.fields_by_name:
            # Concatenated encodings decode as one message, and threads share `request`.
            option = ParseDict({"allow_stale": True}, type(request)())
            return request.SerializeToString() + option.SerializeToString()
        return request.SerializeToString()

    def _create_signature_request(self, replica: int, method: str) -> SignatureRequest | None:
        """Return None with TLS, and for a follower."""
        members = () if self.options.tls else self.group.get_newest_epoch().members
        public_key = next((member.public_key for member in members if member.replica == replica), None)
        return SignatureRequest(self.group.group_id, public_key, method) if public_key else None

    def call_method(
        self, replica: int, method: str, request: ProtobufMessage, response_type: type[Response], timeout_s: float
    ) -> Response:
        response, check_signature = self._call_for_claim(replica, method, request, response_type, timeout_s)
        if method != "GetBlockRange" and is_claim(response):
            check_signature()
        return response

    def _call_for_claim(
        self, replica: int, method: str, request: ProtobufMessage, response_type: type[Response], timeout_s: float
    ) -> tuple[Response, Callable[[], None]]:
        """Return the response, and a function that fails if it needs a signature and has none."""
        signer = self._create_signature_request(replica, method) if method in SIGNED_METHODS else None
        encoding, metadata = self._encode_request(request), (*self._metadata, *(signer.headers if signer else ()))
        with self._start_call(replica) as channel:
            stub: grpc.UnaryUnaryMultiCallable[bytes, bytes | None] = channel.grpc_channel.unary_unary(
                SERVICE_PATH + method
            )
        try:
            body, call = stub.with_call(encoding, timeout_s, metadata)
        except ValueError as error:
            raise ReplicaError("connection_lost", "the channel was closed") from error
        except grpc.RpcError as error:
            channel.record_error(error)
            if signer and (code := convert_error(error).code) in SIGNED_CODES:
                signer.check_answer(encoding, None, code, error.trailing_metadata() or ())
            raise
        channel.record_arrival()
        if body is None:
            raise ReplicaError("invalid_answer", f"{method} ended without a response")
        try:
            response = response_type.FromString(body)
        except DecodeError as error:
            raise ReplicaError("invalid_answer", f"the response of {method} is malformed") from error
        self.has_connected = True

        def check_signature() -> None:
            if signer:
                signer.check_answer(encoding, body, "", call.initial_metadata() or ())

        return response, check_signature

    def start_submission(self, replica: int, batches: list[bytes], timeout_s: float, events: Events) -> Stream:
        signer = self._create_signature_request(replica, "SubmitStream")
        with self._start_call(replica) as channel:
            stub: grpc.StreamStreamMultiCallable[bytes, pb.ResultBatch] = channel.grpc_channel.stream_stream(
                SERVICE_PATH + "SubmitStream", None, pb.ResultBatch.FromString
            )
            metadata = (*self._metadata, HEARTBEAT_HEADER, *(signer.headers if signer else ()))
            call = stub(iter(batches), timeout_s, metadata)
        return Stream(replica, channel, call, events, signer)

    def start_subscription(self, replica: int, request: pb.ReadRequest, events: Events) -> Stream:
        with self._start_call(replica) as channel:
            stub: grpc.UnaryStreamMultiCallable[bytes, pb.Page] = channel.grpc_channel.unary_stream(
                SERVICE_PATH + "Subscribe", None, pb.Page.FromString
            )
            call = stub(self._encode_request(request), None, self._metadata)
        return Stream(replica, channel, call, events)

    def fetch_epochs(self, replica: int, timeout_s: float, *, is_confirmation_required: bool = False) -> int:
        """Append the newer epochs that the replica proves within `timeout_s`, and return its `block_time_ms`."""
        deadline = time.monotonic() + timeout_s
        while True:
            known_number = self.group.get_newest_epoch().number
            request = pb.EpochsRequest(from_epoch=known_number + 1, is_confirmation_required=is_confirmation_required)
            response, check_signature = self._call_for_claim(
                replica, "GetEpochs", request, pb.EpochsResponse, deadline - time.monotonic()
            )
            try:
                for proof in response.proofs:
                    self.group.append_epoch(proof)
            except VerificationError:
                self._check_signing_id(response.signing_id)
                raise
            if not known_number < self.group.get_newest_epoch().number < response.newest_epoch:
                self._check_signing_id(response.signing_id)
                if is_confirmation_required:
                    check_signature()
                return response.block_time_ms

    def _check_signing_id(self, signing_id: bytes) -> None:
        if len(signing_id) == len(self.group.group_id) and not self.group.has_signing_id(signing_id):
            raise OtherHistoryError(signing_id)

    def adopt_recovered_chain(self, replica: int, signing_id: bytes, timeout_s: float) -> None:
        """Take the replica's epochs if they lead from the genesis to `signing_id`, which f + 1 members must state.

        Retired keys can certify a recovery of their own epoch, so a valid chain alone does not suffice.
        """
        recovered, deadline = self.group.copy_genesis(), time.monotonic() + timeout_s
        while recovered.get_signing_id() != signing_id:
            request = pb.EpochsRequest(from_epoch=recovered.get_newest_epoch().number + 1)
            response = self.call_method(replica, "GetEpochs", request, pb.EpochsResponse, deadline - time.monotonic())
            for proof in response.proofs:
                recovered.append_epoch(proof)
            if recovered.get_newest_epoch().number < request.from_epoch:
                return
        self.group.replace_epochs(recovered)

    def _is_of_unknown_recovery(self, certificate: Certificate) -> bool:
        """A recovery's certificate is of the epoch that it closes, and can prove blocks that replace verified ones."""
        return certificate.view >= RECOVERY_VIEW and self.group.last_recovery[1] <= certificate.epoch

    def verify_block_proof(self, replica: int, block_proof: bytes) -> tuple[list[Summary], bytes, int]:
        """Return the verified summaries, a valid proof of them and its epoch. Signatures are checked only once."""
        summaries, certificate = decode_block_proof(block_proof)
        certificate_offset = 4 + SUMMARY_BYTES * len(summaries)
        if certificate.epoch > self.group.get_newest_epoch().number or self._is_of_unknown_recovery(certificate):
            try:
                self.fetch_epochs(replica, self.options.stall_timeout_s)
            except REPLICA_ERRORS as error:
                # The error code of this call says nothing about the request that the proof answers.
                detail = f"the replica did not prove epoch {certificate.epoch}: {convert_error(error)}"
                raise ReplicaError("invalid_proof", detail) from error
            if self._is_of_unknown_recovery(certificate):
                raise VerificationError(f"the replica did not prove the recovery of epoch {certificate.epoch}")
        key, position = (certificate.epoch, certificate.summary), LogPosition(certificate.epoch, summaries[-1])
        with self._certificate_lock:
            if self._cached_recovery != self.group.last_recovery:
                self._certificates, self._newest_position, self._cached_recovery = {}, None, self.group.last_recovery
            # A key that a new epoch retires may have completed a certificate, which then needs a confirmation.
            if self._cached_epoch is not (epoch := self.group.get_newest_epoch()):
                self._certificates, self._cached_epoch = {}, epoch
        is_ambiguous = self.group.rests_on_retired_keys(certificate) or self.group.needs_retired_keys(certificate)
        if is_ambiguous and key not in self._certificates:
            self.group.verify_certificate(certificate)
            self._confirm_summary(replica, position)
        # Threads that receive one block together wait for the first one's check.
        with self._certificate_lock:
            if self.is_abandoned(position):
                raise ReplicaError("invalid_proof", f"a recovery has abandoned height {certificate.height}")
            if known_encoding := self._certificates.get(key):
                return summaries, block_proof[:certificate_offset] + known_encoding, certificate.epoch
            self.group.verify_certificate(certificate)
            self.has_connected = True
            self.lateness.record_view(certificate.epoch, certificate.view)
            self._certificates[key] = block_proof[certificate_offset:]
            if len(self._certificates) > MAX_CACHED_CERTIFICATES:
                del self._certificates[next(iter(self._certificates))]
            if (newest := self.newest_summary) is None or newest.height < certificate.height:
                self._newest_verified_at, self._newest_position = time.monotonic(), position
                if newest is not None:
                    block_interval_ms = self.group.get_newest_epoch().parameters["block_interval_ms"]
                    self.pace.record_blocks(newest, position.summary, block_interval_ms)
        return summaries, block_proof, certificate.epoch

    def _fetch_summaries(
        self, replica: int, height: int, last_height: int, deadline: float
    ) -> tuple[list[Summary], Certificate | None]:
        """Return linked summaries from `height` to at least `last_height`, and an unverified certificate if any."""
        request = pb.BlockRangeRequest(height=height, descendant_count=last_height - height, allow_uncertified=True)
        response = self.call_method(replica, "GetBlockRange", request, pb.BlockResponse, deadline - time.monotonic())
        proof = response.block_proof
        summaries, certificate = decode_block_proof(proof) if proof else (decode_summaries(response.summaries), None)
        if len(summaries) <= last_height - height or summaries[0].height != height:
            raise VerificationError(f"the summaries do not cover heights {height} to {last_height}")
        return summaries, certificate

    def _fetch_ancestor(self, sources: list[int], height: int, anchor: tuple[int, bytes], deadline: float) -> Summary:
        """Return the summary at `height` that leads to the height and digest of `anchor`.

        Ask `sources` in order, without waiting long for any, and move the one that has answered to the front.
        """

        def fetch_from_source(source: int) -> Summary:
            summaries, _ = self._fetch_summaries(source, height, anchor[0], deadline)
            if summaries[anchor[0] - height].digest != anchor[1]:
                raise VerificationError(f"the summary at height {anchor[0]} does not lead to the closing block")
            return summaries[0]

        calls, unasked = CallSet(fetch_from_source), sources[::-1]
        error = ReplicaError("timeout", f"no source has sent the summaries from height {height} in time")
        while (unasked or calls.open_count) and time.monotonic() < deadline:
            if unasked:
                calls.start_call(unasked.pop())
            if received := calls.receive_result(self.options.stall_timeout_s / SOURCES_PER_TIMEOUT):
                source, result = received
                if not isinstance(result, ReplicaError):
                    sources.sort(key=lambda other: other != source)
                    return result
                error = result
        raise error

    def check_descendants(
        self, sources: list[int], position: LogPosition, timeout_s: float, accepts_attested: bool
    ) -> bool:
        """Return whether the summaries of `sources` lead from `position` to the closing block of its epoch, or with
        `accepts_attested` those of the first to a distant descendant that a correct member has attested or pinned. A
        later call continues where this one has timed out.
        """
        summary, deadline = position.summary, time.monotonic() + timeout_s
        if (closing := self.group.find_closing_summary(position.epoch)) is None:
            return False
        with self._certificate_lock:
            ancestors = [(key[1], digest) for key, digest in self._closing_ancestors.items() if key[0] == closing[1]]
        proven_height, proven_digest = min((item for item in ancestors if item[0] >= summary.height), default=closing)
        if accepts_attested and (distant_height := summary.height + MAX_DESCENDANT_COUNT) < proven_height:
            with suppress(*REPLICA_ERRORS):
                summaries, certificate = self._fetch_summaries(sources[0], summary.height, distant_height, deadline)
                if certificate and summaries[0] == summary and not self.group.rests_on_retired_keys(certificate):
                    self.group.verify_certificate(certificate)
                    return True
        if accepts_attested and (pinned := self._fetch_pinned_digest(range(summary.height, proven_height))):
            # The members have the summaries of that window, and only the block's holder may have the earlier ones.
            height = max(summary.height, pinned[0] - PINNED_WINDOW_BLOCKS + 1)
            with suppress(*REPLICA_ERRORS):
                proven_height, proven_digest = height, self._fetch_ancestor(sources, height, pinned, deadline).digest
                self._insert_closing_ancestor(closing[1], *pinned)
                self._insert_closing_ancestor(closing[1], proven_height, proven_digest)
        max_round_s, prefetch_count = self.options.stall_timeout_s / SOURCES_PER_TIMEOUT, 0
        while proven_height > summary.height:
            round_end, height = (
                time.monotonic() + max_round_s,
                max(summary.height, proven_height - MAX_DESCENDANT_COUNT),
            )
            range_ends = range(height, summary.height, -MAX_DESCENDANT_COUNT)[:prefetch_count]
            prefetches = [self._prefetch_range(sources[0], summary.height, end, round_end) for end in range_ends]
            ancestor = self._fetch_ancestor(sources, height, (proven_height, proven_digest), deadline)
            is_round_timely = time.monotonic() < round_end
            proven = [ancestor]
            for prefetch in prefetches:
                received = prefetch.receive_result(round_end - time.monotonic())
                if not received or isinstance(bounds := received[1], ReplicaError) or bounds[1] != proven[-1]:
                    is_round_timely = False
                    break
                proven.append(bounds[0])
            for ancestor in proven:
                proven_height, proven_digest = ancestor.height, ancestor.digest
                if proven_height > summary.height:
                    self._insert_closing_ancestor(closing[1], proven_height, proven_digest)
            prefetch_count = (
                min(2 * prefetch_count + 1, MAX_PREFETCHED_RANGES) if is_round_timely else prefetch_count // 2
            )
        return proven_digest == summary.digest

    def _prefetch_range(
        self, source: int, min_height: int, last_height: int, deadline: float
    ) -> CallSet[tuple[Summary, Summary]]:
        """Start a call for the first and the last of the linked summaries up to `last_height`."""

        def fetch_bounds(source: int) -> tuple[Summary, Summary]:
            height = max(min_height, last_height - MAX_DESCENDANT_COUNT)
            summaries, _ = self._fetch_summaries(source, height, last_height, deadline)
            return summaries[0], summaries[last_height - height]

        calls = CallSet(fetch_bounds)
        calls.start_call(source)
        return calls

    def _insert_closing_ancestor(self, closing_digest: bytes, height: int, digest: bytes) -> None:
        with self._certificate_lock:
            self.new_range_count += not any(
                key[0] == closing_digest and key[1] <= height for key in self._closing_ancestors
            )
            if len(self._closing_ancestors) >= MAX_CACHED_ANCESTORS:
                self._closing_ancestors = dict(sorted(self._closing_ancestors.items())[::2])
            self._closing_ancestors[closing_digest, height] = digest

    def _fetch_pinned_digest(self, heights: range) -> tuple[int, bytes] | None:
        """Return the lowest of `heights` for which f + 1 members have pinned one summary digest, with that digest."""
        epoch, timeout_s = self.group.get_newest_epoch(), self.options.stall_timeout_s
        counts: Counter[tuple[int, bytes]] = Counter()

        def fetch_digests(replica: int) -> list[tuple[int, bytes]]:
            request = pb.BlockRequest(height=heights.start)
            response = self.call_method(replica, "GetPinnedDigests", request, pb.PinnedDigests, timeout_s)
            return [item for item in islice(response.summary_digests.items(), MAX_PINNED_DIGESTS) if item[0] in heights]

        def find_lowest(open_count: int) -> tuple[int, bytes] | None:
            candidates = (item for item, count in counts.items() if count + open_count > epoch.get_max_faulty())
            return min(candidates, default=None)

        calls, started_at = CallSet(fetch_digests), time.monotonic()
        for member in epoch.members if heights else ():
            calls.start_call(member.replica)
        while calls.open_count > epoch.get_max_faulty() or find_lowest(calls.open_count) != find_lowest(0):
            # The last f members may be silent.
            wait_s = timeout_s if calls.open_count > epoch.get_max_faulty() else timeout_s / SOURCES_PER_TIMEOUT
            if (received := calls.receive_result(started_at + wait_s - time.monotonic())) is None:
                break
            counts.update(() if isinstance(received[1], ReplicaError) else received[1])
        return find_lowest(0)

    def is_proof_advancing(self, failures: Failures, previous_range_count: int) -> bool:
        """Return whether `failures` include an unproven block, and a chain has grown since `previous_range_count`."""
        return self.new_range_count > previous_range_count and bool(list_claimants(failures, "unproven"))

    def _confirm_summary(self, sender: int, position: LogPosition) -> None:
        """Raise ReplicaError unless f + 1 members of the newest epoch return the summary of `position` for its height.

        If a quorum has either returned or pruned the block, its descendants can prove it instead.
        """
        epoch, timeout_s, summary = self.group.get_newest_epoch(), self.options.stall_timeout_s, position.summary

        def fetch_summary(replica: int) -> Summary:
            request = pb.BlockRequest(height=summary.height)
            response = self.call_method(replica, "GetBlock", request, pb.BlockResponse, timeout_s)
            return decode_block_proof(response.block_proof)[0][0]

        calls, deadline, confirmation_count, pruned_count = CallSet(fetch_summary), time.monotonic() + timeout_s, 0, 0
        for member in epoch.members:
            calls.start_call(member.replica)
        while calls.open_count and (received := calls.receive_result(deadline - time.monotonic())):
            confirmation_count += received[1] == summary
            pruned_count += isinstance(received[1], ReplicaError) and received[1].code == "pruned"
            if confirmation_count > epoch.get_max_faulty():
                return
            if confirmation_count + pruned_count >= epoch.get_quorum():
                others = [other for other in (*self.rank_replicas(), *self.follower_addresses) if other != sender]
                sources = [sender, *random.sample(others, len(others))]
                with suppress(*REPLICA_ERRORS):
                    if self.check_descendants(sources, position, timeout_s, accepts_attested=True):
                        return
                break
        raise ReplicaError(
            "unproven",
            f"the certificate of height {summary.height} rests on retired keys or on a smaller group, "
            f"and only {confirmation_count} members of epoch {epoch.number} confirm its block. Unless its descendants "
            "link it to the end of its epoch, only this replica's GET /v1/messages returns its messages, unverified",
        )

    def verify_receipt(self, replica: int, encoding: bytes, message: Message) -> Receipt:
        group_id = self.group.group_id
        return decode_receipt(group_id, encoding, message, lambda proof: self.verify_block_proof(replica, proof)[:2])
