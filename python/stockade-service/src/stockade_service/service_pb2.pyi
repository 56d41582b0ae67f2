from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AppliedHeightRequest(_message.Message):
    __slots__ = ("group_id", "replica")
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    group_id: bytes
    replica: int
    def __init__(self, group_id: _Optional[bytes] = ..., replica: _Optional[int] = ...) -> None: ...

class AppliedHeightResponse(_message.Message):
    __slots__ = ("height", "group_id", "repeatable_block_count", "runtime_version", "supported_versions")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    REPEATABLE_BLOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    RUNTIME_VERSION_FIELD_NUMBER: _ClassVar[int]
    SUPPORTED_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    height: int
    group_id: bytes
    repeatable_block_count: int
    runtime_version: str
    supported_versions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, height: _Optional[int] = ..., group_id: _Optional[bytes] = ..., repeatable_block_count: _Optional[int] = ..., runtime_version: _Optional[str] = ..., supported_versions: _Optional[_Iterable[int]] = ...) -> None: ...

class ServiceMessage(_message.Message):
    __slots__ = ("message_id", "payload", "nonce", "expires_at_ms", "entry_replica")
    MESSAGE_ID_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    NONCE_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_AT_MS_FIELD_NUMBER: _ClassVar[int]
    ENTRY_REPLICA_FIELD_NUMBER: _ClassVar[int]
    message_id: bytes
    payload: bytes
    nonce: bytes
    expires_at_ms: int
    entry_replica: int
    def __init__(self, message_id: _Optional[bytes] = ..., payload: _Optional[bytes] = ..., nonce: _Optional[bytes] = ..., expires_at_ms: _Optional[int] = ..., entry_replica: _Optional[int] = ...) -> None: ...

class ServiceBlock(_message.Message):
    __slots__ = ("height", "timestamp_ms", "first_index", "messages", "service_version", "epoch", "members")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_MS_FIELD_NUMBER: _ClassVar[int]
    FIRST_INDEX_FIELD_NUMBER: _ClassVar[int]
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    SERVICE_VERSION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    height: int
    timestamp_ms: int
    first_index: int
    messages: _containers.RepeatedCompositeFieldContainer[ServiceMessage]
    service_version: int
    epoch: int
    members: _containers.RepeatedCompositeFieldContainer[ServiceMember]
    def __init__(self, height: _Optional[int] = ..., timestamp_ms: _Optional[int] = ..., first_index: _Optional[int] = ..., messages: _Optional[_Iterable[_Union[ServiceMessage, _Mapping]]] = ..., service_version: _Optional[int] = ..., epoch: _Optional[int] = ..., members: _Optional[_Iterable[_Union[ServiceMember, _Mapping]]] = ...) -> None: ...

class ServiceMember(_message.Message):
    __slots__ = ("replica", "public_key")
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    PUBLIC_KEY_FIELD_NUMBER: _ClassVar[int]
    replica: int
    public_key: bytes
    def __init__(self, replica: _Optional[int] = ..., public_key: _Optional[bytes] = ...) -> None: ...

class ApplyBlockResponse(_message.Message):
    __slots__ = ("results", "state_digest", "reported_replicas")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    STATE_DIGEST_FIELD_NUMBER: _ClassVar[int]
    REPORTED_REPLICAS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedScalarFieldContainer[bytes]
    state_digest: bytes
    reported_replicas: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, results: _Optional[_Iterable[bytes]] = ..., state_digest: _Optional[bytes] = ..., reported_replicas: _Optional[_Iterable[int]] = ...) -> None: ...

class QueryStateRequest(_message.Message):
    __slots__ = ("query", "first_header_version", "service_version")
    QUERY_FIELD_NUMBER: _ClassVar[int]
    FIRST_HEADER_VERSION_FIELD_NUMBER: _ClassVar[int]
    SERVICE_VERSION_FIELD_NUMBER: _ClassVar[int]
    query: bytes
    first_header_version: int
    service_version: int
    def __init__(self, query: _Optional[bytes] = ..., first_header_version: _Optional[int] = ..., service_version: _Optional[int] = ...) -> None: ...

class QueryStateResponse(_message.Message):
    __slots__ = ("result", "rejection")
    RESULT_FIELD_NUMBER: _ClassVar[int]
    REJECTION_FIELD_NUMBER: _ClassVar[int]
    result: bytes
    rejection: str
    def __init__(self, result: _Optional[bytes] = ..., rejection: _Optional[str] = ...) -> None: ...

class CreateSnapshotRequest(_message.Message):
    __slots__ = ("height",)
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    height: int
    def __init__(self, height: _Optional[int] = ...) -> None: ...

class SnapshotChunk(_message.Message):
    __slots__ = ("data",)
    DATA_FIELD_NUMBER: _ClassVar[int]
    data: bytes
    def __init__(self, data: _Optional[bytes] = ...) -> None: ...

class RestoreSnapshotRequest(_message.Message):
    __slots__ = ("height", "size_bytes", "data")
    HEIGHT_FIELD_NUMBER: _ClassVar[int]
    SIZE_BYTES_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    height: int
    size_bytes: int
    data: bytes
    def __init__(self, height: _Optional[int] = ..., size_bytes: _Optional[int] = ..., data: _Optional[bytes] = ...) -> None: ...

class RestoreSnapshotResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class AdmitMessagesRequest(_message.Message):
    __slots__ = ("messages", "first_header_version", "service_version")
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    FIRST_HEADER_VERSION_FIELD_NUMBER: _ClassVar[int]
    SERVICE_VERSION_FIELD_NUMBER: _ClassVar[int]
    messages: _containers.RepeatedCompositeFieldContainer[ServiceMessage]
    first_header_version: int
    service_version: int
    def __init__(self, messages: _Optional[_Iterable[_Union[ServiceMessage, _Mapping]]] = ..., first_header_version: _Optional[int] = ..., service_version: _Optional[int] = ...) -> None: ...

class AdmitMessagesResponse(_message.Message):
    __slots__ = ("rejections",)
    class RejectionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: str
        def __init__(self, key: _Optional[int] = ..., value: _Optional[str] = ...) -> None: ...
    REJECTIONS_FIELD_NUMBER: _ClassVar[int]
    rejections: _containers.ScalarMap[int, str]
    def __init__(self, rejections: _Optional[_Mapping[int, str]] = ...) -> None: ...

class Artifact(_message.Message):
    __slots__ = ("kind", "origin", "slot", "body", "padding")
    KIND_FIELD_NUMBER: _ClassVar[int]
    ORIGIN_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    BODY_FIELD_NUMBER: _ClassVar[int]
    PADDING_FIELD_NUMBER: _ClassVar[int]
    kind: int
    origin: int
    slot: int
    body: bytes
    padding: bytes
    def __init__(self, kind: _Optional[int] = ..., origin: _Optional[int] = ..., slot: _Optional[int] = ..., body: _Optional[bytes] = ..., padding: _Optional[bytes] = ...) -> None: ...

class ValidateArtifactResponse(_message.Message):
    __slots__ = ("verdict",)
    class Verdict(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        VERDICT_REJECT: _ClassVar[ValidateArtifactResponse.Verdict]
        VERDICT_ACCEPT: _ClassVar[ValidateArtifactResponse.Verdict]
        VERDICT_DEFER: _ClassVar[ValidateArtifactResponse.Verdict]
    VERDICT_REJECT: ValidateArtifactResponse.Verdict
    VERDICT_ACCEPT: ValidateArtifactResponse.Verdict
    VERDICT_DEFER: ValidateArtifactResponse.Verdict
    VERDICT_FIELD_NUMBER: _ClassVar[int]
    verdict: ValidateArtifactResponse.Verdict
    def __init__(self, verdict: _Optional[_Union[ValidateArtifactResponse.Verdict, str]] = ...) -> None: ...

class ArtifactKind(_message.Message):
    __slots__ = ("id", "max_bytes", "slot_count", "is_high_priority", "bytes_per_s")
    ID_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    SLOT_COUNT_FIELD_NUMBER: _ClassVar[int]
    IS_HIGH_PRIORITY_FIELD_NUMBER: _ClassVar[int]
    BYTES_PER_S_FIELD_NUMBER: _ClassVar[int]
    id: int
    max_bytes: int
    slot_count: int
    is_high_priority: bool
    bytes_per_s: int
    def __init__(self, id: _Optional[int] = ..., max_bytes: _Optional[int] = ..., slot_count: _Optional[int] = ..., is_high_priority: _Optional[bool] = ..., bytes_per_s: _Optional[int] = ...) -> None: ...

class RegisterKindsRequest(_message.Message):
    __slots__ = ("kinds",)
    KINDS_FIELD_NUMBER: _ClassVar[int]
    kinds: _containers.RepeatedCompositeFieldContainer[ArtifactKind]
    def __init__(self, kinds: _Optional[_Iterable[_Union[ArtifactKind, _Mapping]]] = ...) -> None: ...

class PublishRequest(_message.Message):
    __slots__ = ("kind", "slot", "body")
    KIND_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    BODY_FIELD_NUMBER: _ClassVar[int]
    kind: int
    slot: int
    body: bytes
    def __init__(self, kind: _Optional[int] = ..., slot: _Optional[int] = ..., body: _Optional[bytes] = ...) -> None: ...

class RetractRequest(_message.Message):
    __slots__ = ("kind", "slot")
    KIND_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    kind: int
    slot: int
    def __init__(self, kind: _Optional[int] = ..., slot: _Optional[int] = ...) -> None: ...

class SubscribeArtifactsRequest(_message.Message):
    __slots__ = ("kind",)
    KIND_FIELD_NUMBER: _ClassVar[int]
    kind: int
    def __init__(self, kind: _Optional[int] = ...) -> None: ...

class ArtifactsResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...
