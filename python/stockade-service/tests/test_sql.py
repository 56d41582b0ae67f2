"""Whatever SQL a service runs, its block is applied whole, and snapshots and the digest cover the result."""

import contextlib
import io
import random
import shutil
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from test_state import StatementRunner, apply_statements, encode_snapshot

from stockade_service import Message, RejectionError
from stockade_service.digest import hash_row, sum_hashes
from stockade_service.state import State

RELEASED_DIRECTORY = Path(__file__).parent / "data/66b9789"
# Since SQLite 3.44, the earlier rows read the default of an added column with its affinity, and STRICT checks its type.
CONVERTS_DEFAULTS = sqlite3.sqlite_version_info >= (3, 44)
NEEDS_UNCONVERTED_DEFAULTS = pytest.mark.skipif(CONVERTS_DEFAULTS, reason="this SQLite cannot create the tested rows")
CASCADE_SCHEMA = """
    PRAGMA foreign_keys = ON;
    CREATE TABLE owners (key PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE cards (key PRIMARY KEY REFERENCES owners ON DELETE CASCADE) WITHOUT ROWID;
"""


class ScriptRunner(StatementRunner):
    def __init__(self, schema=StatementRunner.schema):
        self.schema = schema

    def apply_message(self, database, message):
        try:
            database.executescript(message.payload.decode())
        except sqlite3.IntegrityError:
            if b"ignore" not in message.payload:
                raise RejectionError("conflict") from None
            database.execute("INSERT INTO items VALUES ('after the conflict', 0)")
        if b"fail" in message.payload:
            raise OSError("as requested")
        return b"done"


def check_copies(directory, service, state, height):
    """A restarted, a new and an outdated replica agree with `state`, which has applied `height`."""
    snapshot, digest = encode_snapshot(state), apply_statements(state, height + 1).state_digest
    assert apply_statements(State(service, directory / "state"), height + 2).state_digest == digest
    copy = State(service, directory / "copy")
    for statement in ["SELECT 1", "CREATE TABLE outdated (key PRIMARY KEY) WITHOUT ROWID"]:
        apply_statements(copy, copy.bind_group(b"")[0] + 1, statement)
        copy.restore_snapshot(height, io.BytesIO(snapshot))
        assert encode_snapshot(copy) == snapshot
        assert apply_statements(copy, height + 1).state_digest == digest
    return copy


@pytest.mark.parametrize("script", ["DELETE FROM items", "BEGIN; DELETE FROM items; COMMIT"])
def test_commit_of_a_service_does_not_end_the_block(tmp_path, script):
    state = State(ScriptRunner(), tmp_path / "state")
    with pytest.raises(OSError):
        apply_statements(state, 1, script, "INSERT INTO items VALUES (1, 'fail')")
    assert state.bind_group(b"")[0] == 0
    assert apply_statements(state, 1, script, "INSERT INTO items VALUES (2, 2)").results == [b"done"] * 2
    assert state.answer_query(b"SELECT * FROM items") == b"[(2, 2)]"


def test_rollback_conflict_rejects_only_its_message(tmp_path):
    service = ScriptRunner("CREATE TABLE items (key PRIMARY KEY, value) WITHOUT ROWID")
    state = State(service, tmp_path / "state")
    insert = "INSERT OR ROLLBACK INTO items VALUES ({}, '{}')".format
    outcome = apply_statements(state, 1, insert(1, "a"), insert(1, "b"), insert(2, "c"), insert(2, "ignore"))
    assert outcome.results == [
        b"done",
        b"rejected: conflict",
        b"done",
        b"rejected: UNIQUE constraint failed: items.key",
    ]
    assert state.answer_query(b"SELECT * FROM items") == b"[(1, 'a'), (2, 'c')]"
    check_copies(tmp_path, service, state, 1)


@pytest.mark.parametrize(
    ("script", "query", "expected"),
    [
        ("CREATE TABLE new (key PRIMARY KEY) WITHOUT ROWID; INSERT INTO new VALUES (7)", "new", [(7,)]),
        ("ALTER TABLE items ADD COLUMN extra; UPDATE items SET extra = 3", "items", [(1, 2, 3)]),
        ("ALTER TABLE items ADD COLUMN extra TEXT DEFAULT TRUE", "items", [(1, 2, "1")]),
        ("ALTER TABLE items RENAME TO new; INSERT INTO new VALUES (3, 4)", "new", [(1, 2), (3, 4)]),
        ("DROP TABLE items; CREATE TABLE items (key PRIMARY KEY, value) WITHOUT ROWID", "items", []),
        ("CREATE VIEW new AS SELECT value FROM items; CREATE INDEX by_value ON items (value)", "new", [(2,)]),
        ('DROP TABLE items; DROP TABLE "odd ""name\'"', "pragma_table_info('items')", []),
        ('DROP TRIGGER "stockade items INSERT NEW"; INSERT INTO items VALUES (3, 4)', "items", [(1, 2), (3, 4)]),
    ],
)
def test_schema_change_of_a_message_is_part_of_the_state(tmp_path, script, query, expected):
    state = State(ScriptRunner(), tmp_path / "state")
    first_digest = apply_statements(state, 1, "INSERT INTO items VALUES (1, 2)").state_digest
    assert apply_statements(state, 2, script).state_digest != first_digest
    copy = check_copies(tmp_path, ScriptRunner(), state, 2)
    assert copy.answer_query(f"SELECT * FROM {query}".encode()) == repr(expected).encode()


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        ("ROLLBACK", "ROLLBACK instead of RejectionError"),
        ("RELEASE stockade_message", "changing stockade_message"),
        ("UPDATE stockade_progress SET height = 9", "changing stockade_progress"),
        ("ATTACH ':memory:' AS other", "ATTACH"),
        ("PRAGMA user_version = 3", "PRAGMA user_version"),
        ("CREATE TABLE new (key)", "'new' must be WITHOUT ROWID"),
    ],
)
def test_state_that_snapshots_would_omit_fails_the_block(tmp_path, script, cause):
    state = State(ScriptRunner(), tmp_path / "state")
    with pytest.raises((sqlite3.NotSupportedError, ValueError), match=cause):
        apply_statements(state, 1, "INSERT INTO items VALUES (1, 2)", script)
    assert (state.bind_group(b"")[0], state.answer_query(b"SELECT * FROM items")) == (0, b"[]")


def test_every_value_survives_a_snapshot(tmp_path):
    types = ["", "TEXT", "REAL", "INTEGER", "NUMERIC", "BLOB"]
    service = ScriptRunner(
        f"CREATE TABLE items (key PRIMARY KEY, {', '.join(f'c{t} {t}' for t in types)}) WITHOUT ROWID"
    )
    values = ["CAST(x'61eda0bd' AS TEXT)", "CAST(x'610062' AS TEXT)", "x'ff00'", "x''", "''"]
    values += ["'é😀'", "'12'", "3", "3.0", "-0.0", "0.1", "9e999", "9223372036854775807", "NULL"]
    state = State(service, tmp_path / "state")
    rows = (f"INSERT INTO items VALUES ({key}{f', {value}' * len(types)})" for key, value in enumerate(values))
    apply_statements(state, 1, *rows, "UPDATE items SET key = key + 100")
    query = f"SELECT {', '.join(f'typeof(c{t}), hex(c{t})' for t in types)} FROM items".encode()
    assert check_copies(tmp_path, service, state, 1).answer_query(query) == state.answer_query(query)


@pytest.mark.parametrize("statement", ["DELETE FROM owners WHERE key = 1", "DROP TABLE owners"])
def test_pragma_of_the_schema_holds_after_a_restart_and_a_restore(tmp_path, statement):
    service = ScriptRunner(CASCADE_SCHEMA)
    state = State(service, tmp_path / "state")
    apply_statements(state, 1, "INSERT INTO owners VALUES (1); INSERT INTO cards VALUES (1)")
    copy, state = check_copies(tmp_path, service, state, 1), State(service, tmp_path / "state")
    for replica, height in [(state, 4), (copy, 3)]:
        apply_statements(replica, height, statement)
        assert replica.answer_query(b"SELECT * FROM cards") == b"[]"
    check_copies(tmp_path, service, state, 4)


@pytest.mark.parametrize(
    ("schema", "cause"),
    [
        ("PRAGMA recursive_triggers = OFF", "the library needs ON"),
        (CASCADE_SCHEMA.replace("CASCADE", "CASCADE DEFERRABLE INITIALLY DEFERRED"), "deferred foreign key"),
        (
            StatementRunner.schema
            + "; CREATE TRIGGER count AFTER UPDATE ON items BEGIN UPDATE items SET value = 1; END",
            "trigger 'count' fires itself",
        ),
    ],
)
def test_schema_whose_meaning_would_change_is_refused(tmp_path, schema, cause):
    with pytest.raises(ValueError, match=cause):
        State(ScriptRunner(schema), tmp_path / "state")


def test_digest_covers_the_blocks_of_another_process(tmp_path):
    first, second = (State(ScriptRunner(), tmp_path / "state") for _ in range(2))
    digest = apply_statements(first, 1, "INSERT INTO items VALUES (1, 2)").state_digest
    second.answer_query(b"DELETE FROM items")
    assert apply_statements(second, 2).state_digest == digest


def test_blocks_are_applied_while_a_snapshot_is_read(tmp_path):
    state = State(ScriptRunner(), tmp_path / "state")
    apply_statements(state, 1, "INSERT INTO items VALUES (1, 2)")
    expected, lines = encode_snapshot(state), state.stream_snapshot()
    header = next(lines)
    apply_statements(state, 2, "DELETE FROM items")
    assert header + b"".join(lines) == expected


def test_query_delays_no_block_and_ends_when_it_is_cancelled(tmp_path):
    state, has_started, is_cancelled = State(ScriptRunner(), tmp_path / "state"), threading.Event(), threading.Event()

    def check_activity():
        has_started.set()
        return not is_cancelled.is_set()

    endless = b"WITH n(i) AS (SELECT 1 UNION ALL SELECT i FROM n, json_each('[1]')) SELECT count(*) FROM n"
    with ThreadPoolExecutor() as executor:
        query = executor.submit(state.answer_query, endless, check_activity)
        try:
            assert has_started.wait(60)
            executor.submit(apply_statements, state, 1).result(60)
        finally:
            is_cancelled.set()
        with pytest.raises(sqlite3.OperationalError, match="interrupted"):
            query.result(60)


def test_released_database_and_snapshot_keep_their_digest(tmp_path):
    snapshot = (RELEASED_DIRECTORY / "snapshot").read_bytes()
    state = State(ScriptRunner(), shutil.copy(RELEASED_DIRECTORY / "database", tmp_path / "state"))
    assert encode_snapshot(state) == snapshot
    assert apply_statements(state, 2).state_digest.hex() == (RELEASED_DIRECTORY / "digest").read_text()
    check_copies(tmp_path, ScriptRunner(), state, 2)


def test_table_that_a_message_created_in_a_released_database_is_kept(tmp_path):
    path = shutil.copy(RELEASED_DIRECTORY / "database", tmp_path / "state")
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript("CREATE TABLE new (key PRIMARY KEY) WITHOUT ROWID; INSERT INTO new VALUES (7)")
    copy = check_copies(tmp_path, ScriptRunner(), State(ScriptRunner(), path), 1)
    assert copy.answer_query(b"SELECT * FROM new") == b"[(7,)]"


BOOLEAN_DEFAULT_SCRIPT = """
    ;CREATE TABLE flags (key PRIMARY KEY) WITHOUT ROWID;
    INSERT INTO flags VALUES (1);
    ALTER TABLE flags ADD COLUMN is_set TEXT DEFAULT TRUE;
"""


@pytest.mark.parametrize("origin", ["schema", "released_message", "recreated_table"])
def test_restore_keeps_a_boolean_default_of_a_text_column(tmp_path, origin):
    service = ScriptRunner(StatementRunner.schema + (BOOLEAN_DEFAULT_SCRIPT if origin != "released_message" else ""))
    if origin == "released_message":
        path = shutil.copy(RELEASED_DIRECTORY / "database", tmp_path / "state")
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.executescript(BOOLEAN_DEFAULT_SCRIPT)
    state = State(service, tmp_path / "state")
    height = state.bind_group(b"")[0] + 1
    apply_statements(state, height, "DROP TABLE flags" + BOOLEAN_DEFAULT_SCRIPT if origin == "recreated_table" else "")
    check_copies(tmp_path, service, state, height)


def test_foreign_keys_are_not_turned_on_in_a_released_database(tmp_path):
    path = shutil.copy(RELEASED_DIRECTORY / "database", tmp_path / "state")
    with pytest.raises(ValueError, match="ignored PRAGMA foreign_keys"):
        State(ScriptRunner("PRAGMA foreign_keys = ON;" + StatementRunner.schema), path)


@pytest.mark.parametrize(
    "script",
    [
        "CREATE TABLE new (key PRIMARY KEY) WITHOUT ROWID; CREATE INDEX by_key ON new (key)",
        "CREATE TRIGGER new AFTER DELETE ON items BEGIN SELECT 1; END",
        "ALTER TABLE items ADD COLUMN extra",
        "DROP TRIGGER copy",
        "CREATE TABLE new (key PRIMARY KEY) WITHOUT ROWID; DROP TABLE new",
    ],
)
def test_upgraded_and_replayed_databases_have_the_same_digest(tmp_path, script):
    path = shutil.copy(RELEASED_DIRECTORY / "database", tmp_path / "state")
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(script)
    replayed = State(ScriptRunner(), tmp_path / "replayed")
    replayed.restore_snapshot(0, io.BytesIO((RELEASED_DIRECTORY / "snapshot").read_bytes()))
    assert apply_statements(State(ScriptRunner(), path), 2)[1] == apply_statements(replayed, 1, script)[1]


def test_index_that_the_schema_gained_does_not_change_the_digest(tmp_path):
    service = ScriptRunner(StatementRunner.schema + "; CREATE INDEX by_value ON items (value)")
    upgraded = State(service, shutil.copy(RELEASED_DIRECTORY / "database", tmp_path / "state"))
    created = State(service, tmp_path / "created")
    created.restore_snapshot(1, io.BytesIO((RELEASED_DIRECTORY / "snapshot").read_bytes()))
    for height, script in enumerate(["SELECT 1", "CREATE TABLE new (key PRIMARY KEY) WITHOUT ROWID"], 2):
        assert apply_statements(upgraded, height, script)[1] == apply_statements(created, height, script)[1]
        assert encode_snapshot(upgraded) == encode_snapshot(created)


@pytest.mark.parametrize("name", ["TEMP TABLE scratch", "TABLE temp.scratch"])
def test_temporary_table_lasts_for_one_message(tmp_path, name):
    state = State(ScriptRunner(), tmp_path / "state")
    script = f"CREATE {name} AS SELECT 1, 2; REPLACE INTO items SELECT * FROM scratch"
    assert apply_statements(state, 1, script, script).results == [b"done"] * 2
    check_copies(tmp_path, ScriptRunner(), state, 1)


class CursorKeeper(ScriptRunner):
    def apply_message(self, database, message):
        with database:
            database.execute("INSERT INTO items VALUES (random(), 0), (random(), 0)")
        with contextlib.suppress(KeyError), database:
            database.execute("DELETE FROM items")
            raise KeyError
        rows = database.execute("UPDATE items SET value = value + 1 RETURNING value")
        if next(rows) and message.payload == b"reject":
            raise RejectionError("as requested")
        return b"done"

    def answer_query(self, database, query):
        self.rows = database.execute("SELECT (SELECT count(*) FROM items) FROM items")
        return b"%d" % next(self.rows)


def test_unfinished_cursor_neither_fails_a_block_nor_keeps_an_old_state(tmp_path):
    state = State(CursorKeeper(), tmp_path / "state")
    for height in (1, 2):
        assert apply_statements(state, height, "reject", "accept").results == [b"rejected: as requested", b"done"]
        assert state.answer_query(b"") == b"%d" % (2 * height)


def test_restored_and_original_state_agree_after_another_schema_change(tmp_path):
    service = ScriptRunner(StatementRunner.schema.replace("TRIGGER copy", "TRIGGER items"))
    state = State(service, tmp_path / "state")
    apply_statements(
        state, 1, """ALTER TABLE "odd ""name'" RENAME COLUMN value TO other; INSERT INTO items VALUES (1, 2)"""
    )
    copy, script = check_copies(tmp_path, service, state, 1), "ALTER TABLE items ADD COLUMN extra"
    assert apply_statements(copy, 3, script)[1] == apply_statements(state, 4, script)[1]


def test_snapshot_writes_nothing_to_the_database(tmp_path):
    state = State(ScriptRunner("PRAGMA user_version = 1;" + StatementRunner.schema), tmp_path / "state")
    with contextlib.closing(sqlite3.connect(tmp_path / "state")) as database:
        expected = database.execute("PRAGMA data_version").fetchone()
        encode_snapshot(state)
        assert database.execute("PRAGMA data_version").fetchone() == expected


def test_database_in_memory_is_refused():
    with pytest.raises(ValueError, match="must be a file"):
        State(ScriptRunner(), Path(":memory:"))


ORDER_SCHEMA = """
    PRAGMA foreign_keys = ON;
    CREATE TABLE users (key PRIMARY KEY, mail, phone, credit) WITHOUT ROWID;
    CREATE TABLE events (key PRIMARY KEY, name) WITHOUT ROWID;
"""
ORDERED_OBJECTS = {
    "INDEX": {"mail": "UNIQUE INDEX mail ON users (mail)", "phone": "UNIQUE INDEX phone ON users (phone)"},
    "TRIGGER": {
        name: f"TRIGGER {name} AFTER DELETE ON users "
        f"BEGIN INSERT INTO events SELECT count(*), '{name}' FROM events; END"
        for name in ("mail", "phone")
    },
    "TABLE": {
        name: f"TABLE {name} (key PRIMARY KEY REFERENCES users ON DELETE CASCADE) WITHOUT ROWID; CREATE TRIGGER {name} "
        f"AFTER DELETE ON {name} BEGIN INSERT INTO events SELECT count(*), '{name}' FROM events; END"
        for name in ("mail", "phone")
    },
}


@pytest.mark.parametrize("kind", ORDERED_OBJECTS)
@pytest.mark.parametrize("initial_names", [(), ("mail",), ("phone",), ("mail", "phone")])
@pytest.mark.parametrize("is_one_block", [False, True])
def test_restore_keeps_the_order_of_creation_that_decides_results(tmp_path, kind, initial_names, is_one_block):
    definitions = ORDERED_OBJECTS[kind]
    service = ScriptRunner(ORDER_SCHEMA + "".join(f"CREATE {definitions[name]};" for name in initial_names))
    changes = [] if "phone" in initial_names else [f"CREATE {definitions['phone']}"]
    changes += [f"DROP {kind} IF EXISTS mail", f"CREATE {definitions['mail']}"]
    state, blocks = State(service, tmp_path / "state"), [changes] if is_one_block else [[item] for item in changes]
    for height, block in enumerate(blocks, 1):
        apply_statements(state, height, *block)
    copy = check_copies(tmp_path, service, state, height)
    script = """
        INSERT INTO users VALUES (1, 'a', 1, 0), (2, 'b', 2, 0), (3, 'c', 3, 0);
        INSERT INTO users VALUES (4, 'a', 2, 0) ON CONFLICT DO UPDATE SET credit = 1;
    """
    script += "INSERT INTO mail VALUES (3); INSERT INTO phone VALUES (3);" if kind == "TABLE" else ""
    script += "DELETE FROM users WHERE key = 3; CREATE VIEW later AS SELECT 1"
    assert apply_statements(copy, height + 2, script) == apply_statements(state, height + 3, script)


def generate_definition(generator, kind, name):
    """Most definitions repeat an earlier text, so that only the order of creation distinguishes the objects."""
    variant = "" if generator.random() < 0.8 else " "
    return {
        "TABLE": f'CREATE TABLE "{name}" ({variant}key PRIMARY KEY REFERENCES users ON DELETE CASCADE) WITHOUT ROWID',
        "INDEX": f"CREATE UNIQUE INDEX {name} ON users ({variant}mail)",
        "VIEW": f"CREATE VIEW {name} AS SELECT {variant}1",
        "TRIGGER": f"CREATE TRIGGER {name} AFTER DELETE ON users BEGIN SELECT {variant}1; END",
    }[kind]


@pytest.mark.parametrize("seed", range(12))
def test_restore_keeps_the_order_of_creation_after_random_schema_changes(tmp_path, seed):
    generator, kinds = random.Random(seed), ["TABLE", "INDEX", "VIEW", "TRIGGER"]
    keys = [(kind, f"{kind.lower()}_{number}") for kind in kinds for number in range(4)]
    present_keys = generator.sample(keys, 13)
    service = ScriptRunner(ORDER_SCHEMA + ";".join(generate_definition(generator, *key) for key in present_keys))
    state, copy = State(service, tmp_path / "state"), State(service, tmp_path / "copy")
    query = b"""
        SELECT type, name, sql FROM sqlite_schema WHERE name NOT LIKE '%stockade%'
        ORDER BY type, iif(type = 'view', name, rowid)
    """
    for height in range(1, 41):
        block = []
        for kind, name in generator.choices(keys, k=generator.choice([1, 4, 24])):
            free_key = generator.choice(keys[:4])
            if (kind, name) not in present_keys:
                block.append(generate_definition(generator, kind, name))
                present_keys.append((kind, name))
                continue
            present_keys.remove((kind, name))
            if kind == "TABLE" and free_key not in present_keys and free_key != (kind, name):
                block.append(f"ALTER TABLE {name} RENAME TO {free_key[1]}")
                present_keys.append(free_key)
            else:
                block.append(f"DROP {kind} {name}")
        assert apply_statements(copy, height, *block) == apply_statements(state, height, *block)
        copy.restore_snapshot(height, io.BytesIO(encode_snapshot(state)))
        assert copy.answer_query(query) == state.answer_query(query), f"height {height}"


def test_schema_change_copies_the_schema_once_for_all_triggers(tmp_path, monkeypatch):
    script = "".join(
        f"CREATE TABLE t{number} (key PRIMARY KEY) WITHOUT ROWID; "
        f"CREATE TRIGGER t{number} AFTER INSERT ON t{number} BEGIN DELETE FROM items; END;"
        for number in range(20)
    )
    state, connect, paths = State(ScriptRunner(), tmp_path / "state"), sqlite3.connect, []
    monkeypatch.setattr(sqlite3, "connect", lambda path, **options: paths.append(path) or connect(path, **options))
    apply_statements(state, 1, script)
    assert paths.count(":memory:") == 1
    with pytest.raises(ValueError, match="'last' fires itself"):
        apply_statements(state, 2, "CREATE TRIGGER last AFTER INSERT ON t19 BEGIN INSERT INTO t19 VALUES (1); END")


class CountingRunner(ScriptRunner):
    def __init__(self, failing_payload=None):
        super().__init__("CREATE TABLE items (key PRIMARY KEY ON CONFLICT ROLLBACK, value) WITHOUT ROWID")
        self.call_count, self.failing_payload = 0, failing_payload

    def apply_message(self, database, message):
        self.call_count += 1
        if message.payload == self.failing_payload:
            raise OSError("as requested")
        return super().apply_message(database, message)


CONFLICTING_INSERTS = [f"INSERT INTO items VALUES ({number // 2}, {number})" for number in range(200)]


def test_rollback_conflicts_run_no_message_more_than_twice(tmp_path):
    state = State(service := CountingRunner(), tmp_path / "state")
    assert apply_statements(state, 1, *CONFLICTING_INSERTS).results == [b"done", b"rejected: conflict"] * 100
    assert service.call_count <= 400
    check_copies(tmp_path, service, state, 1)


def test_block_that_is_interrupted_after_a_rollback_conflict_is_hidden_and_continues(tmp_path):
    complete = State(CountingRunner(), tmp_path / "complete")
    expected = apply_statements(complete, 1, *CONFLICTING_INSERTS)
    for name in ("continued", "restored"):
        with pytest.raises(OSError):
            apply_statements(
                State(CountingRunner(CONFLICTING_INSERTS[7].encode()), tmp_path / name), 1, *CONFLICTING_INSERTS
            )
    state = State(CountingRunner(), tmp_path / "continued")
    assert state.bind_group(b"")[0] == 0
    for read_state in (lambda: state.answer_query(b"SELECT * FROM items"), lambda: encode_snapshot(state)):
        with pytest.raises(sqlite3.OperationalError, match="only a part"):
            read_state()
    with pytest.raises(ValueError, match="height 2 does not follow"):
        apply_statements(state, 2)
    assert apply_statements(state, 1, *CONFLICTING_INSERTS) == expected
    restored = State(CountingRunner(), tmp_path / "restored")
    restored.restore_snapshot(1, io.BytesIO(encode_snapshot(complete)))
    assert encode_snapshot(state) == encode_snapshot(restored) == encode_snapshot(complete)


@pytest.mark.parametrize(
    "triggers",
    [
        "CREATE TRIGGER own AFTER INSERT ON items WHEN NEW.value > 0 BEGIN REPLACE INTO items VALUES (0, 1); END",
        "CREATE TRIGGER first AFTER INSERT ON items BEGIN DELETE FROM items WHERE value > 0; END;"
        "CREATE TRIGGER second AFTER DELETE ON items BEGIN INSERT INTO items VALUES (0, 1); END",
    ],
)
def test_endless_trigger_recursion_rejects_only_its_message(tmp_path, triggers):
    service = ScriptRunner(f"CREATE TABLE items (key PRIMARY KEY, value) WITHOUT ROWID; {triggers}")
    state = State(service, tmp_path / "state")
    outcome = apply_statements(state, 1, "INSERT INTO items VALUES (1, 1)", "INSERT INTO items VALUES (2, 0)")
    assert outcome.results == [b"rejected: too many levels of trigger recursion", b"done"]
    assert check_copies(tmp_path, service, state, 1).answer_query(b"SELECT * FROM items") == b"[(2, 0)]"


COLLIDING_DEFAULT_SCRIPT = (
    BOOLEAN_DEFAULT_SCRIPT + "CREATE UNIQUE INDEX by_flag ON flags (is_set); INSERT INTO flags VALUES (2, TRUE)"
)


def create_released_database(directory, script):
    """Return the path of a database of format 1 at height 1, in which messages have run `script`."""
    path = shutil.copy(RELEASED_DIRECTORY / "database", directory / "state")
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(script)
    return path


@pytest.mark.parametrize("is_released", [False, True])
@NEEDS_UNCONVERTED_DEFAULTS
def test_boolean_default_that_collides_in_a_unique_index_fails_no_start_or_block(tmp_path, is_released):
    path = create_released_database(tmp_path, COLLIDING_DEFAULT_SCRIPT if is_released else "")
    state = State(ScriptRunner(), path)
    outcome = apply_statements(state, 2, "" if is_released else COLLIDING_DEFAULT_SCRIPT)
    assert outcome.results == [b"done"]
    assert state.answer_query(b"SELECT * FROM flags ORDER BY key") == b"[(1, 1), (2, '1')]"
    assert apply_statements(State(ScriptRunner(), path), 3).state_digest == outcome.state_digest


@NEEDS_UNCONVERTED_DEFAULTS
def test_restore_keeps_a_boolean_default_that_collides_in_a_unique_index(tmp_path):
    state = State(ScriptRunner(), create_released_database(tmp_path, COLLIDING_DEFAULT_SCRIPT))
    check_copies(tmp_path, ScriptRunner(), state, 1)


@pytest.mark.parametrize(
    "script",
    [
        "DELETE FROM flags WHERE key = 2",
        "CREATE UNIQUE INDEX unset ON flags (0 * key) WHERE is_set != 1; INSERT INTO flags VALUES (3, 0)",
        """
            ALTER TABLE flags ADD COLUMN "text,(" AS (max(key, 1));
            ALTER TABLE flags ADD COLUMN text /* text, */ VARCHAR(1, 2) DEFAULT FALSE CHECK (text = 0);
            CREATE UNIQUE INDEX by_text ON flags (text) WHERE key > 1;
            INSERT INTO flags VALUES (3, 0, 0)
        """,
    ],
)
@NEEDS_UNCONVERTED_DEFAULTS
def test_restore_keeps_the_integers_and_the_constraints_of_a_text_column(tmp_path, script):
    state = State(ScriptRunner(), create_released_database(tmp_path, COLLIDING_DEFAULT_SCRIPT))
    assert apply_statements(state, 2, script).results == [b"done"]
    copy = check_copies(tmp_path, ScriptRunner(), state, 2)
    with pytest.raises(ValueError):
        copy.restore_snapshot(9, io.BytesIO(encode_snapshot(state) + b"malformed"))
    block = [f"INSERT INTO flags (key, is_set) VALUES ({key}, {value})" for key, value in [(7, 1), (8, 5), (9, 5)]]
    assert apply_statements(copy, 4, *block) == apply_statements(state, 5, *block)


@NEEDS_UNCONVERTED_DEFAULTS
def test_restore_keeps_a_colliding_boolean_default_after_an_update_of_another_column(tmp_path):
    state = State(ScriptRunner(), create_released_database(tmp_path, COLLIDING_DEFAULT_SCRIPT))
    apply_statements(state, 2, "ALTER TABLE flags ADD COLUMN other; UPDATE flags SET other = 1")
    check_copies(tmp_path, ScriptRunner(), state, 2)


@NEEDS_UNCONVERTED_DEFAULTS
def test_released_snapshot_with_boolean_defaults_gives_the_state_of_an_upgraded_database(tmp_path):
    initial_rows = COLLIDING_DEFAULT_SCRIPT.replace("(1);", "(0), (1);").replace("(is_set)", "(is_set) WHERE key > 0")
    service = ScriptRunner(f"{StatementRunner.schema}{initial_rows};")
    upgraded = State(service, create_released_database(tmp_path, initial_rows))
    restored, rows = State(service, tmp_path / "restored"), b'["flags", 0, 1]\n["flags", 1, 1]\n["flags", 2, "1"]\n'
    restored.restore_snapshot(1, io.BytesIO((RELEASED_DIRECTORY / "snapshot").read_bytes() + rows))
    assert restored.answer_query(b"SELECT * FROM flags ORDER BY key") == b"[(0, '1'), (1, 1), (2, '1')]"
    assert encode_snapshot(restored) == encode_snapshot(upgraded)


@pytest.mark.parametrize("name", ["by_value", "by_pair"])
def test_rebuilt_index_keeps_the_digests_equal_if_the_schema_has_other_whitespace(tmp_path, name):
    statements = {
        "by_value": "CREATE INDEX by_value ON items (value)",
        "by_pair": "CREATE INDEX by_pair ON items (value, key)",
    }
    script = ";".join(statements.values())
    service = ScriptRunner(f"{StatementRunner.schema};{script.replace(', ', ',')};")
    upgraded = State(service, create_released_database(tmp_path, script))
    restored = State(service, tmp_path / "restored")
    restored.restore_snapshot(1, io.BytesIO(encode_snapshot(upgraded)))
    rebuild = f"DROP INDEX {name};{statements[name]}"
    assert apply_statements(upgraded, 2, rebuild) == apply_statements(restored, 2, rebuild)


def test_restore_keeps_an_initial_trigger_that_a_message_recreated_in_a_released_database(tmp_path):
    script = "DROP TRIGGER copy; CREATE TRIGGER copy AFTER INSERT ON items BEGIN SELECT 1; END"
    upgraded = State(ScriptRunner(), create_released_database(tmp_path, script))
    restored = State(ScriptRunner(), tmp_path / "restored")
    restored.restore_snapshot(1, io.BytesIO(encode_snapshot(upgraded)))
    insert = "INSERT INTO items VALUES ('new', 0)"
    assert apply_statements(upgraded, 2, insert) == apply_statements(restored, 2, insert)


@pytest.mark.parametrize("options", ["", ", STRICT"])
@pytest.mark.parametrize("kind", ["BLOB", "TEXT", "INT", "REAL", "ANY"])
def test_restore_keeps_the_default_of_an_added_column_whatever_its_type(tmp_path, kind, options):
    defaults = [
        "''",
        "'5'",
        "'5.0'",
        "5",
        "-5",
        "5.0",
        "-0.0",
        "1.5",
        "1e18",
        "0x10",
        "x'00'",
        "TRUE",
        "word",
        "9" * 19,
    ]
    if options and CONVERTS_DEFAULTS and kind != "ANY":
        defaults = {"BLOB": ["x'00'"], "TEXT": ["''", "5", "1.5", "TRUE"]}.get(kind, ["5", "'5'", "5.0", "TRUE"])
    script = f"CREATE TABLE new (key INT PRIMARY KEY) WITHOUT ROWID{options}; INSERT INTO new VALUES (1);" + "".join(
        f"ALTER TABLE new ADD COLUMN c{index} {kind} NOT NULL DEFAULT {value};" for index, value in enumerate(defaults)
    )
    state = State(ScriptRunner(), tmp_path / "state")
    assert apply_statements(state, 1, script).results == [b"done"]
    copy = check_copies(tmp_path, ScriptRunner(), state, 1)
    for query in (b"SELECT * FROM new", b"SELECT type FROM pragma_table_info('new')"):
        assert copy.answer_query(query) == state.answer_query(query)


TRIGGER_SCHEMA = ORDER_SCHEMA.replace("PRAGMA foreign_keys = ON;", "") + "".join(
    f"CREATE {definition};" for definition in ORDERED_OBJECTS["TRIGGER"].values()
)
RECREATE_MAIL, RECREATE_PHONE = (
    f"DROP TRIGGER {name}; CREATE {sql};" for name, sql in ORDERED_OBJECTS["TRIGGER"].items()
)


def upgrade_trigger_database(path, script, service):
    """Open a database that format 1 created from `TRIGGER_SCHEMA`, and in which it then ran `script`."""
    with contextlib.closing(sqlite3.connect(path)) as database:
        progress_table = "CREATE TABLE stockade_progress AS SELECT 0 AS height, x'' AS group_id;"
        database.executescript(TRIGGER_SCHEMA + progress_table + script)
    return State(service, path)


@pytest.mark.parametrize("was_restored", [False, True])
@pytest.mark.parametrize(
    "script",
    [
        RECREATE_MAIL,
        RECREATE_PHONE,
        RECREATE_PHONE.replace("'phone'", "'PHONE'"),
        RECREATE_MAIL.replace("'mail'", "'mail -- 2'") + RECREATE_PHONE,
        "ALTER TABLE events RENAME TO history",
    ],
)
def test_upgraded_restored_and_replayed_databases_fire_the_same_triggers(tmp_path, script, was_restored):
    service, restore_script = ScriptRunner(TRIGGER_SCHEMA), RECREATE_MAIL + RECREATE_PHONE if was_restored else ""
    upgraded = upgrade_trigger_database(tmp_path / "state", restore_script + script, service)
    restored, replayed = State(service, tmp_path / "restored"), State(service, tmp_path / "replayed")
    restored.restore_snapshot(0, io.BytesIO(encode_snapshot(upgraded)))
    apply_statements(replayed, 1, script)
    deletion = "INSERT INTO users VALUES (1, 1, 1, 1); DELETE FROM users"
    expected = apply_statements(replayed, 2, deletion)
    assert apply_statements(upgraded, 1, deletion) == apply_statements(restored, 1, deletion) == expected


def test_trigger_that_was_edited_in_the_schema_does_not_change_the_digest(tmp_path):
    script = RECREATE_MAIL + RECREATE_PHONE
    service = ScriptRunner(TRIGGER_SCHEMA.replace("BEGIN", "begin -- it's\n /* ' */"))
    assert apply_statements(upgrade_trigger_database(tmp_path / "state", script, service), 1).state_digest == bytes(32)


def test_partly_committed_block_that_a_recovery_lost_is_undone(tmp_path):
    with contextlib.suppress(OSError):
        interrupted = State(CountingRunner(CONFLICTING_INSERTS[7].encode()), tmp_path / "state")
        apply_statements(interrupted, 1, *CONFLICTING_INSERTS)
    expected = apply_statements(State(CountingRunner(), tmp_path / "new"), 1)
    assert apply_statements(State(CountingRunner(), tmp_path / "state"), 1) == expected


@pytest.mark.parametrize("seed", [*range(40), 110, 118, 176, 195])
@pytest.mark.parametrize("is_restored", [False, True])
def test_digest_equals_that_of_the_stored_rows_after_random_writes(tmp_path, monkeypatch, seed, is_restored):
    choose = random.Random(seed).choice
    monkeypatch.setattr("stockade_service.digest.MAX_KEY_COUNT", choose([2, 1000, 1000]))
    values = ["'1001'", "'01001'", "'1e3'", "1001", "7", "7.0", "7.5", "'a'", "'A'", "''", "x''", "x'61'", "'é'"]
    types = ["TEXT", "TEXT", "TEXT COLLATE NOCASE", "INTEGER", "REAL", ""]
    trigger_bodies = [
        "UPDATE owners SET version = version + 1 WHERE key = OLD.key",
        "DELETE FROM cards WHERE owner = OLD.key",
        "SELECT RAISE(IGNORE) WHERE OLD.value = 7",
    ]
    service = ScriptRunner(f"""
        PRAGMA encoding = '{choose(["UTF-8", "UTF-8", "UTF-16"])}';
        PRAGMA foreign_keys = ON;
        CREATE TABLE owners (key {choose(types)}, value, version DEFAULT 0,
            PRIMARY KEY (key {choose(["", "DESC", "COLLATE BINARY"])}), UNIQUE (key)) WITHOUT ROWID;
        CREATE TABLE cards (key, owner {choose(["INTEGER", "INTEGER", "TEXT"])} REFERENCES owners (key)
            {choose(["", "ON DELETE CASCADE ON UPDATE CASCADE"])}, PRIMARY KEY (key, owner)) WITHOUT ROWID;
        CREATE INDEX by_owner ON cards (owner);
        CREATE TRIGGER own {choose(["BEFORE", "BEFORE", "AFTER"])} {choose(["UPDATE OF value", "DELETE"])} ON owners
            WHEN 1 BEGIN {choose(trigger_bodies)}; END;
    """)
    writes = [
        "REPLACE INTO owners (key, value) VALUES ({0}, {1}), ({1}, {0})",
        "INSERT INTO owners (key, value) VALUES ({0}, {1}) ON CONFLICT DO UPDATE SET value = {1}",
        "UPDATE OR REPLACE owners SET key = {0} WHERE key = {1}",
        "UPDATE owners SET value = {0} WHERE key >= {1}",
        "DELETE FROM owners WHERE key = {0}",
        "INSERT OR ROLLBACK INTO cards VALUES ({0}, {1})",
    ]
    state = State(service, tmp_path / "state")
    if is_restored:
        state.restore_snapshot(0, io.BytesIO(encode_snapshot(state)))
    for height in range(1, 61):
        block = [choose(writes).format(choose(values), choose(values)) for _ in range(choose([1, 4]))]
        digest = apply_statements(state, height, *block).state_digest
        assert digest == sum_hashes(map(hash_row, encode_snapshot(state).splitlines()[1:])), block
    assert apply_statements(State(service, tmp_path / "state"), height + 1).state_digest == digest


def test_temporary_table_with_autoincrement_starts_at_one_in_each_message(tmp_path):
    state = State(ScriptRunner(), tmp_path / "state")
    script = """
        CREATE TEMP TABLE ranks (rank INTEGER PRIMARY KEY AUTOINCREMENT);
        INSERT INTO ranks DEFAULT VALUES;
        REPLACE INTO items SELECT rank, 0 FROM ranks
    """
    assert apply_statements(state, 1, script, script).results == [b"done"] * 2
    assert state.answer_query(b"SELECT key FROM items") == b"[(1,)]"


class SequenceReader(ScriptRunner):
    def apply_message(self, database, message):
        for statement in message.payload.decode().split(";"):
            database.execute(statement)
        return repr(database.execute("SELECT * FROM sqlite_sequence").fetchall()).encode()


def test_temporary_sequence_table_is_empty_in_each_message_with_or_without_a_restart(tmp_path):
    state = State(SequenceReader(), tmp_path / "state")
    create = "CREATE TEMP TABLE ranks (rank INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO ranks DEFAULT VALUES"
    insert = "INSERT INTO sqlite_sequence VALUES ('ranks', 100)"
    # The repeated `insert` is a cached statement, for which SQLite does not call the authorizer.
    outcome = apply_statements(state, 1, create, insert, insert, create)
    assert outcome.results == [b"[('ranks', %d)]" % sequence for sequence in (1, 100, 100, 1)]
    assert apply_statements(state, 2, "SELECT 1").results == [b"[]"]
    assert apply_statements(State(SequenceReader(), tmp_path / "state"), 3, "SELECT 1").results == [b"[]"]


class QueryRunner(ScriptRunner):
    def answer_query(self, database, query):
        for statement in query.decode().split(";"):
            rows = database.rollback() if statement == "rollback()" else database.execute(statement).fetchall()
        return repr(rows).encode()


def test_query_can_roll_back_its_writes_or_forbid_them(tmp_path):
    state = State(QueryRunner(), tmp_path / "state")
    for height in (1, 2):
        assert apply_statements(state, height, "REPLACE INTO items VALUES (1, 2)").results == [b"done"]
        for prefix in (b"rollback()", b"DELETE FROM items;rollback()", b"PRAGMA query_only = ON"):
            assert state.answer_query(prefix + b";SELECT * FROM items") == b"[(1, 2)]"
        with pytest.raises(sqlite3.OperationalError, match="readonly"):
            state.answer_query(b"PRAGMA query_only = ON;DELETE FROM items")


class NestedRollbackRunner(ScriptRunner):
    def answer_query(self, database, query):
        with database:
            with contextlib.suppress(KeyError), database:
                database.execute("DELETE FROM items")
                database.rollback()
                database.execute("DELETE FROM items")
                raise KeyError
            database.execute("UPDATE items SET value = value + 1")
        return super().answer_query(database, query)


def test_query_can_roll_back_inside_with_blocks(tmp_path):
    state = State(NestedRollbackRunner(), tmp_path / "state")
    apply_statements(state, 1, "INSERT INTO items VALUES (1, 2)")
    assert [state.answer_query(b"SELECT * FROM items") for _ in range(2)] == [b"[(1, 3)]"] * 2


class TextFactoryRunner(ScriptRunner):
    def apply_message(self, database, message):
        super().apply_message(database, message)
        result = repr(database.execute("SELECT 'text'").fetchone()[0]).encode()
        database.text_factory = bytes
        return result


@pytest.mark.parametrize("script", ["INSERT INTO items VALUES ('c', 'd')", "ALTER TABLE items ADD COLUMN extra"])
def test_text_factory_applies_only_to_the_statements_of_the_service(tmp_path, script):
    state = State(TextFactoryRunner(), tmp_path / "state")
    assert apply_statements(state, 1, "INSERT INTO items VALUES ('a', 'b')").results == [b"'text'"]
    assert apply_statements(state, 2, script).results == [b"b'text'"]
    check_copies(tmp_path, TextFactoryRunner(), state, 2)


@pytest.mark.parametrize(
    ("first_constraint", "second_constraint"),
    [
        ("", "REFERENCES first"),
        ("REFERENCES second", "REFERENCES first ON DELETE RESTRICT"),
        ("NOT NULL REFERENCES second ON DELETE SET NULL", ""),
        ("REFERENCES second", "REFERENCES first DEFERRABLE INITIALLY DEFERRED"),
        ("REFERENCES second ON DELETE CASCADE", "REFERENCES first ON DELETE CASCADE"),
    ],
)
def test_temporary_tables_with_foreign_keys_are_dropped_without_effect(tmp_path, first_constraint, second_constraint):
    state = State(service := ScriptRunner(CASCADE_SCHEMA), tmp_path / "state")
    script = f"""
        CREATE TEMP TABLE first (key PRIMARY KEY, other {first_constraint});
        CREATE TEMP TABLE second (key PRIMARY KEY, other {second_constraint});
        CREATE TEMP TRIGGER delete_owners AFTER DELETE ON second BEGIN DELETE FROM owners; END;
        INSERT INTO second VALUES (2, NULL);
        INSERT INTO first VALUES (1, 2);
        UPDATE second SET other = 1;
        REPLACE INTO owners VALUES (1)
    """
    outcome = apply_statements(state, 1, script, script, "INSERT INTO cards VALUES (2)")
    assert outcome.results == [b"done", b"done", b"rejected: conflict"]
    assert state.answer_query(b"SELECT * FROM owners") == b"[(1,)]"
    check_copies(tmp_path, service, state, 1)


@pytest.mark.parametrize("table_count", [1, 2, 3])
@pytest.mark.parametrize(
    "constraint",
    [
        "NOT NULL REFERENCES {} ON DELETE SET NULL",
        "NOT NULL REFERENCES {} ON DELETE SET DEFAULT",
        "CHECK (other IS NOT NULL) REFERENCES {} ON DELETE SET NULL",
        "UNIQUE DEFAULT 0 REFERENCES {} ON DELETE SET DEFAULT",
        "REFERENCES {} ON DELETE CASCADE",
    ],
)
def test_cycle_of_temporary_tables_is_dropped_with_any_delete_action(tmp_path, constraint, table_count):
    state = State(service := ScriptRunner(CASCADE_SCHEMA), tmp_path / "state")
    tables = [f"scratch_{index}" for index in range(table_count)]
    script = "".join(
        f"CREATE TEMP TABLE {table} (key PRIMARY KEY, other {constraint.format(tables[index - 1])});"
        for index, table in enumerate(tables)
    )
    # The trigger inserts the rows of all tables in one statement.
    inserts = "".join(f"INSERT INTO {table} VALUES (1, 2), (2, 1);" for table in tables)
    script += f"CREATE TEMP TRIGGER insert_rows AFTER INSERT ON owners BEGIN {inserts} END;"
    script += "REPLACE INTO owners VALUES (1)"
    outcome = apply_statements(state, 1, script, script, "INSERT INTO cards VALUES (2)", "UPDATE owners SET key = 3")
    assert outcome.results == [b"done", b"done", b"rejected: conflict", b"done"]
    assert state.answer_query(b"SELECT * FROM owners") == b"[(3,)]"
    check_copies(tmp_path, service, state, 1)


@pytest.mark.parametrize("parent_key", ["Roots", "roots (Key)"])
def test_temporary_table_with_a_recursive_cascade_is_dropped_after_its_other_parent(tmp_path, parent_key):
    state = State(service := ScriptRunner(CASCADE_SCHEMA), tmp_path / "state")
    script = f"""
        CREATE TEMP TABLE nodes (key PRIMARY KEY, up REFERENCES nodes ON DELETE CASCADE, root REFERENCES {parent_key});
        CREATE TEMP TABLE roots (key PRIMARY KEY);
        INSERT INTO roots VALUES (1);
        INSERT INTO nodes VALUES (1, 1, NULL)
    """
    assert apply_statements(state, 1, script, script).results == [b"done"] * 2
    check_copies(tmp_path, service, state, 1)


class RowIdReader(ScriptRunner):
    def apply_message(self, database, message):
        return b"%d" % database.executescript(message.payload.decode()).execute("SELECT 1").lastrowid


@pytest.mark.parametrize(
    "script",
    [
        "INSERT INTO items VALUES (1, 1); UPDATE items SET value = 2",
        "CREATE TABLE other (key PRIMARY KEY) WITHOUT ROWID",
        "CREATE TEMP TABLE scratch (id INTEGER PRIMARY KEY); INSERT INTO scratch VALUES (7)",
    ],
)
def test_last_row_id_does_not_depend_on_earlier_blocks_or_a_restart(tmp_path, script):
    state = State(RowIdReader(), tmp_path / "state")
    apply_statements(state, 1, script)
    assert apply_statements(state, 2, "SELECT 1").results == [b"1"]
    assert apply_statements(State(RowIdReader(), tmp_path / "state"), 3, "SELECT 1").results == [b"1"]


class ConnectionConfigurer(ScriptRunner):
    def __init__(self):
        super().__init__()
        self.configured_connections = set()

    def apply_message(self, database, message):
        return self.answer_query(database, message.payload)

    def answer_query(self, database, query):
        if database not in self.configured_connections:
            database.row_factory = sqlite3.Row
            self.configured_connections.add(database)
        database.execute(query.decode())
        return b"%d" % database.execute("SELECT count(*) AS row_count FROM items").fetchone()["row_count"]


def test_row_factory_that_is_set_once_per_connection_outlasts_a_writing_query(tmp_path):
    state, insert = State(ConnectionConfigurer(), tmp_path / "state"), "INSERT INTO items VALUES (1, 1)"
    assert [state.answer_query(insert.encode()) for _ in range(2)] == [b"1"] * 2
    assert apply_statements(state, 1, insert).results == [b"1"]
    assert state.answer_query(b"INSERT INTO items VALUES (2, 2)") == b"2"


def test_rows_of_a_rejected_message_are_not_hashed(tmp_path, monkeypatch):
    service = ScriptRunner("CREATE TABLE items (key PRIMARY KEY, value CHECK (value < 4)) WITHOUT ROWID")
    state, hashed_rows = State(service, tmp_path / "state"), []
    apply_statements(state, 1, "INSERT INTO items VALUES (1, 1), (2, 2), (3, 3)")
    monkeypatch.setattr("stockade_service.digest.hash_row", lambda row: hashed_rows.append(row) or hash_row(row))
    increment = "UPDATE items SET value = value + 1"
    assert apply_statements(state, 2, increment).results == [b"rejected: conflict"]
    assert apply_statements(state, 3, f"{increment} WHERE key = 1", increment).results[0] == b"done"
    assert sorted(hashed_rows) == [b'["items", 1, 1]', b'["items", 1, 2]']
    check_copies(tmp_path, service, state, 3)


class ConflictIgnorer(ScriptRunner):
    def apply_message(self, database, message):
        for statement in message.payload.decode().splitlines():
            with contextlib.suppress(sqlite3.IntegrityError):
                database.execute(statement)
        return b"done"


@pytest.mark.parametrize("prefix", ["TEMP TRIGGER ", "TRIGGER temp."])
@pytest.mark.parametrize("body", ["SELECT raise(IGNORE)", "INSERT OR FAIL INTO items VALUES (NULL)"])
def test_digest_covers_a_row_whose_temporary_trigger_skips_the_later_triggers(tmp_path, prefix, body):
    tables = ["items", "accounts", "cards", "orders", "users"]
    service = ConflictIgnorer("".join(f"CREATE TABLE {table} (key PRIMARY KEY) WITHOUT ROWID;" for table in tables))
    state, control = State(service, tmp_path / "state"), State(service, tmp_path / "control")
    # The firing order of temporary triggers depends on their names.
    for height, table in enumerate(tables * 8, 1):
        create = f"CREATE {prefix}after_{height} AFTER INSERT ON {table.upper()} BEGIN {body}; END"
        insert = f"INSERT INTO {table} VALUES ({height})"
        assert apply_statements(state, height, f"{create}\n{insert}") == apply_statements(control, height, insert)


@pytest.fixture
def hashed_rows(monkeypatch):
    rows = []
    monkeypatch.setattr("stockade_service.digest.hash_row", lambda row: rows.append(row) or hash_row(row))
    return rows


def test_query_that_writes_more_than_the_page_cache_causes_no_hashing(tmp_path, hashed_rows):
    state = State(ScriptRunner(), tmp_path / "state")
    # This commit exceeds `wal_autocheckpoint`, so the next write to the WAL restarts it.
    apply_statements(state, 1, "INSERT INTO items VALUES (1, zeroblob(5000000))")
    hashed_rows.clear()
    state.answer_query(b"INSERT INTO items VALUES (2, zeroblob(5000000))")
    apply_statements(state, 2, "SELECT 1")
    assert len(hashed_rows) == 0


CHECKED_SCHEMA = """
    CREATE TABLE items (key PRIMARY KEY, value CHECK (value < 4)) WITHOUT ROWID;
    INSERT INTO items VALUES (1, 1), (2, 2), (3, 3)
"""
GUARD_TRIGGER = "CREATE TEMP TRIGGER guard BEFORE UPDATE ON items WHEN NEW.value > 9 BEGIN SELECT {}; END"
HASHES_UNCHANGED_ROWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="unchanged rows are hashed")


@pytest.mark.parametrize(
    "script",
    [
        GUARD_TRIGGER.format("RAISE(ABORT, 'check failed')"),
        "CREATE TEMP TRIGGER audit AFTER UPDATE ON items BEGIN SELECT 1; END\nUPDATE items SET value = 4",
        "UPDATE items SET value = value + 1",
        pytest.param(GUARD_TRIGGER.format("RAISE(IGNORE)"), marks=HASHES_UNCHANGED_ROWS),
        "SAVEPOINT bulk\nUPDATE items SET value = 0\nROLLBACK TO bulk",
        'SAVEPOINT "Bulk"\nSAVEPOINT inner\nDELETE FROM items\nRELEASE inner\nROLLBACK TRANSACTION TO SAVEPOINT bulk;',
    ],
)
def test_message_with_a_result_hashes_only_its_changed_rows(tmp_path, hashed_rows, script):
    state = State(service := ConflictIgnorer(CHECKED_SCHEMA), tmp_path / "state")
    hashed_rows.clear()
    apply_statements(state, 1, f"{script}\nUPDATE items SET value = 2 WHERE key = 1")
    assert sorted(hashed_rows) == [b'["items", 1, 1]', b'["items", 1, 2]']
    check_copies(tmp_path, service, state, 1)


@pytest.mark.parametrize("statement", ["SAVEPOINT step", "SAVEPOINT /* inner */ STEP", "SAVEPOINT[step]"])
def test_rollback_to_an_inner_savepoint_of_the_same_name_keeps_the_earlier_keys(tmp_path, statement):
    state = State(ConflictIgnorer(CHECKED_SCHEMA), tmp_path / "state")
    with state._open_transaction() as database, database.restrict_to_service():
        for line in ("SAVEPOINT step", "UPDATE items SET value = 0 WHERE key = 1", statement, "ROLLBACK TO step"):
            database.execute(line)
        assert database.count_attempted_keys() == {"items": 1}


def test_update_keeps_the_table_intact_if_a_trigger_ignores_the_delete_of_a_replace(tmp_path):
    service = ConflictIgnorer("""
        PRAGMA recursive_triggers = ON;
        CREATE TABLE items (
            key NUMERIC, doubled REAL AS (value * 2), value TEXT UNIQUE ON CONFLICT REPLACE, owner TEXT UNIQUE,
            PRIMARY KEY (owner, key)
        ) WITHOUT ROWID;
        CREATE TRIGGER keep_rows BEFORE DELETE ON items BEGIN SELECT RAISE(IGNORE); END;
        INSERT INTO items VALUES (2, 3, 1), (2, 2.5, 3)
    """)
    state = State(service, tmp_path / "state")
    apply_statements(state, 1, "UPDATE items SET value = key + 1", "UPDATE items SET key = 9")
    assert state.answer_query(b"PRAGMA integrity_check") == b"[('ok',)]"


class ErrorReporter(ScriptRunner):
    def apply_message(self, database, message):
        try:
            return super().apply_message(database, message)
        except sqlite3.OperationalError as error:
            return str(error).encode()


def test_error_of_a_rename_names_the_same_invalid_view_after_a_restore(tmp_path):
    state, copy = State(ErrorReporter(), tmp_path / "state"), State(ErrorReporter(), tmp_path / "copy")
    for height, name in enumerate(["second_view", "first_view"], 1):
        apply_statements(state, height, f"CREATE VIEW {name} AS SELECT * FROM absent")
    copy.restore_snapshot(2, io.BytesIO(encode_snapshot(state)))
    rename = "ALTER TABLE items RENAME TO renamed"
    assert apply_statements(copy, 3, rename).results == apply_statements(state, 3, rename).results


class QueryFactoryRunner(TextFactoryRunner):
    def answer_query(self, database, query):
        database.text_factory, database.row_factory = bytes, lambda cursor, row: [row]
        database.execute("DELETE FROM items")
        return b""


def test_factories_of_a_writing_query_do_not_apply_to_messages(tmp_path):
    state = State(QueryFactoryRunner(), tmp_path / "state")
    state.answer_query(b"")
    assert apply_statements(state, 1, "SELECT 1").results == [b"'text'"]


class ChangeCounter(ScriptRunner):
    def apply_message(self, database, message):
        previous_count = database.total_changes
        database.execute(message.payload.decode())
        return b"%d" % (database.total_changes - previous_count)


@pytest.mark.parametrize("pragma", ["", "PRAGMA foreign_keys = ON;"])
def test_total_changes_increases_as_in_the_previous_release(tmp_path, pragma):
    expected_counts = {
        "INSERT INTO items VALUES (1, 0), (2, 0)": b"4",
        "INSERT OR IGNORE INTO items VALUES (1, 0)": b"0",
        "UPDATE OR IGNORE items SET key = 2 WHERE key = 1": b"0",
        "UPDATE items SET value = 1 WHERE key = 1": b"3",
        "REPLACE INTO items VALUES (1, 2)": b"3",
        "DELETE FROM items WHERE key = 2": b"2",
    }
    service = ChangeCounter(pragma + "CREATE TABLE items (key PRIMARY KEY, value) WITHOUT ROWID")
    state = State(service, tmp_path / "state")
    assert apply_statements(state, 1, *expected_counts).results == list(expected_counts.values())
    check_copies(tmp_path, service, state, 1)


INDEXED_SCHEMA = (
    "CREATE TABLE items (key PRIMARY KEY, value, note) WITHOUT ROWID; CREATE INDEX by_value ON items (value);"
)


def test_rebuilt_index_keeps_the_digests_equal_while_an_edited_schema_is_deployed(tmp_path):
    edited_schema = INDEXED_SCHEMA.replace(" (value)", "(value)")
    earlier, _ = (State(ScriptRunner(INDEXED_SCHEMA), tmp_path / name) for name in ("earlier", "restarted"))
    restarted = State(ScriptRunner(edited_schema), tmp_path / "restarted")
    rebuild = "DROP INDEX by_value; CREATE INDEX by_value ON items (value)"
    assert apply_statements(earlier, 1, rebuild) == apply_statements(restarted, 1, rebuild)


def test_altered_table_keeps_the_digests_equal_if_the_schema_has_other_whitespace(tmp_path):
    State(ScriptRunner(INDEXED_SCHEMA), tmp_path / "earlier")
    service, script = ScriptRunner(INDEXED_SCHEMA.replace(", ", ",")), "ALTER TABLE items ADD COLUMN extra"
    earlier, later = State(service, tmp_path / "earlier"), State(service, tmp_path / "later")
    assert apply_statements(earlier, 1, script) == apply_statements(later, 1, script)


@pytest.mark.parametrize(
    "script", ["ALTER TABLE items RENAME COLUMN value TO other", "ALTER TABLE items RENAME TO new"]
)
def test_restore_keeps_the_objects_that_a_rename_rewrote_in_a_released_database(tmp_path, script):
    objects = """;
        CREATE TABLE children (key PRIMARY KEY REFERENCES items (value)) WITHOUT ROWID;
        CREATE UNIQUE INDEX by_value ON items (value);
        CREATE VIEW item_values AS SELECT value FROM items;
    """
    service = ScriptRunner(StatementRunner.schema + objects)
    state = State(service, create_released_database(tmp_path, objects + script))
    query = b"SELECT sql FROM sqlite_schema WHERE name NOT LIKE 'stockade%' ORDER BY name"
    assert check_copies(tmp_path, service, state, 1).answer_query(query) == state.answer_query(query)


def test_normalized_schema_keeps_the_whitespace_that_results_contain(tmp_path):
    state = State(service := ErrorReporter(), tmp_path / "state")
    script = """
        CREATE TABLE prices(key DECIMAL(10,2) PRIMARY KEY, -- comment
            "a  b" DEFAULT ('x  '  ||  1) CHECK (key  <  4)) WITHOUT ROWID;
        CREATE VIEW sums AS SELECT key  +  1 FROM prices;
        CREATE TRIGGER copy_sum AFTER INSERT ON prices
            BEGIN INSERT INTO items SELECT [key  +  1], [2  *  3] FROM sums, (SELECT 2  *  3); END
    """
    apply_statements(state, 1, script)
    outcome = apply_statements(state, 2, *(f"INSERT INTO prices (key) VALUES ({key})" for key in (1, 4)))
    assert outcome.results == [b"done", b"rejected: conflict"]
    for replica in (state, check_copies(tmp_path, service, state, 2)):
        assert replica.answer_query(b"SELECT * FROM items, prices") == b"[(2, 6, 1, 'x  1')]"
        assert b"DECIMAL(10,2)" in replica.answer_query(b"SELECT type FROM pragma_table_info('prices')")
        with pytest.raises(sqlite3.IntegrityError, match="key  <  4"):
            replica.answer_query(b"INSERT INTO prices (key) VALUES (4)")


@pytest.mark.parametrize("seed", range(12))
def test_undone_block_leaves_none_of_its_rows_or_schema_changes(tmp_path, monkeypatch, seed):
    generator, service = random.Random(seed), ErrorReporter(CASCADE_SCHEMA + StatementRunner.schema)
    monkeypatch.setattr("stockade_service.digest.MAX_KEY_COUNT", generator.choice([1, 1000]))
    first_block = [COLLIDING_DEFAULT_SCRIPT, "INSERT INTO owners VALUES (1); INSERT INTO cards VALUES (1)"]
    first_block += [f"INSERT INTO items VALUES ({key}, 0); CREATE INDEX i{key} ON items (value)" for key in range(12)]
    scripts = [
        "UPDATE items SET value = value + 1",
        "DELETE FROM items WHERE key < 3",
        "REPLACE INTO items VALUES (1, 0)",
        "DELETE FROM owners",
        "DROP TABLE flags",
        "DROP INDEX i3",
        "ALTER TABLE cards ADD COLUMN extra",
        "ALTER TABLE cards RENAME TO renamed",
        "CREATE TABLE new (key PRIMARY KEY) WITHOUT ROWID; INSERT INTO new VALUES (1)",
    ]
    conflict = "INSERT OR ROLLBACK INTO owners VALUES (NULL)"
    state, control = State(service, tmp_path / "state"), State(service, tmp_path / "control")
    assert apply_statements(state, 1, *first_block) == apply_statements(control, 1, *first_block)
    with pytest.raises(OSError):
        apply_statements(state, 2, *generator.sample(scripts + [conflict] * 4, 10), conflict, "SELECT 'fail'")
    assert apply_statements(state, 2, "SELECT 1") == apply_statements(control, 2, "SELECT 1")
    assert apply_statements(state, 3, *scripts) == apply_statements(control, 3, *scripts)
    check_copies(tmp_path, service, state, 3)


@pytest.mark.parametrize(
    "index", ["(email) WHERE status = 'active'", "(email) WHERE tenant = 1", "(lower(email), tenant)"]
)
def test_unique_guard_scans_no_table(tmp_path, index):
    row_count, progress_calls = 20_000, []
    service = ScriptRunner(f"""
        CREATE TABLE users (tenant, id, email, status, credit, PRIMARY KEY (tenant, id)) WITHOUT ROWID;
        CREATE TRIGGER keep_rows BEFORE DELETE ON users BEGIN SELECT RAISE(IGNORE); END;
        CREATE UNIQUE INDEX by_email ON users {index};
        CREATE INDEX by_status ON users (status);
        WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {row_count})
        INSERT INTO users SELECT 1, id, 'e' || id, 'active', 0 FROM ids
    """)
    state = State(service, tmp_path / "state")
    state._database.set_progress_handler(lambda: progress_calls.append(None), 1)
    assert apply_statements(state, 1, "UPDATE users SET credit = 1 WHERE tenant = 1 AND id = 7").results == [b"done"]
    assert 0 < len(progress_calls) < row_count


GUARDED_SCHEMA = """
    CREATE TABLE items (owner, key, value UNIQUE, PRIMARY KEY (key, owner)) WITHOUT ROWID;
    CREATE TRIGGER on_delete {} DELETE ON items BEGIN {}; END;
    INSERT INTO items VALUES (1, 1, 'a'), (1, 2, 'b')
"""


@pytest.mark.parametrize("body", ["SELECT 1", "SELECT RAISE(IGNORE)"])
def test_table_with_a_delete_trigger_can_be_updated_after_a_legacy_rename(tmp_path, body):
    service = ScriptRunner("PRAGMA legacy_alter_table = ON;" + GUARDED_SCHEMA.format("BEFORE", body))
    script = "ALTER TABLE items RENAME TO renamed; UPDATE renamed SET value = key"
    assert apply_statements(State(service, tmp_path / "state"), 1, script).results == [b"done"]


@pytest.mark.parametrize(
    ("timing", "body", "guard_count"),
    [
        ("AFTER", "SELECT count(*) FROM items", 0),
        ("BEFORE", "SELECT RAISE(ABORT, 'ignore')", 0),
        ("", "SELECT RAISE ( IGNORE )", 1),
        ("AFTER", 'INSERT INTO "Items" VALUES (OLD.owner, OLD.key, OLD.value)', 0),
        ("BEFORE", "UPDATE items SET key = 9 WHERE key = OLD.key", 0),
    ],
)
def test_unique_guard_exists_only_for_a_trigger_that_can_keep_a_deleted_row(tmp_path, timing, body, guard_count):
    state = State(ScriptRunner(GUARDED_SCHEMA.format(timing, body)), tmp_path / "state")
    apply_statements(state, 1, "UPDATE OR REPLACE items SET value = 'a' WHERE key = 2")
    assert state.answer_query(b"PRAGMA integrity_check") == b"[('ok',)]"
    query = "SELECT count(*) FROM temp.sqlite_schema WHERE name LIKE '% GUARD'"
    assert state._database.run_statement(query).fetchall() == [(guard_count,)]


@pytest.mark.parametrize(
    ("definition", "body"),
    [
        ("VIEW skip AS SELECT RAISE(IGNORE) AS key", "SELECT key FROM skip"),
        ("TABLE skip (key PRIMARY KEY CHECK (RAISE(IGNORE))) WITHOUT ROWID", "INSERT INTO skip VALUES (1)"),
    ],
)
def test_unique_guard_covers_a_trigger_that_uses_an_object_with_raise_ignore(tmp_path, definition, body):
    service = ScriptRunner(f"CREATE {definition};" + GUARDED_SCHEMA.format("BEFORE", body))
    check_unique_guard(State(service, tmp_path / "state"))


@pytest.mark.parametrize(
    "terms", ["value, value DESC", "value, owner, value", "owner, value, owner", "lower(value), (LOWER(value))"]
)
def test_unique_guard_covers_an_index_that_repeats_a_term(tmp_path, terms):
    script = GUARDED_SCHEMA.replace(" UNIQUE", "").format("BEFORE", "SELECT RAISE(IGNORE)")
    service = ScriptRunner(f"{script}; CREATE UNIQUE INDEX by_value ON items ({terms})")
    check_unique_guard(State(service, tmp_path / "state"))


def check_unique_guard(state):
    """Check that only an UPDATE that duplicates a value of `GUARDED_SCHEMA` is rejected."""
    updates = (f"UPDATE OR REPLACE items SET value = '{value}' WHERE key = 2" for value in "ca")
    assert apply_statements(state, 1, *updates).results == [b"done", b"rejected: conflict"]
    assert state.answer_query(b"PRAGMA integrity_check(items)") == b"[('ok',)]"


def test_update_keeps_the_index_intact_with_legacy_alter_table(tmp_path):
    script = "PRAGMA legacy_alter_table = ON;" + GUARDED_SCHEMA.format("BEFORE", "SELECT RAISE(IGNORE)")
    state = State(ScriptRunner(script), tmp_path / "state")
    apply_statements(state, 1, "UPDATE OR REPLACE items SET value = 'a' WHERE key = 2")
    assert state.answer_query(b"PRAGMA integrity_check") == b"[('ok',)]"


def test_partly_committed_block_is_applied_again_if_its_time_differs(tmp_path):
    with pytest.raises(OSError):
        apply_statements(State(CountingRunner(b"fail"), tmp_path / "state"), 1, *CONFLICTING_INSERTS[:2], "fail")
    messages = [Message(b"", 0, b"", statement.encode(), 1, 0) for statement in CONFLICTING_INSERTS[:2]]
    State(service := CountingRunner(), tmp_path / "state").apply_block(1, messages)
    assert service.call_count >= len(messages)


@pytest.mark.parametrize(
    "index", ["(value)", "(value COLLATE NOCASE DESC, owner)", "(lower(value) DESC) WHERE items.value > '' -- end"]
)
def test_update_that_would_duplicate_a_unique_value_rejects_only_its_message(tmp_path, index):
    service = StatementRunner()
    service.schema = f"""
        CREATE TABLE items (owner, key, value, PRIMARY KEY (key, owner)) WITHOUT ROWID;
        CREATE TRIGGER keep_rows BEFORE DELETE ON items BEGIN SELECT RAISE(IGNORE); END;
        INSERT INTO items VALUES (1, 1, 'a'), (1, 2, 'b'), (1, 3, NULL), (1, 4, 'c');
        CREATE UNIQUE INDEX by_value ON items {index}
    """
    state, update = State(service, tmp_path / "state"), "UPDATE OR REPLACE items SET value = {} WHERE key = {}".format
    results = apply_statements(state, 1, update("'a'", 2), update("NULL", 4), update("'d'", 2)).results
    assert results[0].startswith(b"rejected: stockade-service refuses this UPDATE") and results[1:] == [b"done"] * 2
    check_copies(tmp_path, service, state, 1)
    assert apply_statements(state, 4, "DROP INDEX by_value", update("'a'", 2)).results == [b"done"] * 2


@NEEDS_UNCONVERTED_DEFAULTS
def test_row_with_a_colliding_boolean_default_can_be_replaced_or_get_another_value(tmp_path):
    script = f"{COLLIDING_DEFAULT_SCRIPT}; ALTER TABLE flags ADD COLUMN other"
    state = State(StatementRunner(), create_released_database(tmp_path, script))
    copy = check_copies(tmp_path, StatementRunner(), state, 1)
    repairs = ["UPDATE flags SET is_set = 0 WHERE key = 1", "REPLACE INTO flags VALUES (1, 0, NULL)"]
    for replica, height, repair in zip((state, copy), (4, 3), repairs, strict=True):
        refusal, result = apply_statements(replica, height, "UPDATE flags SET other = 1", repair).results
        assert refusal.startswith(b"rejected: stockade-service refuses this UPDATE") and result == b"done"
        assert replica.answer_query(b"PRAGMA integrity_check") == b"[('ok',)]"


@NEEDS_UNCONVERTED_DEFAULTS
def test_restore_keeps_a_colliding_boolean_default_that_one_block_adds_and_updates(tmp_path):
    state = State(ScriptRunner(), tmp_path / "state")
    apply_statements(state, 1, COLLIDING_DEFAULT_SCRIPT, "ALTER TABLE flags ADD other; UPDATE flags SET other = 1")
    check_copies(tmp_path, ScriptRunner(), state, 1)


class UnicodeLowerRunner(ScriptRunner):
    def apply_message(self, database, message):
        database.create_function("lower", 1, str.lower)
        return super().apply_message(database, message)


def test_overridden_lower_function_fails_no_block(tmp_path):
    service = UnicodeLowerRunner(CASCADE_SCHEMA + CHECKED_SCHEMA.replace("CHECK", "UNIQUE CHECK"))
    cycle = """
        CREATE TEMP TABLE nodes (key PRIMARY KEY, up REFERENCES nodes ON DELETE CASCADE, root REFERENCES Roots);
        CREATE TEMP TABLE roots (key PRIMARY KEY);
        INSERT INTO nodes VALUES (1, 1, NULL)
    """
    outcome = apply_statements(State(service, tmp_path / "state"), 1, "UPDATE items SET value = 4", cycle)
    assert outcome.results == [b"rejected: conflict", b"done"]


def test_trigger_depth_error_of_a_later_sqlite_has_the_same_result(tmp_path):
    def raise_depth_error():
        raise sqlite3.OperationalError("triggers nested too deep")

    class DeepRecursion(ScriptRunner):
        def apply_message(self, database, message):
            database.run_in_transaction(database.cursor(), raise_depth_error, ())

    outcome = apply_statements(State(DeepRecursion(), tmp_path / "state"), 1, "")
    assert outcome.results == [b"rejected: too many levels of trigger recursion"]


def test_restore_keeps_the_order_of_tables_in_the_schema_table(tmp_path):
    state, query = State(ScriptRunner(), tmp_path / "state"), b"SELECT name FROM sqlite_schema WHERE name GLOB 'new_*'"
    apply_statements(state, 1, *(f"CREATE TABLE new_{number} (key PRIMARY KEY) WITHOUT ROWID" for number in (2, 1)))
    assert check_copies(tmp_path, ScriptRunner(), state, 1).answer_query(query) == state.answer_query(query)


def test_update_of_a_primary_key_keeps_the_index_intact_if_a_trigger_ignores_the_delete_of_a_replace(tmp_path):
    service = ConflictIgnorer("""
        CREATE TABLE items (owner, key, value UNIQUE, PRIMARY KEY (key, owner)) WITHOUT ROWID;
        CREATE TRIGGER keep_rows BEFORE DELETE ON items BEGIN SELECT RAISE(IGNORE); END;
        INSERT INTO items VALUES (1, 1, 1), (1, 2, 2)
    """)
    state = State(service, tmp_path / "state")
    apply_statements(state, 1, "UPDATE OR REPLACE items SET key = 1 WHERE key = 2")
    assert state.answer_query(b"PRAGMA integrity_check") == b"[('ok',)]"


@pytest.mark.parametrize("table", ["items", "new"])
def test_update_is_refused_only_for_a_duplicate_in_the_collation_of_the_index(tmp_path, table):
    service = ScriptRunner(f"""
        CREATE TABLE {table} (owner, key, value, PRIMARY KEY (key, owner)) WITHOUT ROWID;
        CREATE UNIQUE INDEX by_value ON {table} ((value COLLATE NOCASE) || '');
        CREATE TRIGGER keep_rows BEFORE DELETE ON {table} BEGIN SELECT RAISE(IGNORE); END;
        INSERT INTO {table} VALUES (1, 0, '0'), (1, 1, 'a'), (1, 2, 'b')
    """)
    updates = (f"UPDATE OR REPLACE {table} SET value = '{value}' WHERE key = 2" for value in "Aa")
    assert apply_statements(State(service, tmp_path / "state"), 1, *updates).results == [b"done", b"rejected: conflict"]


@pytest.mark.parametrize(
    ("initial", "setup", "body"),
    [
        ("CREATE VIEW skip AS SELECT RAISE(IGNORE) AS key", "SELECT 1", "SELECT key FROM skip"),
        ("", "CREATE TEMP VIEW skip AS SELECT RAISE(IGNORE) AS key", "SELECT key FROM skip"),
        (
            "CREATE TABLE skip (key PRIMARY KEY CHECK (RAISE(IGNORE))) WITHOUT ROWID",
            "SELECT 1",
            "INSERT INTO skip VALUES (1)",
        ),
    ],
)
def test_digest_covers_a_row_whose_temporary_trigger_uses_an_object_with_raise_ignore(tmp_path, initial, setup, body):
    tables = ["items", "accounts", "cards", "orders", "users"]
    schema = "".join(f"CREATE TABLE {table} (key PRIMARY KEY) WITHOUT ROWID;" for table in tables)
    state, control = (State(ConflictIgnorer(schema + initial), tmp_path / name) for name in ("state", "control"))
    for height, table in enumerate(tables * 8, 1):
        create = f"{setup}\nCREATE TEMP TRIGGER after_{height} AFTER INSERT ON {table} BEGIN {body}; END"
        insert = f"INSERT INTO {table} VALUES ({height})"
        assert apply_statements(state, height, f"{create}\n{insert}") == apply_statements(control, height, insert)


REFUSAL_PREFIX = b"rejected: stockade-service refuses this UPDATE"
KEEP_TRIGGER = "CREATE TRIGGER keep_rows BEFORE DELETE ON items WHEN OLD.value = 1 BEGIN SELECT RAISE(IGNORE); END"


@pytest.mark.parametrize(
    ("collation", "kept_key", "new_key"), [("BINARY", "1", "1.0"), ("NOCASE", "'a'", "'A'"), ("RTRIM", "'a'", "'a '")]
)
def test_update_of_a_primary_key_is_refused_only_if_it_overwrites_a_kept_row(tmp_path, collation, kept_key, new_key):
    service = StatementRunner()
    service.schema = f"""
        CREATE TABLE items (owner, key, value, PRIMARY KEY (key COLLATE {collation}, owner)) WITHOUT ROWID;
        CREATE INDEX by_value ON items (value); {KEEP_TRIGGER};
        INSERT INTO items VALUES (1, {kept_key}, 1), (1, 2, 2), (1, 3, 3)
    """
    state, update = State(service, tmp_path / "state"), "UPDATE OR {} items SET key = {} WHERE value = {}".format
    updates = [("REPLACE", new_key, 2), ("IGNORE", new_key, 2), ("REPLACE", new_key, 1), ("REPLACE", 3, 2)]
    refusal, *results = apply_statements(state, 1, *(update(*arguments) for arguments in updates)).results
    assert refusal.startswith(REFUSAL_PREFIX) and results == [b"done"] * 3
    assert state.answer_query(b"SELECT value FROM items ORDER BY value") == b"[(1,), (2,)]"


@pytest.mark.parametrize(
    "scripts",
    [
        [KEEP_TRIGGER, "{}"],
        [f"{KEEP_TRIGGER}; {{}}; DROP TRIGGER keep_rows"],
        [KEEP_TRIGGER.replace("TRIGGER", "TEMP TRIGGER") + "; {}"],
    ],
)
@pytest.mark.parametrize("column", ["key", "value"])
def test_corrupting_update_in_the_block_of_its_trigger_rejects_only_its_message(tmp_path, scripts, column):
    service = ScriptRunner("""
        CREATE TABLE items (owner, key, value UNIQUE, PRIMARY KEY (key, owner)) WITHOUT ROWID;
        INSERT INTO items VALUES (1, 1, 1)
    """)
    state, insert = State(service, tmp_path / "state"), "INSERT INTO items VALUES (1, {0}, {0})".format
    scripts = [script.format(f"UPDATE OR REPLACE items SET {column} = 1 WHERE key = 2") for script in scripts]
    results = apply_statements(state, 1, insert(2), *scripts, insert(3)).results
    assert results.pop(-2).startswith(REFUSAL_PREFIX) and set(results) == {b"done"}
    assert state.answer_query(b"SELECT key, value FROM items ORDER BY value") == b"[(1, 1), (2, 2), (3, 3)]"
    check_copies(tmp_path, service, state, 1)


def test_corrupting_update_is_rejected_in_and_after_the_block_of_a_legacy_rename(tmp_path):
    service = StatementRunner()
    service.schema = "PRAGMA legacy_alter_table = ON;" + GUARDED_SCHEMA.format("BEFORE", "SELECT RAISE(IGNORE)")
    state, update = State(service, tmp_path / "state"), "UPDATE OR REPLACE renamed SET value = 'a' WHERE key = 2"
    for height, statement in enumerate(["ALTER TABLE items RENAME TO renamed", "SELECT 1"], 1):
        result, refusal = apply_statements(state, height, statement, update).results
        assert result == b"done" and refusal.startswith(REFUSAL_PREFIX)


@NEEDS_UNCONVERTED_DEFAULTS
def test_message_that_corrupts_an_index_and_then_deletes_its_rows_fails_no_block(tmp_path):
    state = State(ScriptRunner(), tmp_path / "state")
    rows = ", ".join(f"({key}, 0)" for key in range(200))
    migration = "ALTER TABLE items ADD is_set TEXT DEFAULT TRUE; CREATE INDEX by_flag ON items (is_set)"
    scripts = [f"INSERT INTO items VALUES {rows}", migration, "UPDATE items SET value = 1; DELETE FROM items"]
    *results, refusal = apply_statements(state, 1, *scripts).results
    assert results == [b"done"] * 2 and refusal.startswith(REFUSAL_PREFIX)
    assert state.answer_query(b"PRAGMA integrity_check") == b"[('ok',)]"


def test_index_that_is_corrupt_on_the_disk_fails_the_block_and_rejects_no_message(tmp_path):
    script = """
        DROP INDEX by_value;
        CREATE INDEX by_value ON items (value) WHERE key != 7;
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE INDEX by_value ON items (value)' WHERE name = 'by_value'
    """
    service = ScriptRunner(INDEXED_SCHEMA)
    apply_statements(State(service, tmp_path / "state"), 1, "INSERT INTO items VALUES (7, 7, 7)")
    with contextlib.closing(sqlite3.connect(tmp_path / "state")) as database:
        database.executescript(script)
    state = State(service, tmp_path / "state")
    with pytest.raises(sqlite3.DatabaseError, match="malformed"):
        apply_statements(state, 2, "DELETE FROM items WHERE key = 7")


def test_upgraded_and_replayed_databases_agree_after_two_blocks_rename_initial_tables(tmp_path):
    renames = ["""ALTER TABLE "odd ""name'" RENAME TO first""", "ALTER TABLE items RENAME TO second"]
    upgraded = State(ScriptRunner(), create_released_database(tmp_path, ";".join(renames)))
    (directory := tmp_path / "replayed").mkdir()
    replayed = State(ScriptRunner(), create_released_database(directory, ""))
    for height, rename in enumerate(renames, 2):
        apply_statements(replayed, height, rename)
    assert apply_statements(upgraded, 2).state_digest == apply_statements(replayed, 4).state_digest


class UncaughtScriptRunner(ScriptRunner):
    def apply_message(self, database, message):
        database.executescript(message.payload.decode())
        return b"done"


@pytest.mark.parametrize(
    ("rename", "target"),
    [
        ("TO renamed", "renamed SET value"),
        ("value TO renamed", "items SET renamed"),
        ("TO renamed; ALTER TABLE renamed RENAME TO items", "items SET value"),
    ],
)
def test_corrupting_update_is_rejected_in_the_block_of_a_rename(tmp_path, rename, target):
    script = GUARDED_SCHEMA.replace(" UNIQUE", "").format("BEFORE", "SELECT RAISE(IGNORE)")
    service = UncaughtScriptRunner(f"{script}; CREATE UNIQUE INDEX by_value ON items (value)")
    state, update = State(service, tmp_path / "state"), f"UPDATE OR REPLACE {target} = 'a' WHERE key = 2"
    result, refusal = apply_statements(state, 1, f"ALTER TABLE items RENAME {rename}", update).results
    assert result == b"done" and refusal.startswith(REFUSAL_PREFIX)
    check_copies(tmp_path, service, state, 1)


def test_snapshot_with_unconverted_defaults_is_restored_by_every_sqlite_version(tmp_path):
    schema = """
        CREATE TABLE flags (key PRIMARY KEY, is_set TEXT DEFAULT TRUE) WITHOUT ROWID;
        CREATE UNIQUE INDEX by_flag ON flags (is_set);
        CREATE TABLE typed (key INT PRIMARY KEY, data BLOB DEFAULT '') WITHOUT ROWID, STRICT;
    """
    rows = [b'["flags", 1, 1]', b'["flags", 2, "1"]', b'["typed", 1, ""]']
    snapshot = b"\n".join([b"stockade-service snapshot 1", *rows, b'["stockade_kept_integers"]\n'])
    state = State(ScriptRunner(schema), tmp_path / "state")
    state.restore_snapshot(1, io.BytesIO(snapshot))
    assert encode_snapshot(state) == snapshot
    assert apply_statements(state, 2).state_digest == sum_hashes(map(hash_row, rows))
