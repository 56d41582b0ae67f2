"""A database that its service does not describe is refused unchanged, with the edit that makes it open."""

import contextlib
import io
import sqlite3

import pytest
from test_model import describe_state, dump_database
from test_replace_guard import COLLISION, KEEP_TRIGGER, TABLE
from test_sql import (
    INDEXED_SCHEMA,
    ORDERED_OBJECTS,
    RELEASED_DIRECTORY,
    TRIGGER_SCHEMA,
    ScriptRunner,
    check_copies,
    create_released_database,
    upgrade_trigger_database,
)
from test_state import StatementRunner, apply_statements, encode_snapshot

from stockade_service import SchemaMismatchError
from stockade_service.state import State

BY_NOTE, BY_VALUE = "CREATE INDEX by_note ON items (note)", "CREATE INDEX by_value ON items (value)"
GAINED_TRIGGER = "CREATE TRIGGER gained AFTER DELETE ON items BEGIN SELECT 1; END"
MAIL_TRIGGER, PHONE_TRIGGER = (f"CREATE {definition}" for definition in ORDERED_OBJECTS["TRIGGER"].values())


def run_script(path, script):
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(script)


def expect_refusal(schema, path, error_type=SchemaMismatchError):
    expected_bytes = dump_database(path)
    with pytest.raises(error_type) as refusal:
        State(ScriptRunner(f"PRAGMA user_version = 7; {schema}"), path)
    assert dump_database(path) == expected_bytes
    return refusal.value


def follow_refusal(schema, path, *expected_edits):
    """Return the service with the statements that the refusal requires."""
    error = expect_refusal(schema, path)
    assert [line.removeprefix("- ") for line in str(error).splitlines()[1:-1]] == list(expected_edits)
    return ScriptRunner(";".join(error.required_statements))


@pytest.mark.parametrize(
    "script",
    [
        "SELECT 1",
        BY_NOTE.replace("INDEX", "INDEX IF NOT EXISTS"),
        f"DROP INDEX by_value; {BY_VALUE}",
        "ALTER TABLE items ADD COLUMN extra",
        "ALTER TABLE items RENAME COLUMN note TO remark",
        "DROP TABLE items",
    ],
)
@pytest.mark.parametrize(
    ("edited_schema", "expected_edit"),
    [
        (INDEXED_SCHEMA + BY_NOTE, f"remove: {BY_NOTE}"),
        (INDEXED_SCHEMA + GAINED_TRIGGER, f"remove: {GAINED_TRIGGER}"),
        (INDEXED_SCHEMA.replace(BY_VALUE, ""), f"add: {BY_VALUE}"),
        (INDEXED_SCHEMA.replace(" ON ", " on "), f"replace index 'by_value' by: {BY_VALUE}"),
        (
            INDEXED_SCHEMA.replace("PRIMARY KEY", "primary key"),
            f"replace table 'items' by: {INDEXED_SCHEMA.partition(';')[0]}",
        ),
    ],
)
def test_edited_schema_is_refused_whatever_messages_have_changed(tmp_path, edited_schema, expected_edit, script):
    outcome = apply_statements(State(ScriptRunner(INDEXED_SCHEMA), tmp_path / "state"), 1, script)
    service = follow_refusal(edited_schema, tmp_path / "state", expected_edit)
    assert apply_statements(State(service, tmp_path / "replayed"), 1, script) == outcome
    state = State(service, tmp_path / "state")
    assert apply_statements(state, 2).state_digest == outcome.state_digest
    check_copies(tmp_path, service, state, 2)


@pytest.mark.parametrize("has_format_1", [False, True])
@pytest.mark.parametrize(
    ("edited_schema", "expected_edit"),
    [
        (TRIGGER_SCHEMA.replace("'phone'", "'other'"), f"replace trigger 'phone' by: {PHONE_TRIGGER}"),
        (TRIGGER_SCHEMA.replace(MAIL_TRIGGER, "") + MAIL_TRIGGER, "create each trigger in this order: mail, phone"),
    ],
)
def test_edited_or_reordered_trigger_is_refused(tmp_path, edited_schema, expected_edit, has_format_1):
    if has_format_1:
        with pytest.raises(SchemaMismatchError):
            upgrade_trigger_database(tmp_path / "state", "", ScriptRunner(edited_schema))
    else:
        State(ScriptRunner(TRIGGER_SCHEMA), tmp_path / "state")
    service = follow_refusal(edited_schema, tmp_path / "state", expected_edit)
    assert apply_statements(State(service, tmp_path / "state"), 1).state_digest == bytes(32)


UNIQUE_INDEX = BY_VALUE.replace("INDEX", "UNIQUE INDEX")


@pytest.mark.parametrize(
    ("schema", "script", "expected_edit"),
    [
        (f"{StatementRunner.schema}; {GAINED_TRIGGER}", "", f"remove: {GAINED_TRIGGER}"),
        (
            StatementRunner.schema.replace("CREATE TRIGGER", f"{GAINED_TRIGGER}; CREATE TRIGGER"),
            "",
            f"remove: {GAINED_TRIGGER}",
        ),
        (f"{StatementRunner.schema}; {UNIQUE_INDEX}", "", f"remove: {UNIQUE_INDEX}"),
        (StatementRunner.schema, BY_VALUE, f"add: {BY_VALUE}"),
    ],
)
def test_released_database_opens_with_its_digest_after_the_required_edit(tmp_path, schema, script, expected_edit):
    path = create_released_database(tmp_path, script)
    state = State(service := follow_refusal(schema, path, expected_edit), path)
    assert encode_snapshot(state) == (RELEASED_DIRECTORY / "snapshot").read_bytes()
    assert apply_statements(state, 2).state_digest.hex() == (RELEASED_DIRECTORY / "digest").read_text()
    assert describe_state(check_copies(tmp_path, service, state, 2)) == describe_state(state)


def test_refusal_also_names_the_added_column_that_an_unrecorded_index_needs(tmp_path):
    path = create_released_database(tmp_path, f"ALTER TABLE items ADD COLUMN note; {BY_NOTE}")
    table_edit = "replace table 'items' by: CREATE TABLE items (key PRIMARY KEY, value, note) WITHOUT ROWID"
    service = follow_refusal(StatementRunner.schema, path, table_edit, f"add: {BY_NOTE}")
    check_copies(tmp_path, service, State(service, path), 1)


@pytest.mark.parametrize("earlier_script", ["", "CREATE TABLE earlier (key PRIMARY KEY) WITHOUT ROWID"])
@pytest.mark.parametrize(
    "lost_statement",
    [
        "SELECT 1",
        "ALTER TABLE items ADD COLUMN other",
        "ALTER TABLE items RENAME value TO other",
        "DROP INDEX by_value",
    ],
)
def test_undone_block_restores_a_released_index_that_it_changed(tmp_path, earlier_script, lost_statement):
    path = create_released_database(tmp_path, BY_VALUE)
    state = State(follow_refusal(StatementRunner.schema, path, f"add: {BY_VALUE}"), path)
    apply_statements(state, 2, earlier_script)
    expected = describe_state(state)
    assert BY_VALUE.encode() in expected[1]
    lost_part = ["CREATE TABLE lost (key PRIMARY KEY) WITHOUT ROWID", "INSERT OR ROLLBACK INTO lost VALUES (NULL)"]
    with pytest.raises(OSError):
        apply_statements(state, 3, lost_statement, *lost_part, "SELECT 'fail'")
    apply_statements(state, 3, "SELECT 2")
    assert describe_state(state) == expected


def test_released_database_with_a_corrupt_index_opens_only_after_its_table_is_replaced(tmp_path):
    script = f"PRAGMA recursive_triggers = ON; {TABLE.replace('items', 'cards')} {KEEP_TRIGGER('')} {COLLISION}"
    path = create_released_database(tmp_path, script.replace("items", "cards"))
    assert "corrupt index of table 'cards'" in str(expect_refusal(StatementRunner.schema, path, ValueError))
    run_script(
        path,
        TABLE.partition(";")[0].replace("items", "copied_cards")
        + "; INSERT OR IGNORE INTO copied_cards SELECT owner, key, value, note FROM cards; DROP TABLE cards",
    )
    copy = check_copies(tmp_path, ScriptRunner(), State(ScriptRunner(), path), 1)
    assert copy.answer_query(b"SELECT owner, value FROM copied_cards") == b"[(1, 1)]"


def test_object_of_another_program_is_refused(tmp_path):
    State(ScriptRunner(INDEXED_SCHEMA), path := tmp_path / "state")
    run_script(path, BY_NOTE)
    assert "index 'by_note'" in str(expect_refusal(INDEXED_SCHEMA, path, ValueError))
    run_script(path, "DROP INDEX by_note")
    State(ScriptRunner(INDEXED_SCHEMA), path)


def test_statistics_of_a_released_database_are_dropped_as_by_a_restore(tmp_path):
    state = State(ScriptRunner(), create_released_database(tmp_path, "ANALYZE"))
    restored = State(ScriptRunner(), tmp_path / "restored")
    restored.restore_snapshot(1, io.BytesIO(encode_snapshot(state)))
    assert describe_state(restored) == describe_state(state)


def test_other_sqlite_version_is_refused_only_if_it_reads_other_values(tmp_path, monkeypatch):
    path, stored_version = tmp_path / "state", sqlite3.sqlite_version
    outcome = apply_statements(State(ScriptRunner(INDEXED_SCHEMA), path), 1, "INSERT INTO items VALUES (1, 2, 3)")
    monkeypatch.setattr(sqlite3, "sqlite_version", "9.0.0")
    # This stands for a version that converts a stored value when it reads it.
    run_script(path, "UPDATE items SET note = '3'")
    error = expect_refusal(INDEXED_SCHEMA, path, ValueError)
    assert f"SQLite 9.0.0 reads other values from {path} than SQLite {stored_version}" in str(error)
    run_script(path, "UPDATE items SET note = 3")
    assert apply_statements(State(ScriptRunner(INDEXED_SCHEMA), path), 2).state_digest == outcome.state_digest
