"""The state and the results of service.py, which the checker recomputes."""

import hashlib
import struct

MAX_RESULT_BYTES = 65536


def advance_chain(chain, message_id):
    return hashlib.sha256(chain + message_id).digest()


def compute_result(index, message_id, chain):
    """`chain` includes the message. A few results are empty, at the limit or above it."""
    if message_id[0] == 0:
        return b""
    size_bytes = {1: MAX_RESULT_BYTES, 2: MAX_RESULT_BYTES + 5000}.get(message_id[0], 0) if message_id[1] < 32 else 0
    return (struct.pack("<Q", index) + chain).ljust(size_bytes, b"\0")
