"""How `initialize_state` and the pragmas affect later starts, restores and the runtime version."""

import contextlib
import sqlite3

import pytest
from test_model import dump_database
from test_refusals import BY_NOTE, expect_refusal, run_script
from test_sql import INDEXED_SCHEMA, ScriptRunner, check_copies
from test_state import apply_statements

from stockade_service import SchemaMismatchError
from stockade_service.state import State

FORMAT_2_SCRIPT = """
    DROP TABLE stockade_metadata; DROP TABLE stockade_outcomes; CREATE VIEW stockade_sentinel AS SELECT 1
"""
INITIAL_ROW = "INSERT INTO items VALUES (1, 2, 3)"


class ScriptImporter(ScriptRunner):
    """Its `initialize_state` runs the SQL in a file."""

    def __init__(self, script_path):
        super().__init__(INDEXED_SCHEMA)
        self.script_path = script_path

    def initialize_state(self, database):
        database.executescript(self.script_path.read_text())


def create_database(directory, initial_script, has_format_2):
    (directory / "initial.sql").write_text(initial_script)
    service = ScriptImporter(directory / "initial.sql")
    outcome = apply_statements(State(service, directory / "state"), 1)
    if has_format_2:
        run_script(directory / "state", FORMAT_2_SCRIPT)
    return service, outcome


@pytest.mark.parametrize("has_format_2", [False, True])
def test_restart_does_not_repeat_an_initialization_that_only_inserts_rows(tmp_path, has_format_2):
    service, expected = create_database(tmp_path, INITIAL_ROW, has_format_2)
    service.script_path.unlink()
    for height in (2, 3):
        assert apply_statements(State(service, tmp_path / "state"), height) == expected


@pytest.mark.parametrize("has_format_2", [False, True])
def test_objects_of_the_initialization_are_compared_at_a_restart(tmp_path, has_format_2):
    service, _ = create_database(tmp_path, BY_NOTE, has_format_2)
    service.script_path.write_text(BY_NOTE.replace("(note)", "(note DESC)"))
    with pytest.raises(SchemaMismatchError, match="replace index 'by_note'"):
        State(service, tmp_path / "state")

    service.script_path.unlink()
    expected_bytes = dump_database(tmp_path / "state")
    with pytest.raises(FileNotFoundError, match="temporary database"):
        State(service, tmp_path / "state")
    assert dump_database(tmp_path / "state") == expected_bytes

    service.script_path.write_text(BY_NOTE)
    check_copies(tmp_path, service, State(service, tmp_path / "state"), 1)


def test_conversion_finds_an_object_of_the_initialization_that_a_message_dropped(tmp_path):
    service, _ = create_database(tmp_path, BY_NOTE, has_format_2=False)
    expected = apply_statements(state := State(service, tmp_path / "state"), 2, "DROP INDEX by_note")
    run_script(tmp_path / "state", FORMAT_2_SCRIPT)
    converted = State(service, tmp_path / "state")
    assert converted.describe_runtime() == state.describe_runtime()
    assert apply_statements(converted, 3, "DROP INDEX by_value; CREATE INDEX by_value ON items (value)") == expected


@pytest.mark.parametrize(("stored", "edited"), [("UTF-8", "UTF-16le"), ("UTF-16le", "UTF-8")])
def test_edited_encoding_is_refused(tmp_path, stored, edited):
    """A new database would restore the bytes of each text as other characters, with the same digest."""
    State(ScriptRunner(f"PRAGMA encoding = '{stored}'; {INDEXED_SCHEMA}"), path := tmp_path / "state")
    with contextlib.closing(sqlite3.connect(path)) as database:
        assert database.execute("PRAGMA encoding").fetchall() == [(stored,)]
    error = expect_refusal(f"PRAGMA encoding = '{edited}'; {INDEXED_SCHEMA}", path, ValueError)
    assert f"PRAGMA encoding = '{stored}'" in str(error)


@pytest.mark.parametrize(
    ("pragma", "is_same_runtime"),
    [
        ("cache_size = 100", True),
        ("user_version = 2", True),
        ("foreign_keys = OFF", True),
        ("foreign_keys = ON", False),
        ("encoding = 'UTF-16'", False),
        ("case_sensitive_like = ON", False),
        ("reverse_unordered_selects = ON", False),
    ],
)
def test_runtime_covers_the_pragmas_that_change_answers(tmp_path, pragma, is_same_runtime):
    unedited = State(ScriptRunner(INDEXED_SCHEMA), tmp_path / "unedited")
    edited = State(ScriptRunner(f"PRAGMA {pragma}; {INDEXED_SCHEMA}"), tmp_path / "edited")
    assert (edited.describe_runtime() == unedited.describe_runtime()) is is_same_runtime


@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16le", "UTF-16be"])
@pytest.mark.parametrize("script", ["", "CREATE TABLE größe (key PRIMARY KEY) WITHOUT ROWID"])
def test_restore_and_undone_block_keep_text_in_every_encoding(tmp_path, encoding, script):
    service = ScriptRunner(f"PRAGMA encoding = '{encoding}'; {INDEXED_SCHEMA}")
    state = State(service, tmp_path / "state")
    rows = "('é', '', x'00ff'), ('a' || char(0, 65279, 128512), char(65279) || 'text', 1)"
    outcome = apply_statements(state, 1, f"INSERT INTO items VALUES {rows}; {script}")
    expected = state.answer_query(b"SELECT * FROM items")

    with pytest.raises(OSError):
        apply_statements(state, 2, INITIAL_ROW, INITIAL_ROW.replace("INSERT", "INSERT OR ROLLBACK"), "SELECT 'fail'")
    assert apply_statements(state, 2).state_digest == outcome.state_digest
    for copy in (state, check_copies(tmp_path, service, state, 2)):
        assert copy.answer_query(b"SELECT * FROM items") == expected


def test_refusal_names_a_table_whose_edit_format_2_has_recorded(tmp_path):
    """With foreign keys, format 2 recorded the successors of an altered table as the edited `schema` had them."""
    State(ScriptRunner(INDEXED_SCHEMA), path := tmp_path / "state")
    edited_schema = INDEXED_SCHEMA.replace("note)", "note NOT NULL)")
    record = f"INSERT INTO stockade_schema VALUES (0, 'table', 'items', '{edited_schema.partition(';')[0]}')"
    run_script(path, f"{FORMAT_2_SCRIPT}; {record}")
    error = str(expect_refusal(edited_schema, path, ValueError))
    assert "table 'items'" in error and "edit of `schema`" in error and "let a message" in error
