"""Write a replicated service for a Stockade group, with its state in SQLite."""

from .database_format import SchemaMismatchError
from .server import run_service
from .service import REJECTION_PREFIX, InadmissibleError, Message, RejectionError, Service

__all__ = [
    "REJECTION_PREFIX",
    "InadmissibleError",
    "Message",
    "RejectionError",
    "SchemaMismatchError",
    "Service",
    "run_service",
]
