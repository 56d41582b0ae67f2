"""Transactions, the digest and snapshots, without a replica."""

import gc
import io
import weakref

import pytest

from stockade_service import Message, RejectionError, Service
from stockade_service.state import State


class StatementRunner(Service):
    """Executes each payload as SQL, and then rejects it or fails if it says so."""

    schema = """
        CREATE TABLE "odd ""name'" (key PRIMARY KEY, value) WITHOUT ROWID;
        CREATE TABLE items (key PRIMARY KEY, value) WITHOUT ROWID;
        CREATE TRIGGER copy AFTER INSERT ON items BEGIN REPLACE INTO "odd ""name'" VALUES ('last', NEW.key); END
    """

    def apply_message(self, database, message):
        database.execute(message.payload.decode())
        if b"reject" in message.payload:
            raise RejectionError("as requested")
        if b"fail" in message.payload:
            raise OSError("as requested")
        return b"done"

    def answer_query(self, database, query):
        return repr(database.execute(query.decode()).fetchall()).encode()


def apply_statements(state, height, *statements):
    return state.apply_block(height, [Message(b"", 0, b"", statement.encode(), 0, 0) for statement in statements])


def encode_snapshot(state):
    return b"".join(state.stream_snapshot())


def test_digest_and_snapshot_depend_only_on_the_rows(tmp_path):
    first, second = (State(StatementRunner(), tmp_path / name) for name in ("first", "second"))
    _, empty_digest, _ = apply_statements(first, 1)
    _, digest, _ = apply_statements(
        first,
        2,
        "INSERT INTO items VALUES (x'00ff', 1.5), ('text\n', NULL), (3, 3), (4, 4), (1, 1)",
        "REPLACE INTO items VALUES (1, 'replaced')",
        "UPDATE items SET value = 30 WHERE key = 3",
        "DELETE FROM items WHERE key = 4",
    )
    assert digest != empty_digest
    apply_statements(second, 1, "INSERT INTO items VALUES (9, 9)")
    second.restore_snapshot(2, io.BytesIO(encode_snapshot(first)))
    assert apply_statements(second, 3)[1] == digest
    assert encode_snapshot(second) == encode_snapshot(first)
    assert apply_statements(State(StatementRunner(), tmp_path / "first"), 3)[1] == digest


def test_rejections_failures_and_queries_leave_no_writes(tmp_path):
    state = State(StatementRunner(), tmp_path / "state")
    results, digest, reported_replicas = apply_statements(
        state, 1, "INSERT INTO items VALUES (1, 'reject')", "INSERT INTO items VALUES (2, 2)"
    )
    assert results == [b"rejected: as requested", b"done"]
    assert not reported_replicas
    with pytest.raises(OSError):
        apply_statements(state, 2, "INSERT INTO items VALUES (3, 3)", "INSERT INTO items VALUES (4, 'fail')")
    with pytest.raises(ValueError, match="height 3 does not follow"):
        apply_statements(state, 3)
    with pytest.raises(ValueError):
        state.restore_snapshot(9, io.BytesIO(encode_snapshot(state)[:-9]))
    state.answer_query(b"DELETE FROM items")
    assert state.answer_query(b"SELECT * FROM items") == b"[(2, 2)]"
    assert apply_statements(state, 2)[1] == digest


def test_state_keeps_its_first_group(tmp_path):
    assert State(StatementRunner(), tmp_path / "state").bind_group(b"first") == (0, b"first")
    assert State(StatementRunner(), tmp_path / "state").bind_group(b"second") == (0, b"first")


def test_table_with_row_ids_is_refused(tmp_path):
    service = StatementRunner()
    service.schema = "CREATE TABLE items (value)"
    with pytest.raises(ValueError, match="'items' must be WITHOUT ROWID"):
        State(service, tmp_path / "state")


def test_blocks_and_restores_keep_no_memory_per_row(tmp_path):
    def count_references():
        return sum(type(item) is weakref.ref for item in gc.get_objects())

    state, row_count = State(StatementRunner(), tmp_path / "state"), 5000
    numbers = f"WITH numbers(key) AS (SELECT 1 UNION ALL SELECT key + 1 FROM numbers LIMIT {row_count})"
    initial_count = count_references()
    apply_statements(state, 1, f"{numbers} INSERT INTO items SELECT key, 0 FROM numbers")
    state.restore_snapshot(1, io.BytesIO(encode_snapshot(state)))
    assert count_references() - initial_count < row_count / 2
