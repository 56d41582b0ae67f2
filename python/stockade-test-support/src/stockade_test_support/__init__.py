"""Support code for tests. It depends on no other Stockade package."""

from .ports import RESERVED_PORT_COUNT, reserve_base_port
from .wait import TIMEOUT_S, wait_until

__all__ = ["RESERVED_PORT_COUNT", "TIMEOUT_S", "reserve_base_port", "wait_until"]
