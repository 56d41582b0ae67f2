"""Support code for tests. It depends on no other Stockade package."""

from .launcher import BINARY, REPOSITORY, Launcher, run_command, send_request
from .ports import RESERVED_PORT_COUNT, reserve_base_port
from .wait import TIMEOUT_S, wait_until

__all__ = [
    "BINARY",
    "REPOSITORY",
    "RESERVED_PORT_COUNT",
    "TIMEOUT_S",
    "Launcher",
    "reserve_base_port",
    "run_command",
    "send_request",
    "wait_until",
]
