"""Opens the databases that earlier releases wrote. The scripts in `data/` describe them."""

import io
import json
import shutil
from pathlib import Path

import pytest
from sql_histories import RELEASED_BLOCKS, PreparedService, SqlService, create_messages
from test_model import describe_state, dump_database
from test_state import encode_snapshot

from stockade_service import SchemaMismatchError
from stockade_service.state import State

SEEDS = range(12)


@pytest.fixture(scope="module")
def history_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("histories")
    shutil.unpack_archive(Path(__file__).parent / "data/histories.tar.gz", directory)
    return directory


def read_history(directory, kind, seed):
    return directory / f"{kind}-{seed}.db", json.loads((directory / f"{kind}-{seed}.json").read_text())


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("kind", ["rows", "recorded"])
def test_database_opens_with_its_digest_snapshot_and_later_outcomes(history_directory, tmp_path, kind, seed):
    path, history = read_history(history_directory, kind, seed)
    service, height = SqlService(history["statements"]), history["height"]
    upgraded, restored = State(service, path), State(service, tmp_path / "restored")
    restored.restore_snapshot(height, io.BytesIO(history["snapshot"].encode()))
    for state in (upgraded, restored):
        assert state.apply_block(height + 1, []).state_digest.hex() == history["digest"]
        assert encode_snapshot(state).decode() == history["snapshot"]
        for later_height, (block, results, digest) in enumerate(history["blocks"][1:], height + 2):
            outcome = state.apply_block(later_height, create_messages(block))
            assert ([result.decode() for result in outcome.results], outcome.state_digest.hex()) == (results, digest)
    assert describe_state(upgraded) == describe_state(restored)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("kind", ["changes", "converted"])
def test_unrecorded_change_opens_at_once_or_with_the_statements_of_the_refusal(history_directory, tmp_path, kind, seed):
    path, history = read_history(history_directory, kind, seed)
    service, expected_bytes = SqlService(history["statements"]), dump_database(path)
    try:
        upgraded = State(service, path)
    except SchemaMismatchError as error:
        assert dump_database(path) == expected_bytes
        upgraded = State(service := SqlService(error.required_statements), path)
    if kind == "converted":
        assert encode_snapshot(upgraded).decode() == history["snapshot"]
    restored = State(service, tmp_path / "restored")
    restored.restore_snapshot(history["height"], io.BytesIO(encode_snapshot(upgraded)))
    assert describe_state(restored) == describe_state(upgraded)


@pytest.mark.parametrize("name", RELEASED_BLOCKS)
def test_expressions_of_0b23896e_keep_their_outcomes_and_snapshot(tmp_path, name):
    shutil.unpack_archive(Path(__file__).parent / "data/expressions.tar.gz", tmp_path)
    blocks, snapshot = RELEASED_BLOCKS[name], (tmp_path / f"{name}.snapshot").read_bytes()
    upgraded, replayed, restored = (State(PreparedService(), tmp_path / own) for own in (f"{name}.db", "new", "reset"))
    outcomes = json.loads((tmp_path / f"{name}.json").read_text())
    for height, (block, expected) in enumerate(zip(blocks, outcomes, strict=True), 1):
        results, digest, _ = replayed.apply_block(height, create_messages(block))
        assert [[result.decode() for result in results], digest.hex()] == expected

    restored.restore_snapshot(len(blocks), io.BytesIO(snapshot))
    for state in (upgraded, replayed, restored):
        outcome = state.apply_block(len(blocks) + 1, create_messages(blocks[-1][-1:]))
        assert outcome.state_digest == digest
        # That release's snapshot lacks the inserted value of the generated column.
        is_corrected = name == "subtype" and state is not restored
        assert (outcome.results == results[-1:]) == (name != "subtype" or is_corrected)
        correction = b'["sqlite_generated_values", "items", 1, "[1]", "{\\"data\\":[1]}"]\n'
        assert encode_snapshot(state) == snapshot + correction * is_corrected
