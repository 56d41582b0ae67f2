"""The restore model: a snapshot fails for a listed cause, or its restore answers all later messages like the source."""

import io
import random
import re

import pytest
from sql_histories import (
    LIST_OBJECTS,
    ROLLBACK_CONFLICT,
    STOP_PAYLOAD,
    TABLES,
    ExpressionService,
    PreparedService,
    create_messages,
    generate_expression_block,
)
from test_state import encode_snapshot

from stockade_service import digest, snapshots
from stockade_service.snapshots import UnrestorableStateError
from stockade_service.state import State

BLOCK_COUNT = 10
SEEDS = range(20)
# They read every column. The list of an index's errors shows its entries.
READS = [
    LIST_OBJECTS,
    *(f"SELECT {name} FROM {table}" for table in TABLES[:2] for name in ("*", "derived_0", "derived_1")),
    *(f"SELECT * FROM pragma_integrity_check('{table}')" for table in TABLES[:2]),
]


def is_permitted_failure(cause, objects, has_hook):
    """`objects` is the result of `LIST_OBJECTS`."""
    if "prepare_connection" in cause:
        return not has_hook and b"reverse_text" in objects
    # A later column has captured the string of an expression, so the rows no longer determine its values.
    if b'length("third")' in objects and b", third " in objects:
        return True
    if "cannot check the index" in cause:
        return "JSON" in cause or "overflow" in cause or "date()" in cause
    # Nor do they determine the values of a JSON function, which an index can have or need to be unique.
    return re.search("has other entries|UNIQUE constraint", cause) and re.search(b"json_object|json_array", objects)


def run_history(directory, seed):
    generator, has_hook = random.Random(seed), seed % 3 > 0
    service = PreparedService() if has_hook else ExpressionService()
    reference, copy, blocks = State(service, directory / "reference"), State(service, directory / "copy"), []
    is_restorable = True
    for height in range(1, BLOCK_COUNT + 1):
        if is_restorable and generator.random() < 0.3:
            lost_block = ["SELECT 'lost'", *generate_expression_block(generator, has_hook, has_hook)]
            with pytest.raises(InterruptedError):
                copy.apply_block(height, create_messages([*lost_block, ROLLBACK_CONFLICT, STOP_PAYLOAD]))
        blocks.append([*generate_expression_block(generator, True, has_hook), *READS])
        expected, actual = (own.apply_block(height, create_messages(blocks[-1])) for own in (reference, copy))
        assert actual == expected, f"the copy differs after {blocks}"
        try:
            snapshot, is_restorable = encode_snapshot(reference), True
        except UnrestorableStateError as error:
            is_restorable = False
            assert is_permitted_failure(str(error), expected.results[-len(READS)], has_hook), blocks
            continue
        copy = State(service, directory / f"copy-{height}")
        copy.restore_snapshot(height, io.BytesIO(snapshot))
        assert encode_snapshot(copy) == snapshot, f"the copy differs after {blocks}"


@pytest.mark.parametrize("seed", SEEDS)
def test_snapshot_fails_or_its_restore_answers_equally(tmp_path, seed):
    run_history(tmp_path, seed)


@pytest.mark.parametrize(
    ("module", "name"),
    [(snapshots, "list_index_errors"), (snapshots, "find_different_rows"), (digest, "log_corrections")],
)
def test_model_notices_a_planted_bug(tmp_path, monkeypatch, module, name):
    monkeypatch.setattr(module, name, lambda *_: [] if name == "list_index_errors" else iter(()))
    with pytest.raises(AssertionError, match="the copy differs"):
        for seed in SEEDS:
            (tmp_path / str(seed)).mkdir()
            run_history(tmp_path / str(seed), seed)
