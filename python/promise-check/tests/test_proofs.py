"""Compares the verifier with the receipts and results of docs/test-vectors.json."""

import json
import tomllib

import pytest
from stockade_checker.crypto import VerificationError
from stockade_test_support import REPOSITORY

from proofs import Verifier

VECTORS = json.loads((REPOSITORY / "docs/test-vectors.json").read_text())
CASES = [
    pytest.param(group_file, case, id=case["name"])
    for section, group_file in [
        (VECTORS, VECTORS["group"]["file_with_epochs"]),
        (VECTORS["recovery"], VECTORS["recovery"]["group_file"]),
    ]
    for case in section["receipts"] + section["results"]
]


def verify_case(verifier, case):
    """Return the fields of `case` that its proof determines."""
    if "receipt" in case:
        # An invalid case has no message_id, so the receipt's own is used.
        message_id = bytes.fromhex(case.get("message_id", case["receipt"][4:68]))
        return {"index": verifier.verify_receipt(bytes.fromhex(case["receipt"]), message_id)[0]}
    proof, result = bytes.fromhex(case["result_proof"]), bytes.fromhex(case["result"])
    index, message_id, proven = verifier.verify_result_proof(proof, result)
    has_current_keys = verifier.has_current_keys(proven, len(verifier.epochs) - 1)
    return {"index": index, "message_id": message_id.hex(), "rests_on_retired_keys": not has_current_keys}


@pytest.mark.parametrize(("group_file", "case"), CASES)
def test_verifier_agrees_with_the_test_vector(group_file, case):
    verifier = Verifier(*(bytes.fromhex(VECTORS["group"][key]) for key in ("group_id", "genesis_encoding")))
    for epoch in tomllib.loads(group_file)["epochs"]:
        verifier.append_epoch_proof(bytes.fromhex(epoch["proof"]))
    if case["is_valid"]:
        assert verify_case(verifier, case).items() <= case.items()
    else:
        with pytest.raises(VerificationError):
            verify_case(verifier, case)
