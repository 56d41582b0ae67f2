import pytest

from stockade_checker import crypto, formats
from stockade_checker.durability import verify_inclusion
from stockade_checker.epochs import parse_group_file
from stockade_checker.evidence import verify_evidence_document
from stockade_checker.json_encoding import encode_epoch, encode_epoch_proof


def verify_cases(cases, verify_case):
    assert {case["is_valid"] for case in cases} == {True, False}
    for case in cases:
        if case["is_valid"]:
            verify_case(case)
        else:
            with pytest.raises(crypto.VerificationError):
                verify_case(case)
                pytest.fail(f"accepted {case['name']!r}")


@pytest.mark.parametrize("verify", [crypto.is_valid_signature, crypto.satisfies_cofactored_equation])
def test_signatures(vectors, verify):
    for case in vectors["signatures"]:
        inputs = (bytes.fromhex(case[key]) for key in ("public_key", "signed_bytes", "signature"))
        assert verify(*inputs) == case["is_valid"], case["name"]


def test_message_ids(vectors):
    group_id = bytes.fromhex(vectors["group"]["group_id"])
    for case in vectors["messages"]:
        inputs = bytes.fromhex(case["nonce"]), case["expires_at_ms"], bytes.fromhex(case["payload"])
        assert formats.compute_message_id(group_id, *inputs).hex() == case["message_id"]


def test_merkle_trees(vectors):
    for case in vectors["merkle_trees"]:
        leaves = list(map(bytes.fromhex, case["leaves"]))
        assert crypto.compute_tree_root(leaves).hex() == case["root"]
        for index, path in enumerate(case["paths"]):
            root = crypto.compute_path_root(leaves[index], index, len(leaves), list(map(bytes.fromhex, path)))
            assert root.hex() == case["root"]


def test_epoch_chains(vectors):
    def verify_case(case):
        if case["is_valid"]:
            assert [encode_epoch_proof(proof).hex() for proof in case["proofs"]] == case["encodings"]
        chain = parse_group_file(vectors["group"]["genesis_file"])
        for encoding in case["encodings"]:
            chain.append_proof(formats.decode_value(formats.read_epoch_proof, bytes.fromhex(encoding)))
        assert chain.epochs[-1].digest.hex() == case["newest_epoch_digest"]

    verify_cases(vectors["epoch_chains"], verify_case)


def verify_receipt_cases(group_file, cases):
    chain = parse_group_file(group_file)

    def read_receipt(reader):
        reader.check_version()
        return reader.read_bytes(32), reader.read_integer(8), reader.read_chunks(32), formats.read_block_proof(reader)

    def verify_case(case):
        message_id, index, path, proof = formats.decode_value(read_receipt, bytes.fromhex(case["receipt"]))
        chain.verify_block_proof(proof)
        verify_inclusion(message_id, index, path, proof.summaries[0])
        assert (message_id.hex(), index) == (case["message_id"], case["index"])

    verify_cases(cases, verify_case)


def test_receipts(vectors):
    verify_receipt_cases(vectors["group"]["file_with_epochs"], vectors["receipts"])


def test_receipts_at_the_heights_of_kept_blocks(vectors):
    recovery = vectors["recovery"]
    assert encode_epoch_proof(recovery["proof"]).hex() == recovery["encoding"]
    verify_receipt_cases(recovery["group_file"], recovery["receipts"])


def test_epochs_with_extended_parameters(vectors):
    for case in vectors["extended_parameters"]:
        assert encode_epoch(case["epoch"]).hex() == case["encoding"]
        assert parse_group_file(case["group_file"]).signing_ids[-1].hex() == case["signing_id"]


def test_evidence(vectors):
    def verify_case(case):
        finding = verify_evidence_document(parse_group_file(vectors["group"]["genesis_file"]), case["document"])
        expected = case["verdict"]
        assert finding.member == (expected["replica"], bytes.fromhex(expected["public_key"]), expected["incarnation"])
        assert finding.misbehavior_class == expected["class"]

    verify_cases(vectors["evidence"], verify_case)
