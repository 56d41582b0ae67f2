"""Member keys for which anybody can sign are rejected."""

import tomllib

import pytest

from stockade_checker.crypto import FIELD_PRIME, VerificationError
from stockade_checker.epochs import EpochChain
from stockade_checker.formats import decode_value, read_epoch
from stockade_checker.json_encoding import encode_epoch

ORDER_8_KEY = "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"
# Orders 4, 1 and 2, then a non-canonical encoding of the identity.
OTHER_KEYS = [y.to_bytes(32, "little").hex() for y in (0, 1, FIELD_PRIME - 1, FIELD_PRIME + 1)]


@pytest.mark.parametrize("public_key", [ORDER_8_KEY, *OTHER_KEYS])
def test_rejects_member_key_of_small_order(fault_run_directory, public_key):
    genesis = tomllib.loads((fault_run_directory / "records/baseline/group-0/group.toml").read_text())["genesis"]
    genesis["members"][1]["public_key"] = public_key
    with pytest.raises(VerificationError, match="large order"):
        EpochChain(decode_value(read_epoch, encode_epoch(genesis)))
