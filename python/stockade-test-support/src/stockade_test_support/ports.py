"""Reserves loopback ports against concurrent tests, in any process, checkout or language.

Invariant: a range of ports belongs to the process that has bound the abstract Unix socket named after its first port.
The ranges and names are those of `crates/stockade-test-support/src/ports.rs`, which gives the rationale.
"""

import random
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress

RESERVED_PORT_COUNT = 16
FIRST_PORT = 10_000
RANGE_COUNT = 312


def lock_range(base_port: int) -> socket.socket | None:
    """Return the lock of the range, or None if the lock or one of the ports is in use."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as lock, suppress(OSError):
        lock.bind(f"\0stockade-test-ports-{base_port}")
        for port in range(base_port, base_port + RESERVED_PORT_COUNT):
            with socket.create_server(("127.0.0.1", port)), socket.socket(type=socket.SOCK_DGRAM) as probe:
                probe.bind(("127.0.0.1", port))
        return lock.dup()
    return None


@contextmanager
def reserve_base_port() -> Iterator[int]:
    """Yield the first of RESERVED_PORT_COUNT ports, for TCP and UDP, that no other test uses inside the context."""
    for index in random.SystemRandom().sample(range(RANGE_COUNT), RANGE_COUNT):
        base_port = FIRST_PORT + index * RESERVED_PORT_COUNT
        if lock := lock_range(base_port):
            with lock:
                yield base_port
            return
    raise OSError(f"all {RANGE_COUNT} port ranges from {FIRST_PORT} are in use")
