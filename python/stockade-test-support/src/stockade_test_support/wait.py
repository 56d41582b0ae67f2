"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

# Ends a test that would otherwise hang. No passing test should come near it.
TIMEOUT_S = 90
POLL_INTERVAL_S = 0.01

Value = TypeVar("Value")


def wait_until(description: str, get_value: Callable[[], Value | None], timeout_s: float = TIMEOUT_S) -> Value:
    """Poll until `get_value` returns a true value, and return that value."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(POLL_INTERVAL_S)
    return value
