import random
import tomllib
import traceback

import pytest

from stockade_client import (
    ConfigurationError,
    Group,
    InvalidMessageError,
    Message,
    VerificationError,
    verify_receipt,
    verify_result,
)
from stockade_client.codec import encode_genesis
from stockade_client.hashing import extract_path, verify_multiproof
from stockade_client.signatures import IDENTITY, is_valid_signature


def test_signatures(vectors):
    for case in vectors["signatures"]:
        inputs = [bytes.fromhex(case[key]) for key in ("public_key", "signed_bytes", "signature")]
        assert is_valid_signature(*inputs) == case["is_valid"], case["name"]


def test_accepts_small_order_and_non_canonical_points():
    # The identity, also with the sign bit and with y = p + 1, and a point of order 4.
    points = [IDENTITY, (1 + 2**255).to_bytes(32, "little"), (2**255 - 18).to_bytes(32, "little"), bytes(32)]
    for public_key in points:
        for commitment in points:
            assert is_valid_signature(public_key, b"text", commitment + bytes(32))
            assert not is_valid_signature(public_key, b"text", commitment + IDENTITY)


def test_message_ids(vectors):
    for case in vectors["messages"]:
        message = Message(bytes.fromhex(case["payload"]), bytes.fromhex(case["nonce"]), case["expires_at_ms"])
        assert message.compute_id(bytes.fromhex(vectors["group"]["group_id"])).hex() == case["message_id"]


def test_merkle_paths(vectors):
    for case in vectors["merkle_trees"]:
        if leaves := dict(enumerate(map(bytes.fromhex, case["leaves"]))):
            levels = verify_multiproof(leaves, len(leaves), b"", bytes.fromhex(case["root"]))
            assert [[node.hex() for node in extract_path(levels, index)] for index in leaves] == case["paths"]


def test_epoch_chains(vectors):
    for case in vectors["epoch_chains"]:
        group = Group.from_toml(vectors["group"]["genesis_file"])
        try:
            for encoding in case["encodings"]:
                group.append_epoch(bytes.fromhex(encoding))
        except VerificationError:
            assert not case["is_valid"], case["name"]
        else:
            assert group.get_newest_epoch().digest.hex() == case.get("newest_epoch_digest"), case["name"]


def verify_receipt_cases(group_file, cases):
    group = Group.from_toml(group_file)
    for case in cases:
        try:
            receipt = verify_receipt(group, bytes.fromhex(case["receipt"]), allow_unconfirmed=True)
        except VerificationError:
            assert not case["is_valid"], case["name"]
        else:
            assert case["is_valid"], case["name"]
            assert (receipt.index, receipt.height) == (case["index"], case["height"])
            assert receipt.to_bytes().hex() == case["receipt"]


def test_receipts(vectors):
    verify_receipt_cases(vectors["group"]["file_with_epochs"], vectors["receipts"])


def test_receipts_at_the_heights_of_kept_blocks(vectors):
    verify_receipt_cases(vectors["recovery"]["group_file"], vectors["recovery"]["receipts"])


def test_results(vectors):
    for group_file, cases in [
        (vectors["group"]["file_with_epochs"], vectors["results"]),
        (vectors["recovery"]["group_file"], vectors["recovery"]["results"]),
    ]:
        group = Group.from_toml(group_file)
        for case in cases:
            is_accepted = case["is_valid"] and not case["rests_on_retired_keys"]
            try:
                proven = verify_result(group, bytes.fromhex(case["result"]), bytes.fromhex(case["result_proof"]))
            except VerificationError:
                assert not is_accepted, case["name"]
            else:
                assert is_accepted, case["name"]
                assert (proven.index, proven.height) == (case["index"], case["height"])
                assert proven.encode_proof().hex() == case["result_proof"]


def test_rejects_every_truncation_and_changed_byte_of_result_proof(vectors):
    group, case = Group.from_toml(vectors["group"]["genesis_file"]), vectors["results"][1]
    encoding, generator = bytes.fromhex(case["result_proof"]), random.Random(1)
    for offset, byte in enumerate(encoding):
        changed_byte = bytes([byte ^ generator.randrange(1, 256)])
        for mutated in (encoding[:offset], encoding[:offset] + changed_byte + encoding[offset + 1 :]):
            with pytest.raises(VerificationError):
                verify_result(group, bytes.fromhex(case["result"]), mutated)


def test_epochs_with_extended_parameters(vectors):
    for case in vectors["extended_parameters"]:
        epoch = Group.from_toml(case["group_file"]).get_newest_epoch()
        assert epoch.parameters == case["epoch"]["parameters"]


def test_rejects_every_truncation_and_changed_byte_of_receipt(vectors):
    group = Group.from_toml(vectors["group"]["file_with_epochs"])
    encoding, generator = bytes.fromhex(vectors["receipts"][0]["receipt"]), random.Random(1)
    for offset, byte in enumerate(encoding):
        changed_byte = bytes([byte ^ generator.randrange(1, 256)])
        for mutated in (encoding[:offset], encoding[:offset] + changed_byte + encoding[offset + 1 :]):
            with pytest.raises(VerificationError):
                verify_receipt(group, mutated, allow_unconfirmed=True)


def test_reads_group_file_with_bom_and_crlf(vectors, tmp_path):
    path = tmp_path / "group.toml"
    path.write_bytes(vectors["group"]["file_with_epochs"].replace("\n", "\r\n").encode("utf-8-sig"))
    assert Group.read_file(path).group_id.hex() == vectors["group"]["group_id"]


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_text"),
    [('name = "test"', 'name = "other"', "not the digest"), ("leader_order", "leaders", "'leader_order' is missing")],
)
def test_rejects_edited_group_file(vectors, old_text, new_text, expected_text):
    with pytest.raises(ConfigurationError, match=expected_text):
        Group.from_toml(vectors["group"]["genesis_file"].replace(old_text, new_text))


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ((bytes(2**21 + 1), b"", 0), "payload of 2097153 bytes"),
        ((b"", bytes(33), 0), "nonce of 33 bytes"),
        ((b"", b"", -1), "expires_at_ms -1"),
        (("text", b"", 0), "must be bytes, not str"),
    ],
)
def test_rejects_invalid_message(arguments, expected_text):
    with pytest.raises(InvalidMessageError, match=expected_text):
        Message(*arguments)


def test_rejects_group_whose_keys_anyone_can_sign_for(vectors):
    genesis = tomllib.loads(vectors["group"]["genesis_file"])["genesis"]
    for member, public_key in zip(genesis["members"], [bytes(32), IDENTITY], strict=False):
        member["public_key"] = public_key.hex()
    assert Group(encode_genesis(genesis)).get_newest_epoch().get_max_faulty() == 2
    genesis["members"][2]["public_key"] = (2**255 - 20).to_bytes(32, "little").hex()
    with pytest.raises(VerificationError, match=r"replicas \[0, 1, 2\] has small order"):
        Group(encode_genesis(genesis))


SECRET = "5ec2e7" * 10 + "abcd"


@pytest.mark.parametrize(
    "template", ["{secret}", 'secret_key = "{secret}"', 'secret_key = "{secret}', "{group_id}", "{public_key}"]
)
def test_error_does_not_quote_key_file(vectors, template):
    text = vectors["group"]["genesis_file"]
    group_id = text.replace(vectors["group"]["group_id"], SECRET)
    public_key = text.replace('public_key = "', f'public_key = "{SECRET}', 1)
    with pytest.raises(ConfigurationError) as error:
        Group.from_toml(template.format(secret=SECRET, group_id=group_id, public_key=public_key))
    assert SECRET[:12] not in "".join(traceback.format_exception(error.value))


def test_rejects_endless_group_file():
    with pytest.raises(ConfigurationError, match="exceeds the limit"):
        Group.read_file("/dev/zero")
