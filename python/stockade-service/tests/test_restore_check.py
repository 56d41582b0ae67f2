"""A snapshot completes only if it restores to an equal state, and the states that SQL can create mostly do."""

import io
import itertools

import pytest
from sql_histories import (
    ENVELOPE_COLUMN,
    EVENTS_TABLE,
    INSERT_ITEMS,
    ITEMS_TABLE,
    LIST_OBJECTS,
    READ_ITEMS,
    ROLLBACK_CONFLICT,
    STOP_PAYLOAD,
    ExpressionService,
    PreparedService,
)
from test_state import apply_statements, encode_snapshot

from stockade_service.state import State

PLAIN_TABLE, ENVELOPE_TABLE = ITEMS_TABLE.format(""), ITEMS_TABLE.format(ENVELOPE_COLUMN)
INSERT_VALUE = "INSERT INTO items (key, value) VALUES ({}, {})".format
INSERT_JSON = INSERT_VALUE(3, "json('[1]')")
ADD_KIND = "ALTER TABLE items ADD COLUMN kind AS (json_extract(value, '$.kind'))"
LATER_MESSAGES = [
    LIST_OBJECTS,
    READ_ITEMS,
    "SELECT key, envelope FROM items",
    "PRAGMA integrity_check(items)",
    INSERT_VALUE(8, "'text'"),
    INSERT_VALUE(9, "'[9]'"),
    "UPDATE items SET value = '[2]' WHERE key = 2",
    "DELETE FROM items WHERE key = 1",
    READ_ITEMS,
]
# Each uses the service's function or collation.
DEFINITION_CASES = {
    "index": [PLAIN_TABLE, "CREATE INDEX by_text ON items (reverse_text(value))"],
    "partial index": [PLAIN_TABLE, "CREATE INDEX by_text ON items (value) WHERE reverse_text(value) != ''"],
    "check": [ITEMS_TABLE.format(" CHECK (reverse_text(value) != '')")],
    "virtual column": [ITEMS_TABLE.format(", reversed AS (reverse_text(value))")],
    "stored column": [ITEMS_TABLE.format(", reversed AS (reverse_text(value)) STORED")],
    "column collation": [ITEMS_TABLE.format(" COLLATE by_length")],
    "index collation": [PLAIN_TABLE, "CREATE INDEX by_text ON items (value COLLATE by_length)"],
}


def create_state(directory, service, statements):
    state = State(service, directory / "state")
    results = apply_statements(state, 1, *statements).results
    assert results == [b"[]"] * len(statements)
    return state


def check_restore(directory, service, state):
    """`state` is at height 1."""
    copy, snapshot = State(service, directory / "copy"), encode_snapshot(state)
    copy.restore_snapshot(1, io.BytesIO(snapshot))
    assert encode_snapshot(copy) == snapshot
    assert apply_statements(copy, 2, *LATER_MESSAGES) == apply_statements(state, 2, *LATER_MESSAGES)


@pytest.mark.parametrize("table", [PLAIN_TABLE, ENVELOPE_TABLE, ITEMS_TABLE.format(", twice UNIQUE AS (2 * key)")])
@pytest.mark.parametrize(
    ("value", "column"),
    [
        ("'text'", "kind AS (json_extract(value, '$.kind'))"),
        ("'text'", "kind GENERATED ALWAYS AS (json_extract(value, '$.kind')) VIRTUAL"),
        ("-9223372036854775808", "size AS (abs(value))"),
        ("'now'", "day AS (date(value))"),
    ],
)
def test_restore_keeps_a_row_for_which_an_added_column_fails(tmp_path, table, value, column):
    statements = [table, INSERT_VALUE(1, "'[1]'"), INSERT_VALUE(2, value), f"ALTER TABLE items ADD COLUMN {column}"]
    check_restore(tmp_path, ExpressionService(), create_state(tmp_path, ExpressionService(), statements))


@pytest.mark.parametrize("clause", ["", "ON CONFLICT IGNORE", "ON CONFLICT REPLACE", "ON CONFLICT ROLLBACK"])
def test_restore_keeps_the_null_of_a_default_in_a_not_null_column(tmp_path, clause):
    statements = [PLAIN_TABLE, INSERT_ITEMS, f"ALTER TABLE items ADD COLUMN flag NOT NULL {clause} DEFAULT (-NULL)"]
    check_restore(tmp_path, ExpressionService(), create_state(tmp_path, ExpressionService(), statements))


def test_restore_keeps_a_row_whose_check_a_later_column_has_changed(tmp_path):
    statements = [ITEMS_TABLE.format(""" CHECK ("later" IS 'later')"""), INSERT_ITEMS, "ALTER TABLE items ADD later"]
    check_restore(tmp_path, ExpressionService(), create_state(tmp_path, ExpressionService(), statements))


@pytest.mark.parametrize(
    "change", ["ALTER TABLE items ADD COLUMN flag TEXT DEFAULT TRUE", "CREATE INDEX by_value ON items (value)"]
)
def test_failing_column_with_a_type_allows_a_boolean_default_and_an_index(tmp_path, change):
    statements = [PLAIN_TABLE, INSERT_ITEMS, ADD_KIND.replace(" AS", " TEXT AS"), change]
    check_restore(tmp_path, ExpressionService(), create_state(tmp_path, ExpressionService(), statements))


@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16le"])
@pytest.mark.parametrize(
    "statements",
    [
        [ENVELOPE_TABLE],
        [ENVELOPE_TABLE, "CREATE UNIQUE INDEX by_envelope ON items (envelope)"],
        [ITEMS_TABLE.format(", inner_value AS (value), envelope AS (json_array(value, inner_value)) STORED")],
        [ITEMS_TABLE.format(""", "a (b", envelope GENERATED ALWAYS AS (json_array(value, ')')) STORED NOT NULL""")],
        [ENVELOPE_TABLE.replace("key PRIMARY KEY, value", "key INT PRIMARY KEY, value ANY") + ", STRICT"],
        [ITEMS_TABLE.format(""", envelope AS ("later") STORED""")],
    ],
)
@pytest.mark.parametrize("change", [ADD_KIND.replace(" AS", " ANY AS"), "ALTER TABLE items ADD later INT DEFAULT 7"])
def test_restore_keeps_the_values_of_a_stored_generated_column(tmp_path, encoding, statements, change):
    service = ExpressionService([f"PRAGMA encoding = '{encoding}'", EVENTS_TABLE])
    if "INDEX" in statements[-1] and "kind" in change:
        # SQLite cannot check a computed index beside a failing column that has a type.
        change = ADD_KIND
    check_restore(tmp_path, service, create_state(tmp_path, service, [*statements, INSERT_ITEMS, INSERT_JSON, change]))


@pytest.mark.parametrize(
    "change", ["SELECT 1", "UPDATE items SET value = value", "DELETE FROM items", "DROP TABLE items"]
)
def test_undone_part_of_a_block_keeps_the_values_of_a_stored_generated_column(tmp_path, change):
    state = create_state(tmp_path, ExpressionService(), [ENVELOPE_TABLE, INSERT_ITEMS, INSERT_JSON])
    expected = state.answer_query(READ_ITEMS.encode())
    with pytest.raises(InterruptedError):
        apply_statements(state, 2, change, ROLLBACK_CONFLICT, STOP_PAYLOAD)
    assert apply_statements(state, 2, READ_ITEMS).results == [expected]


@pytest.mark.parametrize("case", [*DEFINITION_CASES, "key collation"])
def test_prepared_function_and_collation_survive_a_restore(tmp_path, case):
    statements = DEFINITION_CASES.get(case, [PLAIN_TABLE.replace("key PRIMARY", "key TEXT COLLATE by_length PRIMARY")])
    rows = "INSERT INTO items (key, value) VALUES (1, '[1]'), (22, 'text')"
    check_restore(tmp_path, PreparedService(), create_state(tmp_path, PreparedService(), [*statements, rows]))


def test_schema_can_use_a_prepared_function_and_collation(tmp_path):
    service = PreparedService([*DEFINITION_CASES["index"], DEFINITION_CASES["index collation"][1].replace("by_t", "t")])
    create_state(tmp_path, service, [INSERT_ITEMS])
    check_restore(tmp_path, service, State(service, tmp_path / "state"))


@pytest.mark.parametrize("case", [case for case in DEFINITION_CASES if case != "column collation"])
def test_snapshot_fails_until_the_service_prepares_its_function_and_collation(tmp_path, case):
    state = create_state(tmp_path, ExpressionService(), [*DEFINITION_CASES[case], INSERT_ITEMS])
    with pytest.raises(ValueError, match=r"(reverse_text|by_length).*prepare_connection"):
        encode_snapshot(state)
    check_restore(tmp_path, PreparedService(), State(PreparedService(), tmp_path / "state"))


@pytest.mark.parametrize("change", ["SELECT 1 WHERE 0", ADD_KIND.replace(" AS", " TEXT AS")])
def test_snapshot_fails_until_a_message_drops_an_index_that_the_rows_do_not_determine(tmp_path, change):
    index = "CREATE INDEX by_array ON items (json_array(value))"
    state = create_state(tmp_path, ExpressionService(), [PLAIN_TABLE, index, INSERT_ITEMS, INSERT_JSON, change])
    with pytest.raises(ValueError, match="by_array"):
        encode_snapshot(state)
    deletion = "DELETE FROM items WHERE key = 3"
    results = apply_statements(state, 2, deletion, "DROP INDEX by_array").results
    # SQLite 3.54 finds the entry and deletes the row, where 3.40 reports a corrupt index.
    is_rejected = results[0].startswith(b"rejected: stockade-service refuses")
    assert results[is_rejected:] == [b"[]"] * (2 - is_rejected)
    assert (b'["items", 3, "[1]"]' in encode_snapshot(state)) == is_rejected


@pytest.mark.xfail(strict=True, raises=ValueError, reason="the restored index has other entries")
def test_snapshot_succeeds_beside_an_index_that_the_rows_do_not_determine(tmp_path):
    state = create_state(tmp_path, ExpressionService(), [PLAIN_TABLE, INSERT_ITEMS])
    apply_statements(state, 2, "CREATE INDEX by_array ON items (json_array(value))", INSERT_JSON)
    encode_snapshot(state)


@pytest.mark.parametrize("is_strict", [False, True])
def test_added_default_of_any_type_passes_the_check(tmp_path, is_strict):
    kinds = ["ANY", "TEXT", "REAL", "INTEGER", "BLOB"]
    defaults = ["1", "1.0", "-0.0", "'1'", "'a'", "x'01'", "TRUE", "NULL", "(CAST(1 AS TEXT))", "9223372036854775808"]
    state = State(ExpressionService(), tmp_path / "state")
    table = "CREATE TABLE items (key INT PRIMARY KEY, value TEXT UNIQUE) WITHOUT ROWID" + ", STRICT" * is_strict
    for height, (kind, default) in enumerate(itertools.product(kinds, defaults), 1):
        addition = f"ALTER TABLE items ADD COLUMN added {kind} DEFAULT {default}"
        index = "CREATE INDEX by_added ON items (added)"
        apply_statements(state, height, "DROP TABLE items", table, INSERT_ITEMS, addition, index)
        assert encode_snapshot(state).count(b'\n["items"') == 2


def test_block_is_applied_during_the_check_and_no_file_remains(tmp_path):
    class CheckedService(PreparedService):
        def prepare_connection(self, database):
            database.create_function("reverse_text", 1, apply_next_block, deterministic=True)

    def apply_next_block(value):
        if heights:
            assert set(tmp_path.iterdir()) == paths
            apply_statements(state, heights.pop(), "INSERT INTO events VALUES (1, 1)")
        return value

    heights = []
    state = create_state(tmp_path, CheckedService(), [*DEFINITION_CASES["index"], INSERT_ITEMS])
    expected, paths = encode_snapshot(state), set(tmp_path.iterdir())
    heights.append(2)
    assert (encode_snapshot(state), heights) == (expected, [])
    assert state.answer_query(b"SELECT * FROM events") == b"[(1, 1)]"
