from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ErrorCode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ERROR_CODE_UNSPECIFIED: _ClassVar[ErrorCode]
    ERROR_CODE_BUSY: _ClassVar[ErrorCode]
    ERROR_CODE_UNAVAILABLE: _ClassVar[ErrorCode]
    ERROR_CODE_INVALID: _ClassVar[ErrorCode]
    ERROR_CODE_TOO_LARGE: _ClassVar[ErrorCode]
    ERROR_CODE_EXPIRED: _ClassVar[ErrorCode]
    ERROR_CODE_PRUNED: _ClassVar[ErrorCode]
    ERROR_CODE_OUTCOME_UNKNOWN: _ClassVar[ErrorCode]
    ERROR_CODE_NOT_FOUND: _ClassVar[ErrorCode]
    ERROR_CODE_GROUP_MISMATCH: _ClassVar[ErrorCode]
    ERROR_CODE_FORBIDDEN: _ClassVar[ErrorCode]

class MessageState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    MESSAGE_STATE_UNSPECIFIED: _ClassVar[MessageState]
    MESSAGE_STATE_SAVED: _ClassVar[MessageState]
    MESSAGE_STATE_PENDING: _ClassVar[MessageState]
    MESSAGE_STATE_UNKNOWN: _ClassVar[MessageState]
    MESSAGE_STATE_EXPIRED: _ClassVar[MessageState]
ERROR_CODE_UNSPECIFIED: ErrorCode
ERROR_CODE_BUSY: ErrorCode
ERROR_CODE_UNAVAILABLE: ErrorCode
ERROR_CODE_INVALID: ErrorCode
ERROR_CODE_TOO_LARGE: ErrorCode
ERROR_CODE_EXPIRED: ErrorCode
ERROR_CODE_PRUNED: ErrorCode
ERROR_CODE_OUTCOME_UNKNOWN: ErrorCode
ERROR_CODE_NOT_FOUND: ErrorCode
ERROR_CODE_GROUP_MISMATCH: ErrorCode
ERROR_CODE_FORBIDDEN: ErrorCode
MESSAGE_STATE_UNSPECIFIED: MessageState
MESSAGE_STATE_SAVED: MessageState
MESSAGE_STATE_PENDING: MessageState
MESSAGE_STATE_UNKNOWN: MessageState
MESSAGE_STATE_EXPIRED: MessageState

class Submission(_message.Message):
    __slots__ = ("payload", "nonce", "expires_at_ms", "tag", "wait_for_result")
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    NONCE_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_MS_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    WAIT_FOR_RESULT_FIELD_NUMBER: _ClassVar[int]
    payload: bytes
    nonce: bytes
    expires_at_ms: int
    tag: int
    wait_for_result: bool
    def __init__(self, payload: _Optional[bytes] = ..., nonce: _Optional[bytes] = ..., expires_at_ms: _Optional[int] = ..., tag: _Optional[int] = ..., wait_for_result: _Optional[bool] = ...) -> None: ...

class SubmitResponse(_message.Message):
    __slots__ = ("message_id", "index", "height", "receipt", "nonce", "expires_at_ms", "is_late", "result", "result_proof", "result_error")
    MESSAGE_ID_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    NONCE_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_MS_FIELD_NUMBER: _ClassVar[int]
    IS_LATE_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    RESULT_PROOF_FIELD_NUMBER: _ClassVar[int]
    RESULT_ERROR_FIELD_NUMBER: _ClassVar[int]
    message_id: bytes
    index: int
    height: int
    receipt: bytes
    nonce: bytes
    expires_at_ms: int
    is_late: bool
    result: bytes
    result_proof: bytes
    result_error: Refusal
    def __init__(self, message_id: _Optional[bytes] = ..., index: _Optional[int] = ..., height: _Optional[int] = ..., receipt: _Optional[bytes] = ..., nonce: _Optional[bytes] = ..., expires_at_ms: _Optional[int] = ..., is_late: _Optional[bool] = ..., result: _Optional[bytes] = ..., result_proof: _Optional[bytes] = ..., result_error: _Optional[_Union[Refusal, _Mapping]] = ...) -> None: ...

class SubmissionBatch(_message.Message):
    __slots__ = ("submissions",)
    SUBMISSIONS_FIELD_NUMBER: _ClassVar[int]
    submissions: _containers.RepeatedCompositeFieldContainer[Submission]
    def __init__(self, submissions: _Optional[_Iterable[_Union[Submission, _Mapping]]] = ...) -> None: ...

class ResultBatch(_message.Message):
    __slots__ = ("saved", "refusals", "is_late", "partial_batch_bytes")
    SAVED_FIELD_NUMBER: _ClassVar[int]
    REFUSALS_FIELD_NUMBER: _ClassVar[int]
    IS_LATE_FIELD_NUMBER: _ClassVar[int]
    PARTIAL_BATCH_BYTES_FIELD_NUMBER: _ClassVar[int]
    saved: _containers.RepeatedCompositeFieldContainer[SavedGroup]
    refusals: _containers.RepeatedCompositeFieldContainer[Refusal]
    is_late: bool
    partial_batch_bytes: int
    def __init__(self, saved: _Optional[_Iterable[_Union[SavedGroup, _Mapping]]] = ..., refusals: _Optional[_Iterable[_Union[Refusal, _Mapping]]] = ..., is_late: _Optional[bool] = ..., partial_batch_bytes: _Optional[int] = ...) -> None: ...

class SavedGroup(_message.Message):
    __slots__ = ("height", "block_proof", "tags", "leaf_indexes", "siblings")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    BLOCK_PROOF_FIELD_NUMBER: _ClassVar[int]
    TAGS_FIELD_NUMBER: _ClassVar[int]
    LEAF_INDEXES_FIELD_NUMBER: _ClassVar[int]
    SIBLINGS_FIELD_NUMBER: _ClassVar[int]
    height: int
    block_proof: bytes
    tags: _containers.RepeatedScalarFieldContainer[int]
    leaf_indexes: _containers.RepeatedScalarFieldContainer[int]
    siblings: bytes
    def __init__(self, height: _Optional[int] = ..., block_proof: _Optional[bytes] = ..., tags: _Optional[_Iterable[int]] = ..., leaf_indexes: _Optional[_Iterable[int]] = ..., siblings: _Optional[bytes] = ...) -> None: ...

class Refusal(_message.Message):
    __slots__ = ("tags", "code", "message", "retry_after_ms", "cause", "signature")
    TAGS_FIELD_NUMBER: _ClassVar[int]
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    SIGNATURE_FIELD_NUMBER: _ClassVar[int]
    tags: _containers.RepeatedScalarFieldContainer[int]
    code: ErrorCode
    message: str
    retry_after_ms: int
    cause: str
    signature: bytes
    def __init__(self, tags: _Optional[_Iterable[int]] = ..., code: _Optional[_Union[ErrorCode, str]] = ..., message: _Optional[str] = ..., retry_after_ms: _Optional[int] = ..., cause: _Optional[str] = ..., signature: _Optional[bytes] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("from_index", "limit", "allow_stale", "results", "proofs")
    FROM_INDEX_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    PROOFS_FIELD_NUMBER: _ClassVar[int]
    from_index: int
    limit: int
    allow_stale: bool
    results: bool
    proofs: bool
    def __init__(self, from_index: _Optional[int] = ..., limit: _Optional[int] = ..., allow_stale: _Optional[bool] = ..., results: _Optional[bool] = ..., proofs: _Optional[bool] = ...) -> None: ...

class StoredMessage(_message.Message):
    __slots__ = ("payload", "nonce", "expires_at_ms")
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    NONCE_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_MS_FIELD_NUMBER: _ClassVar[int]
    payload: bytes
    nonce: bytes
    expires_at_ms: int
    def __init__(self, payload: _Optional[bytes] = ..., nonce: _Optional[bytes] = ..., expires_at_ms: _Optional[int] = ...) -> None: ...

class PageSection(_message.Message):
    __slots__ = ("height", "messages", "siblings", "results")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    SIBLINGS_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    height: int
    messages: _containers.RepeatedCompositeFieldContainer[StoredMessage]
    siblings: bytes
    results: BlockResults
    def __init__(self, height: _Optional[int] = ..., messages: _Optional[_Iterable[_Union[StoredMessage, _Mapping]]] = ..., siblings: _Optional[bytes] = ..., results: _Optional[_Union[BlockResults, _Mapping]] = ...) -> None: ...

class BlockResults(_message.Message):
    __slots__ = ("results", "block_result_proof", "siblings", "leaf_indexes", "message_ids")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    BLOCK_RESULT_PROOF_FIELD_NUMBER: _ClassVar[int]
    SIBLINGS_FIELD_NUMBER: _ClassVar[int]
    LEAF_INDEXES_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_IDS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedScalarFieldContainer[bytes]
    block_result_proof: bytes
    siblings: bytes
    leaf_indexes: _containers.RepeatedScalarFieldContainer[int]
    message_ids: bytes
    def __init__(self, results: _Optional[_Iterable[bytes]] = ..., block_result_proof: _Optional[bytes] = ..., siblings: _Optional[bytes] = ..., leaf_indexes: _Optional[_Iterable[int]] = ..., message_ids: _Optional[bytes] = ...) -> None: ...

class Page(_message.Message):
    __slots__ = ("first_index", "sections", "block_proof")
    FIRST_INDEX_FIELD_NUMBER: _ClassVar[int]
    SECTIONS_FIELD_NUMBER: _ClassVar[int]
    BLOCK_PROOF_FIELD_NUMBER: _ClassVar[int]
    first_index: int
    sections: _containers.RepeatedCompositeFieldContainer[PageSection]
    block_proof: bytes
    def __init__(self, first_index: _Optional[int] = ..., sections: _Optional[_Iterable[_Union[PageSection, _Mapping]]] = ..., block_proof: _Optional[bytes] = ...) -> None: ...

class IdPage(_message.Message):
    __slots__ = ("message_ids",)
    MESSAGE_IDS_FIELD_NUMBER: _ClassVar[int]
    message_ids: bytes
    def __init__(self, message_ids: _Optional[bytes] = ...) -> None: ...

class LookupRequest(_message.Message):
    __slots__ = ("message_id", "expires_at_ms", "allow_stale")
    MESSAGE_ID_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_MS_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_FIELD_NUMBER: _ClassVar[int]
    message_id: bytes
    expires_at_ms: int
    allow_stale: bool
    def __init__(self, message_id: _Optional[bytes] = ..., expires_at_ms: _Optional[int] = ..., allow_stale: _Optional[bool] = ...) -> None: ...

class LookupResponse(_message.Message):
    __slots__ = ("state", "index", "height", "receipt")
    STATE_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    state: MessageState
    index: int
    height: int
    receipt: bytes
    def __init__(self, state: _Optional[_Union[MessageState, str]] = ..., index: _Optional[int] = ..., height: _Optional[int] = ..., receipt: _Optional[bytes] = ...) -> None: ...

class StatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class StatusResponse(_message.Message):
    __slots__ = ("replica", "group_id", "epoch", "view", "leader", "height", "message_count", "is_ready", "json", "held_ranges", "damaged_ranges")
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    VIEW_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_COUNT_FIELD_NUMBER: _ClassVar[int]
    IS_READY_FIELD_NUMBER: _ClassVar[int]
    JSON_FIELD_NUMBER: _ClassVar[int]
    HELD_RANGES_FIELD_NUMBER: _ClassVar[int]
    DAMAGED_RANGES_FIELD_NUMBER: _ClassVar[int]
    replica: int
    group_id: bytes
    epoch: int
    view: int
    leader: int
    height: int
    message_count: int
    is_ready: bool
    json: str
    held_ranges: _containers.RepeatedCompositeFieldContainer[HeightRange]
    damaged_ranges: _containers.RepeatedCompositeFieldContainer[HeightRange]
    def __init__(self, replica: _Optional[int] = ..., group_id: _Optional[bytes] = ..., epoch: _Optional[int] = ..., view: _Optional[int] = ..., leader: _Optional[int] = ..., height: _Optional[int] = ..., message_count: _Optional[int] = ..., is_ready: _Optional[bool] = ..., json: _Optional[str] = ..., held_ranges: _Optional[_Iterable[_Union[HeightRange, _Mapping]]] = ..., damaged_ranges: _Optional[_Iterable[_Union[HeightRange, _Mapping]]] = ...) -> None: ...

class HeightRange(_message.Message):
    __slots__ = ("first", "last")
    FIRST_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    first: int
    last: int
    def __init__(self, first: _Optional[int] = ..., last: _Optional[int] = ...) -> None: ...

class BlockRequest(_message.Message):
    __slots__ = ("height", "allow_stale")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_FIELD_NUMBER: _ClassVar[int]
    height: int
    allow_stale: bool
    def __init__(self, height: _Optional[int] = ..., allow_stale: _Optional[bool] = ...) -> None: ...

class PinnedDigests(_message.Message):
    __slots__ = ("summary_digests",)
    class SummaryDigestsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: bytes
        def __init__(self, key: _Optional[int] = ..., value: _Optional[bytes] = ...) -> None: ...
    SUMMARY_DIGESTS_FIELD_NUMBER: _ClassVar[int]
    summary_digests: _containers.ScalarMap[int, bytes]
    def __init__(self, summary_digests: _Optional[_Mapping[int, bytes]] = ...) -> None: ...

class BlockRangeRequest(_message.Message):
    __slots__ = ("height", "descendant_count", "allow_stale", "allow_uncertified")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    DESCENDANT_COUNT_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_FIELD_NUMBER: _ClassVar[int]
    ALLOW_UNCERTIFIED_FIELD_NUMBER: _ClassVar[int]
    height: int
    descendant_count: int
    allow_stale: bool
    allow_uncertified: bool
    def __init__(self, height: _Optional[int] = ..., descendant_count: _Optional[int] = ..., allow_stale: _Optional[bool] = ..., allow_uncertified: _Optional[bool] = ...) -> None: ...

class BlockResponse(_message.Message):
    __slots__ = ("header", "block_proof", "summaries")
    HEADER_FIELD_NUMBER: _ClassVar[int]
    BLOCK_PROOF_FIELD_NUMBER: _ClassVar[int]
    SUMMARIES_FIELD_NUMBER: _ClassVar[int]
    header: bytes
    block_proof: bytes
    summaries: bytes
    def __init__(self, header: _Optional[bytes] = ..., block_proof: _Optional[bytes] = ..., summaries: _Optional[bytes] = ...) -> None: ...

class EpochsRequest(_message.Message):
    __slots__ = ("from_epoch", "is_confirmation_required")
    FROM_EPOCH_FIELD_NUMBER: _ClassVar[int]
    IS_CONFIRMATION_REQUIRED_FIELD_NUMBER: _ClassVar[int]
    from_epoch: int
    is_confirmation_required: bool
    def __init__(self, from_epoch: _Optional[int] = ..., is_confirmation_required: _Optional[bool] = ...) -> None: ...

class EpochsResponse(_message.Message):
    __slots__ = ("genesis", "proofs", "newest_epoch", "signing_id", "block_time_ms")
    GENESIS_FIELD_NUMBER: _ClassVar[int]
    PROOFS_FIELD_NUMBER: _ClassVar[int]
    NEWEST_EPOCH_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    BLOCK_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    genesis: bytes
    proofs: _containers.RepeatedScalarFieldContainer[bytes]
    newest_epoch: int
    signing_id: bytes
    block_time_ms: int
    def __init__(self, genesis: _Optional[bytes] = ..., proofs: _Optional[_Iterable[bytes]] = ..., newest_epoch: _Optional[int] = ..., signing_id: _Optional[bytes] = ..., block_time_ms: _Optional[int] = ...) -> None: ...

class EvidenceRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class EvidenceResponse(_message.Message):
    __slots__ = ("json",)
    JSON_FIELD_NUMBER: _ClassVar[int]
    json: str
    def __init__(self, json: _Optional[str] = ...) -> None: ...

class ProposalsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ProposalsResponse(_message.Message):
    __slots__ = ("json",)
    JSON_FIELD_NUMBER: _ClassVar[int]
    json: str
    def __init__(self, json: _Optional[str] = ...) -> None: ...

class RecordRequest(_message.Message):
    __slots__ = ("record",)
    RECORD_FIELD_NUMBER: _ClassVar[int]
    record: bytes
    def __init__(self, record: _Optional[bytes] = ...) -> None: ...

class RecordResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ResultRequest(_message.Message):
    __slots__ = ("index", "allow_stale")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_FIELD_NUMBER: _ClassVar[int]
    index: int
    allow_stale: bool
    def __init__(self, index: _Optional[int] = ..., allow_stale: _Optional[bool] = ...) -> None: ...

class ResultResponse(_message.Message):
    __slots__ = ("height", "result", "newest_epoch", "signing_id", "result_proof")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    NEWEST_EPOCH_FIELD_NUMBER: _ClassVar[int]
    SIGNING_ID_FIELD_NUMBER: _ClassVar[int]
    RESULT_PROOF_FIELD_NUMBER: _ClassVar[int]
    height: int
    result: bytes
    newest_epoch: int
    signing_id: bytes
    result_proof: bytes
    def __init__(self, height: _Optional[int] = ..., result: _Optional[bytes] = ..., newest_epoch: _Optional[int] = ..., signing_id: _Optional[bytes] = ..., result_proof: _Optional[bytes] = ...) -> None: ...

class ResultsRequest(_message.Message):
    __slots__ = ("indexes", "allow_stale", "allow_unverified_signatures")
    INDEXES_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_FIELD_NUMBER: _ClassVar[int]
    ALLOW_UNVERIFIED_SIGNATURES_FIELD_NUMBER: _ClassVar[int]
    indexes: _containers.RepeatedScalarFieldContainer[int]
    allow_stale: bool
    allow_unverified_signatures: bool
    def __init__(self, indexes: _Optional[_Iterable[int]] = ..., allow_stale: _Optional[bool] = ..., allow_unverified_signatures: _Optional[bool] = ...) -> None: ...

class ResultsResponse(_message.Message):
    __slots__ = ("blocks",)
    BLOCKS_FIELD_NUMBER: _ClassVar[int]
    blocks: _containers.RepeatedCompositeFieldContainer[BlockResults]
    def __init__(self, blocks: _Optional[_Iterable[_Union[BlockResults, _Mapping]]] = ...) -> None: ...

class QueryRequest(_message.Message):
    __slots__ = ("query", "min_height", "allow_stale")
    QUERY_FIELD_NUMBER: _ClassVar[int]
    MIN_HEIGHT_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_FIELD_NUMBER: _ClassVar[int]
    query: bytes
    min_height: int
    allow_stale: bool
    def __init__(self, query: _Optional[bytes] = ..., min_height: _Optional[int] = ..., allow_stale: _Optional[bool] = ...) -> None: ...

class QueryResponse(_message.Message):
    __slots__ = ("height", "result")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    height: int
    result: bytes
    def __init__(self, height: _Optional[int] = ..., result: _Optional[bytes] = ...) -> None: ...
