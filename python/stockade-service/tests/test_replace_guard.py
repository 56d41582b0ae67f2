"""No REPLACE whose delete a trigger suppresses or undoes corrupts an index."""

import io
import random
import sqlite3

import pytest
from test_sql import REFUSAL_PREFIX, ScriptRunner, check_copies
from test_state import apply_statements, encode_snapshot

from stockade_service.state import State

TABLE = """
    CREATE TABLE items (owner, key, value NOT NULL UNIQUE, note, PRIMARY KEY (owner, key)) WITHOUT ROWID;
    INSERT INTO items VALUES (1, 1, 1, 0), (2, 2, 2, 0);
"""
KEEP_TRIGGER = "CREATE TRIGGER keep_rows BEFORE DELETE ON items BEGIN {} SELECT RAISE(IGNORE); END;".format
COLLISION = "UPDATE OR REPLACE items SET value = 1 WHERE owner = 2;"


class ErrorCollector(ScriptRunner):
    """Runs each line of a message, and returns the errors."""

    def apply_message(self, database, message):
        errors = []
        for statement in message.payload.decode().splitlines():
            try:
                database.execute(statement)
            except (sqlite3.IntegrityError, sqlite3.OperationalError) as error:
                errors.append(str(error))
        return "; ".join(errors).encode()


@pytest.mark.parametrize("column", ["value", "owner", "key"])
def test_guard_covers_an_index_without_nullable_columns_and_scans_no_table(tmp_path, column):
    service = ErrorCollector(f"{TABLE} {KEEP_TRIGGER('')} CREATE UNIQUE INDEX by_column ON items ({column})")
    state = State(service, tmp_path / "state")
    assert b"refuses this UPDATE" in apply_statements(state, 1, COLLISION.replace("value", column)).results[0]
    assert not state._database.unguarded_tables
    check_copies(tmp_path, service, state, 1)


def test_soft_delete_is_accepted_and_scans_no_table(tmp_path):
    service = ErrorCollector(TABLE + KEEP_TRIGGER("UPDATE items SET note = note + 1 WHERE owner = OLD.owner;"))
    state = State(service, tmp_path / "state")
    script = "UPDATE OR IGNORE items SET value = 1\nDELETE FROM items\nUPDATE OR REPLACE items SET value = value + 2"
    assert apply_statements(state, 1, script).results == [b""]
    assert not state._database.unguarded_tables
    assert state.answer_query(b"SELECT value, note FROM items") == b"[(3, 1), (4, 1)]"


@pytest.mark.parametrize(
    ("objects", "script"),
    [
        ("", f"{KEEP_TRIGGER('')}\n{COLLISION}\nDROP TRIGGER keep_rows\nALTER TABLE items RENAME TO renamed"),
        (
            "CREATE VIEW skip AS SELECT 1; CREATE TRIGGER keep BEFORE DELETE ON items BEGIN SELECT * FROM skip; END",
            f"DROP VIEW skip\nCREATE VIEW skip AS SELECT RAISE(IGNORE)\n{COLLISION}\nDROP VIEW skip",
        ),
        (
            KEEP_TRIGGER("UPDATE items SET note = 1;")
            + "CREATE TRIGGER keep_notes BEFORE UPDATE OF note ON items BEGIN SELECT RAISE(IGNORE); END",
            COLLISION,
        ),
        (KEEP_TRIGGER(""), f"CREATE TEMP TRIGGER audit BEFORE DELETE ON items BEGIN SELECT 1; END\n{COLLISION}"),
        (
            f"""{KEEP_TRIGGER("")}
            CREATE TABLE cards (key PRIMARY KEY REFERENCES items (value) ON UPDATE CASCADE) WITHOUT ROWID;
            CREATE TRIGGER keep_cards AFTER UPDATE ON cards BEGIN SELECT RAISE(FAIL, 'read-only'); END;
            INSERT INTO cards VALUES (2)""",
            COLLISION,
        ),
    ],
    ids=["renamed_table", "dropped_view", "ignored_nested_update", "temporary_trigger", "failed_foreign_key_action"],
)
def test_corruption_that_the_guard_cannot_decide_rejects_its_message(tmp_path, objects, script):
    state = State(service := ErrorCollector(f"PRAGMA foreign_keys = ON; {TABLE} {objects}"), tmp_path / "state")
    refusal, result = apply_statements(state, 1, script, "SELECT 1").results
    assert refusal.startswith(REFUSAL_PREFIX) and result == b""
    check_copies(tmp_path, service, state, 1)


@pytest.mark.parametrize(
    "trigger_index", [100, pytest.param(0, marks=pytest.mark.xfail(strict=True, raises=AssertionError))]
)
def test_block_with_a_corrupting_message_does_not_scan_the_table_per_message(tmp_path, trigger_index):
    state, statements = State(ErrorCollector(TABLE), tmp_path / "state"), []
    state._database.set_trace_callback(statements.append)
    block = ["UPDATE items SET note = note + 1"] * 100
    block.insert(trigger_index, KEEP_TRIGGER(""))
    assert apply_statements(state, 1, *block, COLLISION).results[-1].startswith(REFUSAL_PREFIX)
    assert 0 < sum("integrity_check" in statement for statement in statements) < 20


@pytest.mark.parametrize("timing", ["AFTER", "BEFORE"])
def test_update_whose_own_trigger_runs_an_ignored_delete_is_accepted(tmp_path, timing):
    trigger = f"CREATE TRIGGER delete_child {timing} UPDATE ON items BEGIN DELETE FROM items WHERE owner = 2; END;"
    state = State(ErrorCollector(TABLE + KEEP_TRIGGER("") + trigger), tmp_path / "state")
    assert apply_statements(state, 1, "UPDATE items SET note = 1 WHERE owner = 1").results == [b""]


DELETING_TRIGGER = "CREATE TRIGGER delete_child BEFORE UPDATE ON items BEGIN DELETE FROM {} WHERE owner = 2; END".format


@pytest.mark.parametrize(
    ("objects", "script"),
    [
        *[(DELETING_TRIGGER(name), "") for name in ("items", '"Items"', "[items]", "`items`", "/* table */ 'items'")],
        ("", DELETING_TRIGGER("items")),
        (
            DELETING_TRIGGER("items"),
            "ALTER TABLE items RENAME TO renamed\nUPDATE renamed SET note = 0\nALTER TABLE renamed RENAME TO items",
        ),
        (
            """CREATE TABLE cards (key PRIMARY KEY REFERENCES items (value) ON UPDATE CASCADE) WITHOUT ROWID;
            CREATE TRIGGER delete_items AFTER UPDATE ON cards BEGIN DELETE FROM items WHERE owner = 2; END;
            INSERT INTO cards VALUES (1)""",
            "",
        ),
        (
            """CREATE TABLE decks (key PRIMARY KEY) WITHOUT ROWID; INSERT INTO decks VALUES (1);
            ALTER TABLE items ADD deck REFERENCES decks ON DELETE CASCADE; UPDATE items SET deck = 1 WHERE owner = 2;
            CREATE TRIGGER replace_deck BEFORE UPDATE ON items BEGIN REPLACE INTO decks VALUES (1); END""",
            "",
        ),
    ],
)
def test_scan_tells_a_nested_ignored_delete_from_that_of_a_replace(tmp_path, objects, script):
    service = ErrorCollector(f"PRAGMA foreign_keys = ON; {TABLE} {KEEP_TRIGGER('')} {objects}")
    state = State(service, tmp_path / "state")
    block = [f"{script}\nUPDATE items SET value = 3 WHERE owner = 1", COLLISION.replace("= 1", "= 3")]
    result, refusal = apply_statements(state, 1, *block).results
    assert result == b"" and refusal.startswith(REFUSAL_PREFIX)
    assert state.answer_query(b"SELECT owner, value FROM items ORDER BY owner") == b"[(1, 3), (2, 2)]"
    assert state.answer_query(b"PRAGMA integrity_check") == b"[('ok',)]"
    check_copies(tmp_path, service, state, 1)


@pytest.mark.parametrize(
    ("objects", "script"), [("", KEEP_TRIGGER("")), (KEEP_TRIGGER("") + DELETING_TRIGGER("items"), "")]
)
def test_upsert_on_an_index_that_its_message_has_corrupted_rejects_that_message(tmp_path, objects, script):
    state = State(service := ErrorCollector(TABLE + objects), tmp_path / "state")
    script += """
        UPDATE OR REPLACE items SET owner = 1, key = 1 WHERE owner = 2
        UPDATE items SET owner = 3
        INSERT INTO items VALUES (4, 4, 1, 0) ON CONFLICT DO UPDATE SET note = 1
    """
    refusal, result = apply_statements(state, 1, script, "SELECT 1").results
    assert refusal.startswith(REFUSAL_PREFIX) and result == b""
    check_copies(tmp_path, service, state, 1)


class HistoryGenerator(random.Random):
    def create_write(self):
        column, other = self.choices("abcd", k=2)
        values, resolution = self.choices("1234", k=4), self.choice(["", "OR IGNORE", "OR FAIL", *["OR REPLACE"] * 3])
        insert = f"INSERT {resolution} INTO items VALUES ({', '.join(values)})"
        update = f"UPDATE {resolution} items SET {column} = {values[0]} WHERE {other} {self.choice('=<>')} {values[1]}"
        upsert = f"{insert} ON CONFLICT DO UPDATE SET {column} = excluded.{other}"
        return self.choice([insert, upsert, update, update, update, f"DELETE FROM items WHERE {column} = {values[0]}"])

    def create_trigger(self, name, kind="TRIGGER"):
        event = self.choice(["BEFORE DELETE"] * 4 + ["AFTER DELETE", "BEFORE UPDATE", "AFTER UPDATE"])
        soft_delete = "UPDATE items SET d = 4 WHERE (a, b) = (OLD.a, OLD.b) AND d != 4"
        reinsertion = "INSERT INTO items VALUES (OLD.a, OLD.b, OLD.c, OLD.d)"
        write = self.choice(["SELECT 1"] * 4 + [soft_delete, reinsertion, self.create_write()])
        condition = self.choice(["0", "1", "OLD.a > 1", "OLD.c < 3"])
        return f"CREATE {kind} {name} {event} ON items BEGIN {write}; SELECT RAISE(IGNORE) WHERE {condition}; END"

    def create_index(self, name):
        terms = ", ".join(self.choices([*"abcdcd", "c + 0", "d COLLATE NOCASE DESC"], k=self.choice([1, 1, 2])))
        kind, predicate = self.choice(["", "UNIQUE", "UNIQUE"]), self.choice(["", "", "WHERE d > 1"])
        return f"CREATE {kind} INDEX {name} ON items ({terms}) {predicate}"

    def create_schema(self):
        columns = [f"{name} {self.choice(['', 'TEXT', 'INTEGER'])} {self.choice(['', 'NOT NULL'])}" for name in "abcd"]
        key = f"PRIMARY KEY ({self.choice(['a', 'a, b', 'b DESC, a', 'a, b, c'])})"
        foreign_key = ", UNIQUE (c), FOREIGN KEY (d) REFERENCES items (c) ON UPDATE CASCADE ON DELETE CASCADE"
        constraint = self.choice(["", ", UNIQUE (c) ON CONFLICT REPLACE", foreign_key])
        return f"""
            PRAGMA recursive_triggers = ON; PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = {self.choice("01")};
            CREATE TABLE items ({", ".join(columns)}, {key} {constraint}) WITHOUT ROWID;
            INSERT INTO items VALUES (1, 1, 1, 1), (2, 2, 2, 2), (3, 3, 3, 3);
            {self.create_index("first_index")}; {self.create_trigger("first_trigger")};
            {self.create_trigger("second_trigger")}
        """.replace("TEXT", "" if constraint == foreign_key else "TEXT")

    def create_statements(self):
        if self.random() < 0.85:
            return self.create_write()
        renamed_statements = self.create_statements().replace("items", "renamed")
        return self.choice(
            [
                f"DROP INDEX second_index\n{self.create_index('second_index')}",
                self.create_trigger("second_trigger"),
                "DROP TRIGGER second_trigger",
                f"ALTER TABLE items RENAME TO renamed\n{renamed_statements}\nALTER TABLE renamed RENAME TO items",
                self.create_trigger("temporary_trigger", "TEMP TRIGGER"),
            ]
        )


@pytest.mark.parametrize("seed", range(100))
def test_random_history_keeps_indexes_intact_and_a_restored_state_equal(tmp_path, seed):
    generator = HistoryGenerator(seed)
    service = ErrorCollector(generator.create_schema())
    state, copy = (State(service, tmp_path / name) for name in ("state", "copy"))
    for replica in (state, copy):
        replica._database.setlimit(sqlite3.SQLITE_LIMIT_TRIGGER_DEPTH, 6)
    for height in range(1, 9):
        block = ["\n".join(generator.create_statements() for _ in range(generator.choice([1, 4]))) for _ in range(4)]
        assert apply_statements(state, height, *block) == apply_statements(copy, height, *block)
        assert state.answer_query(b"PRAGMA integrity_check") == b"[('ok',)]"
        copy.restore_snapshot(height, io.BytesIO(encode_snapshot(state)))
