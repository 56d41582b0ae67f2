"""Reads the record files of crates/stockade-testbed/README.md.

Line files are streamed, so payloads are never held together.
"""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

T = TypeVar("T")
Unsigned = Annotated[int, Meta(ge=0)]


class RecordError(Exception):
    """A record file is missing or malformed, so no verdict is possible."""


class Fault(Struct):
    kind: str
    start_s: float
    end_s: float | None


class Window(Struct):
    name: str
    start_s: float
    end_s: float


class Limits(Struct):
    max_p99_ratio: float
    min_throughput_ratio: float
    max_rss_bytes: int
    max_peer_bytes_per_s: int
    check_performance: bool
    max_busy_p99_ms: float = math.inf
    max_overload_p99_ms: float = math.inf
    recovery_s: float = 30


class Overload(Struct):
    start_s: float
    end_s: float


class Retention(Struct):
    # The least age of a pruned block by the testbed's clock.
    min_age_ms: int
    archives: set[int]


class LogStart(Struct):
    first_index: Unsigned
    unix_ms: int


class Run(Struct):
    format_version: Literal[1]
    run: Literal["baseline", "attack", "control"]
    group: int
    start_unix_ms: int
    duration_s: float
    hostile: set[int]
    audited: set[int]
    removed_by_operators: set[int]
    faults: list[Fault]
    windows: list[Window]
    limits: Limits
    # Also in the baseline run, whose `hostile` is empty.
    scenario_hostile: set[int] = msgspec.field(default_factory=set)
    # The first leader, if another member led later.
    replaced_leader: int | None = None
    overloads: list[Overload] = msgspec.field(default_factory=list)
    # None if no replica prunes.
    retention: Retention | None = None


class Reply(Struct, gc=False):
    replica: int
    code: str


class Inclusion(Struct, gc=False):
    index: Unsigned
    path: list[str]
    proof: int


class Submission(Struct, gc=False):
    message_id: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    nonce: bytes
    expires_at_ms: Unsigned
    payload: bytes
    entry: int
    scheduled_s: float
    completed_s: float | None
    outcome: str
    replies: list[Reply]
    receipt: Inclusion | None = None
    failover_delay_s: Annotated[float, Meta(ge=0)] = 0

    def get_duration_ms(self) -> float:
        """Return the time until the outcome, with the round trip of a failover."""
        if self.completed_s is None:
            return math.inf
        return 1000 * (self.completed_s - self.scheduled_s + self.failover_delay_s)


class EncodedProof(Struct):
    proof: int
    encoding: bytes = msgspec.field(name="bytes")


class MemberState(Struct):
    replica: int
    state: Literal["active", "demoted", "disconnected", "removed"]


class Sample(Struct):
    time_s: float
    replica: int
    rss_bytes: int
    peer_bytes_per_s: int | None
    sanctioned: list[MemberState] | None
    log_start: LogStart | None = None


class Status(Struct):
    members: list[MemberState]


class Epochs(Struct):
    group_id: str
    proofs: list[dict[str, Any]]


class EvidenceEntry(Struct):
    replica: int | None = None
    state: str | None = None
    document: dict[str, Any] | None = None


class Evidence(Struct):
    proofs: list[EvidenceEntry]
    sanctions: list[EvidenceEntry]
    ended_demotions: list[EvidenceEntry]


class ReportedWindow(Struct):
    name: str
    start_s: float
    end_s: float
    message_count: int
    unsaved_count: int
    p99_ms: float | None


class ReportedGroup(Struct):
    group: int
    windows: list[ReportedWindow]


class ReportedRun(Struct):
    invalid_causes: list[str]
    groups: list[ReportedGroup]


class Report(Struct):
    runs: dict[str, ReportedRun]


def read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise RecordError(f"{path}: {error.strerror}") from error


def read_json(path: Path, record_type: type[T]) -> T:
    try:
        return msgspec.json.decode(read_file(path), type=record_type)
    except msgspec.DecodeError as error:
        raise RecordError(f"{path}: {error}") from error


def read_json_lines(path: Path, record_type: type[T]) -> Iterator[T]:
    decoder = msgspec.json.Decoder(record_type)
    try:
        with path.open("rb") as file:
            for line_number, line in enumerate(file, 1):
                try:
                    yield decoder.decode(line)
                except msgspec.DecodeError as error:
                    raise RecordError(f"{path}:{line_number}: {error}") from error
    except OSError as error:
        raise RecordError(f"{path}: {error.strerror}") from error


def find_honest_replicas(directory: Path, run: Run) -> dict[int, Path]:
    """Return the directory of each honest replica that has one."""
    names = (path.name.removeprefix("replica-") for path in directory.glob("replica-*"))
    replicas = {int(name) for name in names if name.isdecimal()} - run.hostile
    return {replica: directory / f"replica-{replica}" for replica in sorted(replicas)}
