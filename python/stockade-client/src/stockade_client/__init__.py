"""A client of a Stockade replica group that verifies every answer and fails over between replicas."""

from .client import Client
from .errors import (
    BatchError,
    BusyError,
    ClosedError,
    ConfigurationError,
    ExpiredError,
    ForbiddenError,
    HistoryReplacedError,
    HistoryUnverifiableError,
    InvalidMessageError,
    InvalidQueryError,
    NotFoundError,
    OutcomeUnknownError,
    PrunedError,
    StockadeError,
    UnavailableError,
    UnknownEpochError,
    VerificationError,
)
from .group import Group
from .messages import LogMessage, Message
from .options import ClientOptions, TlsOptions
from .profile import Profile
from .receipts import Receipt, verify_receipt
from .result_proofs import ProvenResult, verify_result
from .services import QueryResult
from .subscription import Subscription

__all__ = [
    "BatchError",
    "BusyError",
    "Client",
    "ClientOptions",
    "ClosedError",
    "ConfigurationError",
    "ExpiredError",
    "ForbiddenError",
    "Group",
    "HistoryReplacedError",
    "HistoryUnverifiableError",
    "InvalidMessageError",
    "InvalidQueryError",
    "LogMessage",
    "Message",
    "NotFoundError",
    "OutcomeUnknownError",
    "Profile",
    "ProvenResult",
    "PrunedError",
    "QueryResult",
    "Receipt",
    "StockadeError",
    "Subscription",
    "TlsOptions",
    "UnavailableError",
    "UnknownEpochError",
    "VerificationError",
    "verify_receipt",
    "verify_result",
]
