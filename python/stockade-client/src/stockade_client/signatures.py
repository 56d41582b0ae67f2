"""Ed25519 verification under ZIP 215, the rule that the replicas apply.

A faulty member can put a signature into a certificate that ZIP 215 accepts and libsodium's verifier rejects. Such a
signature is decided by the cofactored equation, evaluated with libsodium's group operations.
"""

from hashlib import sha512

from nacl import bindings
from nacl.exceptions import CryptoError

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = (1).to_bytes(32, "little")
BASE_POINT = bindings.crypto_scalarmult_ed25519_base_noclamp((1).to_bytes(32, "little"))


def clear_cofactor(point: bytes) -> bytes:
    """Return [8]point. Raises CryptoError if `point` is not on the curve."""
    for _ in range(3):
        point = bindings.crypto_core_ed25519_add(point, point)
    return point


def multiply_point(scalar: int, point: bytes) -> bytes:
    """Multiply a point of the prime-order subgroup. libsodium refuses the cases whose result is the identity."""
    if scalar % GROUP_ORDER == 0 or point == IDENTITY:
        return IDENTITY
    return bindings.crypto_scalarmult_ed25519_noclamp((scalar % GROUP_ORDER).to_bytes(32, "little"), point)


def is_curve_point(point: bytes) -> bool:
    try:
        clear_cofactor(point)
    except CryptoError:
        return False
    return True


def has_small_order(point: bytes) -> bool:
    """Return whether anyone can sign for the public key `point`, which must be on the curve."""
    return clear_cofactor(point) == IDENTITY


def is_valid_signature(public_key: bytes, signed_bytes: bytes, signature: bytes) -> bool:
    try:
        bindings.crypto_sign_open(signature + signed_bytes, public_key)
    except CryptoError:
        commitment, scalar = signature[:32], int.from_bytes(signature[32:], "little")
        if scalar >= GROUP_ORDER or not is_curve_point(commitment) or not is_curve_point(public_key):
            return False
        challenge = int.from_bytes(sha512(commitment + public_key + signed_bytes).digest(), "little")
        key_term = multiply_point(challenge, clear_cofactor(public_key))
        expected = bindings.crypto_core_ed25519_add(clear_cofactor(commitment), key_term)
        return multiply_point(8 * scalar, BASE_POINT) == expected
    return True
