"""A service's schema: its pragmas, its checks, and its record in the state.

`SCHEMA_TABLE` has a row for each object that messages have created, changed or dropped, so snapshots and the digest
cover those changes like other rows. The other objects may differ between replicas, if the text of `schema` was edited.

Invariant: the record omits whitespace and the positions of views and of initial indexes. `normalize_schema` therefore
gives the database those of a restored one, so that no result depends on what the record omits.
"""

import collections
import contextlib
import itertools
import re
import sqlite3
from collections.abc import Iterable, Iterator, Sequence

from .connection import (
    PARTIAL_BLOCK_TABLE,
    PROGRESS_TABLE,
    READ_PRAGMAS,
    SCHEMA_TABLE,
    SENTINEL_VIEW,
    UNDO_TABLE,
    Connection,
    quote_name,
)
from .rows import read_columns
from .service import Service
from .tokens import normalize_statement, normalize_whitespace

# The order in which objects can be created.
OBJECT_TYPES = ["table", "index", "view", "trigger"]
# They write to the database file, unlike the settings of a connection.
STORED_PRAGMAS = {"application_id", "auto_vacuum", "default_cache_size", "user_version"}
# The statement of each object by its type and name, in the order of creation. That of a dropped one is empty.
Objects = dict[tuple[str, str], str]
# The row id in `sqlite_schema` and the statement of each object by its type and name.
SchemaRows = dict[tuple[str, str], tuple[int, str]]


def read_pragmas(service: Service) -> dict[str, str]:
    """Return the values that `service.schema` assigns. They belong to a connection, so each one needs them."""
    pragmas = {}

    def record_pragma(action: int, name: str | None, value: str | None, *_: str | None) -> int:
        if action == sqlite3.SQLITE_PRAGMA and name and value is not None and name.lower() not in READ_PRAGMAS:
            pragmas[name.lower()] = value
            return sqlite3.SQLITE_IGNORE
        return sqlite3.SQLITE_OK

    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.set_authorizer(record_pragma)
        database.executescript(service.schema)
    return pragmas


def apply_pragmas(database: Connection, pragmas: dict[str, str]) -> None:
    # A power loss may undo the newest transactions; the replica then replays their blocks. Without recursive
    # triggers, a row that REPLACE deletes would stay in the digest. Queries and snapshots need other connections.
    required = {"journal_mode": "WAL", "synchronous": "NORMAL", "recursive_triggers": "ON", "locking_mode": "NORMAL"}
    for name, value in (required | pragmas).items():
        database.run_statement(f"PRAGMA {quote_name(name)} = {quote_name(value)}").fetchall()
    for name, expected in [("journal_mode", "wal"), ("recursive_triggers", 1), ("locking_mode", "normal")]:
        if name in pragmas and database.read_pragma(name) != expected:
            raise ValueError(f"`schema` sets PRAGMA {name} = {pragmas[name]}, but the library needs {required[name]}")


def initialize_database(database: Connection, service: Service) -> None:
    """The caller has begun a transaction."""
    with database.restrict_to_service(ignores_pragmas=True):
        database.executescript(f"{service.schema}\n;")
    with database.restrict_to_service():
        service.initialize_state(database)


def create_initial_database(service: Service, pragmas: dict[str, str]) -> Connection:
    """Return a temporary database with the state before the first block."""
    database = Connection("")
    apply_pragmas(database, {name: value for name, value in pragmas.items() if name != "journal_mode"})
    database.create_sequence_table()
    database.run_statement("BEGIN")
    initialize_database(database, service)
    return database


def read_schema_rows(database: Connection) -> SchemaRows:
    query = """
        SELECT rowid, name, type, sql FROM main.sqlite_schema
        WHERE name NOT IN (?, ?, ?, ?, ?) AND name NOT GLOB 'sqlite_*' ORDER BY rowid
    """
    rows = database.run_statement(query, PROGRESS_TABLE, SCHEMA_TABLE, PARTIAL_BLOCK_TABLE, UNDO_TABLE, SENTINEL_VIEW)
    return {(kind, name): (row_id, statement) for row_id, name, kind, statement in rows}


def list_objects(database: Connection) -> Objects:
    return sort_objects({key: statement for key, (_, statement) in read_schema_rows(database).items()})


def sort_objects(objects: Objects) -> Objects:
    return dict(sorted(objects.items(), key=lambda item: OBJECT_TYPES.index(item[0][0])))


def list_ordered_types(database: Connection) -> list[str]:
    """Their order of creation is that in which SQLite fires triggers and runs foreign key actions."""
    return ["table", "trigger"] if database.read_pragma("foreign_keys") else ["trigger"]


def read_recorded_objects(database: Connection, initial: Objects) -> Objects:
    """Return the objects that a restore of the current state creates."""
    record = database.run_statement(f"SELECT type, name, sql FROM {SCHEMA_TABLE} ORDER BY id")
    return apply_changes(initial, {(kind, name): statement for kind, name, statement in record})


@contextlib.contextmanager
def allow_schema_writes(database: Connection) -> Iterator[None]:
    """SQLite parses `sqlite_schema` again afterwards, in the order of its row ids."""
    database.run_statement("PRAGMA writable_schema = ON")
    try:
        yield
    finally:
        database.run_statement("PRAGMA writable_schema = RESET")


def normalize_schema(database: Connection, initial: Objects) -> None:
    """Give the objects the whitespace, and the indexes and views the positions, that they have after a restore."""
    rows, expected = read_schema_rows(database), read_recorded_objects(database, initial)
    positions = {key: position for position, key in enumerate(expected) if key[0] in ("index", "view")}
    keys = sorted(rows, key=lambda key: (OBJECT_TYPES.index(key[0]), positions.get(key, len(expected))))
    ((max_row_id,),) = database.run_statement("SELECT max(rowid) FROM main.sqlite_schema")
    update = "UPDATE main.sqlite_schema SET rowid = ?, sql = ? WHERE rowid = ?"
    with allow_schema_writes(database):
        for new_row_id, key in enumerate(keys, max_row_id + 1):
            row_id, statement = rows[key]
            if is_equivalent(statement, expected.get(key, "")):
                statement = expected[key]
            # A table must still precede its automatic indexes.
            database.run_statement(update, row_id if key[0] == "table" else new_row_id, statement, row_id)


def is_equivalent(first: str, second: str) -> bool:
    return first == second or normalize_whitespace(first) == normalize_whitespace(second)


def recreate_sentinel(database: Connection) -> None:
    """Give `SENTINEL_VIEW` the highest row id, so that no object that the next block recreates keeps its row id."""
    database.run_statement(f"DROP VIEW IF EXISTS main.{SENTINEL_VIEW}")
    database.run_statement(f"CREATE VIEW main.{SENTINEL_VIEW} AS SELECT 1")


def record_block_changes(database: Connection, initial: Objects, earlier_rows: SchemaRows) -> None:
    """Record the objects that were created, altered or dropped since `earlier_rows`.

    The other objects are taken from `initial` and the record, because their presence and text can be replica-local.
    """
    rows = read_schema_rows(database)
    changed_keys = {key for key, _ in earlier_rows.items() ^ rows.items()}
    keys_by_row_id = {row_id: key for key, (row_id, _) in rows.items()}
    objects = {}
    for key, statement in read_recorded_objects(database, initial).items():
        if key not in changed_keys:
            objects[key] = statement
        elif key in earlier_rows and (altered_key := keys_by_row_id.get(earlier_rows[key][0])):
            objects[altered_key] = rows[altered_key][1]
    objects |= {key: statement for key, (_, statement) in rows.items() if key in changed_keys}
    record_changes(database, initial, objects, changed_keys)


def list_recorded_suffix(
    keys: list[tuple[str, str]], objects: Objects, initial: Objects, changed_keys: set[tuple[str, str]]
) -> list[tuple[str, str]]:
    """Return the shortest suffix of `keys` that leaves only objects with the text and the relative order of `initial`.

    A difference that no object in `changed_keys` can have caused is an edit of `schema`, and is not recorded.
    """
    initial_positions = {key: position for position, key in enumerate(initial)}
    max_position, has_seen_change = -1, False
    for index, key in enumerate(keys):
        has_seen_change |= key in changed_keys
        position = initial_positions.get(key, max_position)
        has_other_text = key in changed_keys and not is_equivalent(objects[key], initial.get(key, ""))
        if has_other_text or (has_seen_change and position < max_position):
            return keys[index:]
        max_position = max(max_position, position)
    return []


def list_orphaned_objects(database: Connection, objects: Objects) -> set[tuple[str, str]]:
    """Return the objects that `database` lacks and that no restore can create, as after the drop of their table."""
    orphaned_keys = set()
    if absent_keys := objects.keys() - read_schema_rows(database).keys():
        with contextlib.closing(sqlite3.connect(":memory:")) as copy:
            for key, statement in sort_objects(objects).items():
                try:
                    copy.execute(statement)
                except sqlite3.OperationalError:
                    orphaned_keys.add(key)
    return orphaned_keys & absent_keys


def record_changes(
    database: Connection, initial: Objects, objects: Objects, changed_keys: Iterable[tuple[str, str]]
) -> None:
    """Update `SCHEMA_TABLE` after the objects in `changed_keys` have changed, and normalize the schema.

    Invariant: `apply_changes` of `initial` and the record gives `objects`, those of `list_ordered_types` in their
    order. A restore creates the recorded ones last, so their successors are recorded too.
    """
    keys = set(database.run_statement(f"SELECT type, name FROM {SCHEMA_TABLE}")).union(changed_keys)
    unchanged_objects = {key: statement for key, statement in initial.items() if key not in keys}
    orphaned_keys = list_orphaned_objects(database, unchanged_objects | objects)
    objects = {key: statement for key, statement in objects.items() if key not in orphaned_keys}
    ordered_keys = [key for key in objects if key[0] == "index" and key in keys and key not in initial]
    for kind in list_ordered_types(database):
        ordered_keys += list_recorded_suffix([key for key in objects if key[0] == kind], objects, initial, keys)
    keys = {key for key in keys | orphaned_keys if not is_equivalent(objects.get(key, ""), initial.get(key, ""))}
    database.run_statement(f"DELETE FROM {SCHEMA_TABLE}")
    for position, key in enumerate(sorted(keys.difference(ordered_keys)) + ordered_keys):
        statement = normalize_whitespace(objects.get(key, ""))
        database.run_statement(f"INSERT INTO {SCHEMA_TABLE} VALUES (?, ?, ?, ?)", position, *key, statement)
    normalize_schema(database, initial)


def list_released_changes(database: Connection, initial: Connection) -> set[tuple[str, str]]:
    """Return the objects that messages have changed in the database of a release that recorded no changes.

    An edit of `schema` better explains a view's other text or absence, or the indexes of an initial table. Those also
    differ between replicas that agreed, because the snapshots of such a release omitted them.
    """
    columns, initial_columns = read_columns(database), read_columns(initial)
    keys = {("table", table) for table in initial_columns if columns.get(table) != initial_columns[table]}
    indexes = database.run_statement("SELECT name, tbl_name FROM main.sqlite_schema WHERE type = 'index'")
    ambiguous_keys = {("index", name) for name, table in indexes if table in initial_columns}
    has_rename = any(columns.get(table, [])[: len(names)] != names for table, names in initial_columns.items())
    keys |= list_dropped_triggers(database, initial) | list_rewritten_triggers(database, initial, has_rename)
    objects, initial_objects = list_objects(database), list_objects(initial)
    # A rename rewrites the objects that name the table or the column.
    keys |= {
        key
        for key in objects.keys() & initial_objects.keys()
        if has_rename
        and key[0] != "trigger"
        and normalize_statement(objects[key]) != normalize_statement(initial_objects[key])
    }
    return keys | (objects.keys() - initial_objects.keys() - ambiguous_keys)


def list_dropped_triggers(database: Connection, initial: Connection) -> set[tuple[str, str]]:
    """Return the missing triggers, if the row ids show that such a release created `database` from this `schema`.

    It created `PROGRESS_TABLE` after the objects of `schema`. A restore created the triggers again.
    """
    query = "SELECT rowid, type, name FROM main.sqlite_schema"
    rows, expected = set(database.run_statement(query)), set(initial.run_statement(query))
    progress_row = (max(expected, default=(0,))[0] + 1, "table", PROGRESS_TABLE)
    triggers, expected_triggers = ({row[1:] for row in own if row[1] == "trigger"} for own in (rows, expected))
    is_unedited = progress_row in rows and all(row in expected for row in rows if row < progress_row)
    # An unknown trigger may be one that `schema` has renamed.
    return expected_triggers - triggers if is_unedited and triggers <= expected_triggers else set()


def list_rewritten_triggers(database: Connection, initial: Connection, has_rename: bool) -> set[tuple[str, str]]:
    """Return the initial triggers that such a release wrote again, if one has other tokens or another firing order.

    A recreated trigger follows `PROGRESS_TABLE`, and renaming a table or a column rewrites one in place. A restore
    also recreated the triggers, but on only some replicas, so the row id alone must not change the record.
    """
    query = "SELECT name, lower(tbl_name), sql FROM main.sqlite_schema WHERE type = 'trigger' ORDER BY rowid"
    rows, initial_rows = (own.run_statement(query).fetchall() for own in (database, initial))
    shared_names = {row[0] for row in rows} & {row[0] for row in initial_rows}

    def describe_triggers(trigger_rows: list[tuple[str, str, str]]) -> dict[str, tuple[int, list[str]]]:
        positions: dict[str, Iterator[int]] = collections.defaultdict(itertools.count)
        shared_rows = (row for row in trigger_rows if row[0] in shared_names)
        return {name: (next(positions[table]), normalize_statement(sql)) for name, table, sql in shared_rows}

    query = "SELECT name FROM main.sqlite_schema WHERE type = 'trigger' OR name = ? ORDER BY rowid"
    names = [name for (name,) in database.run_statement(query, PROGRESS_TABLE)]
    rewritten_names = shared_names.intersection(names if has_rename else names[names.index(PROGRESS_TABLE) :])
    actual, expected = describe_triggers(rows), describe_triggers(initial_rows)
    has_difference = any(actual[name] != expected[name] for name in rewritten_names)
    return {("trigger", name) for name in rewritten_names} if has_difference else set()


def list_local_objects(database: Connection, initial: Objects) -> Objects:
    """Return `initial` with the unrecorded indexes of `database`, which messages may have changed in a past release."""
    recorded_keys = set(database.run_statement(f"SELECT type, name FROM {SCHEMA_TABLE}"))
    objects = list_objects(database)
    keys = [key for key in initial | objects if key[0] == "index" and key not in recorded_keys]
    return apply_changes(initial, {key: objects.get(key, "") for key in keys})


def apply_changes(initial: Objects, changes: Objects) -> Objects:
    """An initial index keeps its position. Every other changed object follows the unchanged ones of its type."""
    objects = {key: sql for key, sql in initial.items() if key not in changes or key[0] == "index"} | changes
    return sort_objects({key: statement for key, statement in objects.items() if statement})


def replace_schema(database: Connection, statements: Sequence[str]) -> None:
    for kind, name in reversed(list_objects(database)):
        database.run_statement(f"DROP {kind} main.{quote_name(name)}")
    for statement in statements:
        database.run_statement(statement)


def check_schema(database: Connection, pragmas: dict[str, str]) -> None:
    """Refuse a schema with which a valid message could fail its block."""
    objects = list_objects(database)
    for (kind, name), statement in objects.items():
        is_deferred = re.search(r"(?<!NOT )\bDEFERRABLE\s+INITIALLY\s+DEFERRED\b", statement, re.IGNORECASE)
        if is_deferred and database.read_pragma("foreign_keys"):
            raise ValueError(f"{kind} {name!r} has a deferred foreign key, whose violation would fail a whole block")
    if "recursive_triggers" not in pragmas and (trigger := find_recursive_trigger(database, objects)) is not None:
        raise ValueError(
            f"trigger {trigger!r} fires itself, because the library needs recursive triggers. Give it a WHEN clause "
            "that its own write makes false, or put PRAGMA recursive_triggers = ON in `schema` if its recursion ends"
        )


def find_recursive_trigger(database: Connection, objects: Objects) -> str | None:
    """Return a trigger without a WHEN clause whose own statements fire it."""
    rows = database.run_statement("SELECT name, tbl_name, sql FROM main.sqlite_schema WHERE type = 'trigger'")
    if not (triggers := [row for row in rows if not re.search(r"\bWHEN\b", row[2], re.IGNORECASE)]):
        return None
    columns = {table.lower(): names for table, names in read_columns(database).items()}
    # A cached EXPLAIN would not notice another trigger.
    with contextlib.closing(sqlite3.connect(":memory:", cached_statements=0)) as copy:
        # A statement that does not compile here, such as one with the service's own function, shows nothing.
        try:
            for (kind, _), statement in objects.items():
                if kind != "trigger":
                    copy.execute(statement)
        except sqlite3.OperationalError:
            return None
        for name, table, statement in triggers:
            with contextlib.suppress(sqlite3.OperationalError):
                copy.execute(statement)
                if table.lower() in columns and has_nested_trigger(copy, table, columns[table.lower()]):
                    return str(name)
            copy.execute(f"DROP TRIGGER IF EXISTS {quote_name(name)}")
    return None


def has_nested_trigger(database: sqlite3.Connection, table: str, columns: list[str]) -> bool:
    """`database` has one trigger. The opcode `Program` calls it, so a second one is inside it."""
    table, assignments = quote_name(table), ", ".join(f"{column} = {column}" for column in columns)
    writes = [f"INSERT INTO {table} DEFAULT VALUES", f"UPDATE {table} SET {assignments}", f"DELETE FROM {table}"]
    return any(sum(row[1] == "Program" for row in database.execute(f"EXPLAIN {write}")) > 1 for write in writes)
