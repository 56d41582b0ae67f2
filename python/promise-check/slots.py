"""A slot numbers one process of a run, and determines its loopback addresses. proxy.c has the same layout.

A member's slot is its replica id. TWIN_SLOT is a second process of one member.
"""

from stockade_test_support import RESERVED_PORT_COUNT

FIRST_FOLLOWER_SLOT = 30
TWIN_SLOT = 39
SLOT_COUNT = 40


def get_listen_address(base_port, slot):
    """Returns the address of the API (TCP) and of the peer socket (UDP)."""
    return f"127.0.0.{1 + slot // RESERVED_PORT_COUNT}:{base_port + slot % RESERVED_PORT_COUNT}"


def get_advertised_address(base_port, slot):
    """Returns the proxy's address at which the peers reach `slot`."""
    return get_listen_address(base_port, slot).replace("127.0.0.", "127.0.1.")
