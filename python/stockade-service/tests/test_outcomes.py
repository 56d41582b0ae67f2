"""A repeated block gets its stored outcome and changes nothing."""

import io

import pytest
from test_sql import CONFLICTING_INSERTS, CountingRunner
from test_state import apply_statements, encode_snapshot

from stockade_service.outcomes import MAX_BLOCK_COUNT
from stockade_service.state import State


def test_newest_blocks_are_repeatable_after_a_restart(tmp_path):
    state = State(CountingRunner(), tmp_path / "state")
    blocks = {height: CONFLICTING_INSERTS[2 * height : 2 * height + 3] for height in range(1, MAX_BLOCK_COUNT + 2)}
    outcomes = {height: apply_statements(state, height, *block) for height, block in blocks.items()}
    expected_snapshot, state = encode_snapshot(state), State(service := CountingRunner(), tmp_path / "state")
    assert state.count_repeatable_blocks() == MAX_BLOCK_COUNT
    for height in range(2, MAX_BLOCK_COUNT + 2):
        assert apply_statements(state, height, *blocks[height]) == outcomes[height]
    for height, block in [(1, blocks[1]), (2, blocks[3])]:
        with pytest.raises(ValueError, match=f"height {height} does not follow"):
            apply_statements(state, height, *block)
    assert (service.call_count, encode_snapshot(state)) == (0, expected_snapshot)
    state.restore_snapshot(MAX_BLOCK_COUNT + 1, io.BytesIO(expected_snapshot))
    assert state.count_repeatable_blocks() == 0


def test_stored_outcomes_are_bounded_in_bytes(tmp_path, monkeypatch):
    monkeypatch.setattr("stockade_service.outcomes.MAX_STORED_BYTES", 100)
    state, counts = State(CountingRunner(), tmp_path / "state"), []
    # An outcome has 34 bytes, and 6 more per message.
    for height, message_count in enumerate([1, 1, 1, 10, 20, 0], 1):
        apply_statements(state, height, *["SELECT 1"] * message_count)
        counts.append(state.count_repeatable_blocks())
    assert counts == [1, 2, 2, 1, 0, 1]
