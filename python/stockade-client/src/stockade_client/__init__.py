"""A client of a Stockade replica group that verifies every answer and fails over between replicas."""

from .client import Client
from .errors import (
    BatchError,
    BusyError,
    ClosedError,
    ConfigurationError,
    ExpiredError,
    InvalidMessageError,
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
from .receipts import Receipt, verify_receipt
from .subscription import Subscription

__all__ = [
    "BatchError",
    "BusyError",
    "Client",
    "ClientOptions",
    "ClosedError",
    "ConfigurationError",
    "ExpiredError",
    "Group",
    "InvalidMessageError",
    "LogMessage",
    "Message",
    "OutcomeUnknownError",
    "PrunedError",
    "Receipt",
    "StockadeError",
    "Subscription",
    "TlsOptions",
    "UnavailableError",
    "UnknownEpochError",
    "VerificationError",
    "verify_receipt",
]
