"""The exceptions of this package. All derive from `StockadeError`."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .messages import Message
    from .receipts import Receipt


class StockadeError(Exception):
    """`message` is set if a submission failed. Submitting that same object again cannot create a duplicate."""

    def __init__(self, description: str, message: Message | None = None) -> None:
        super().__init__(description)
        self.message = message


class ConfigurationError(StockadeError, ValueError):
    """The group file, a TLS file, an option or an argument is invalid."""


class VerificationError(StockadeError, ValueError):
    """A receipt, page or epoch proof is malformed or does not prove its claim."""


class UnknownEpochError(VerificationError):
    """A certificate belongs to an epoch that is newer than the group's newest known epoch."""


class InvalidMessageError(StockadeError, ValueError):
    """The message exceeds a limit, or f + 1 members refused it as invalid."""


class ExpiredError(StockadeError):
    """f + 1 members state that the message is not saved and never will be."""


class BusyError(StockadeError):
    """No member has capacity for the message, and no correct one has admitted it during this call."""


class OutcomeUnknownError(StockadeError):
    """No receipt arrived within `timeout_s`. The message may be saved."""


class UnavailableError(StockadeError):
    """Too few replicas gave a usable answer. The description has each replica's last failure."""


class PrunedError(StockadeError):
    """Every member and configured follower lacks the requested part of the log, or the service's result."""


class HistoryReplacedError(StockadeError):
    """A recovery has abandoned a block of a receipt or a subscription. Its indexes may hold other messages."""


class HistoryUnverifiableError(StockadeError):
    """Every member has pruned the block of a receipt or a subscription, so none can show that a recovery kept it."""


class NotFoundError(StockadeError):
    """The group has no service, or its service offers no results or queries."""


class InvalidQueryError(StockadeError, ValueError):
    """The query exceeds a limit, or the service refused it."""


class ForbiddenError(StockadeError):
    """The role of the client's certificate does not permit the call."""


class ClosedError(StockadeError):
    """The client or subscription is closed."""


class BatchError(StockadeError):
    """A message has no receipt, or the input raised. `results` has one element per consumed input, in input order."""

    def __init__(self, results: list[Receipt | StockadeError], input_error: Exception | None = None) -> None:
        errors = [result for result in results if isinstance(result, StockadeError)]
        causes = [f"the first error is: {error}" for error in errors[:1]]
        if input_error is not None:
            causes.append(f"the input raised {input_error!r}")
        super().__init__("; ".join([f"{len(errors)} of {len(results)} messages have no receipt", *causes]))
        self.results = results
