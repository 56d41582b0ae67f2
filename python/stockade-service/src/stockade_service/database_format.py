"""Creates a database, converts an earlier format, and refuses a database that the service does not describe.

Format 1 has `PROGRESS_TABLE`. Format 2 adds the record and the tables of a partial block. Format 3 adds the outcomes
and `METADATA_TABLE`, which has the initial objects, the SQLite version and the digest.

Invariant: a database that opens has exactly the objects that a restore of its snapshot creates, and its initial objects
never change. All functions run in one transaction, which the caller rolls back after a refusal.
"""

import contextlib
import json
import sqlite3
from pathlib import Path
from typing import Any

from .column_defaults import store_boolean_defaults
from .connection import (
    METADATA_TABLE,
    OUTCOME_TABLE,
    PARTIAL_BLOCK_TABLE,
    PROGRESS_TABLE,
    SCHEMA_TABLE,
    UNDO_TABLE,
    Connection,
    fold_name,
    quote_name,
)
from .conversion import derive_record
from .guards import has_corrupt_index, list_tables
from .pragmas import store_pragmas
from .rows import read_columns
from .schema import (
    Key,
    Objects,
    apply_changes,
    create_initial_database,
    list_normalized_objects,
    normalize_schema,
    read_record,
    read_schema_rows,
    run_initialization,
    run_schema,
    sort_objects,
)
from .service import Service
from .tokens import normalize_statement

# In the order of creation, which `sqlite_schema` shows.
TABLE_DEFINITIONS = {
    PROGRESS_TABLE: "AS SELECT 0 AS height, x'' AS group_id",
    SCHEMA_TABLE: "(id PRIMARY KEY, type, name, sql) WITHOUT ROWID",
    PARTIAL_BLOCK_TABLE: "(position INTEGER PRIMARY KEY, result, is_reported, message_hash)",
    UNDO_TABLE: "(encoded_row, sign)",
    METADATA_TABLE: "(name PRIMARY KEY, value) WITHOUT ROWID",
    OUTCOME_TABLE: "(height INTEGER PRIMARY KEY, block_hash, end_offset, outcome)",
}
# A restore creates none of them. Format 1 allowed ANALYZE, whose statistics change the order of a query's rows.
OBSOLETE_OBJECTS = [("VIEW", "stockade_sentinel"), ("TABLE", "sqlite_stat1"), ("TABLE", "sqlite_stat4")]
RESET_ADVICE = "delete the database, and the replica restores it from a snapshot of the group"


class SchemaMismatchError(ValueError):
    """The service's `schema` does not describe its database, which is unchanged."""

    def __init__(self, path: Path, initial: Objects, required: Objects) -> None:
        self.required_statements = list(required.values())
        """The statements of a `schema` that does, without its pragmas and rows."""
        super().__init__(
            f"`schema` does not describe {path}, which is unchanged. To open it, edit `schema` on every member:\n"
            + "".join(f"- {edit}\n" for edit in list_edits(initial, required))
            + "Then change objects only with messages. If the other members already run this `schema`, "
            + RESET_ADVICE
        )


def list_edits(initial: Objects, required: Objects) -> list[str]:
    edits = [f"remove: {statement}" for key, statement in initial.items() if key not in required]
    for key, statement in required.items():
        if statement != initial.get(key):
            edits.append(f"replace {key[0]} {key[1]!r} by: {statement}" if key in initial else f"add: {statement}")
    # The order that results if each added object is appended to `schema`.
    edited_keys = [key for key in sort_objects(initial | required) if key in required]
    for kind in dict.fromkeys(key[0] for key, edited in zip(required, edited_keys, strict=True) if key != edited):
        edits.append(f"create each {kind} in this order: {', '.join(key[1] for key in required if key[0] == kind)}")
    return edits


def read_metadata(database: Connection, name: str) -> Any:
    query = f"SELECT (SELECT value FROM {METADATA_TABLE} WHERE name = ?)"
    return database.run_statement(query, name).fetchone()[0]


def write_metadata(database: Connection, name: str, value: str | bytes) -> None:
    statement = f"INSERT INTO {METADATA_TABLE} VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2 WHERE value != ?2"
    database.run_statement(statement, name, value)


def prepare_database(database: Connection, path: Path, service: Service, pragmas: dict[str, str]) -> Objects:
    """Bring the database to format 3, and return its initial objects."""
    # 0 for a new database.
    format_version = len(list_tables(database) & {PROGRESS_TABLE, SCHEMA_TABLE, METADATA_TABLE})
    store_pragmas(database, pragmas)
    if format_version == 0:
        run_schema(database, service)
        run_initialization(database, service)
    for table, definition in TABLE_DEFINITIONS.items():
        database.run_statement(f"CREATE TABLE IF NOT EXISTS {table} {definition}")
    if format_version == 0:
        initial = list_normalized_objects(database)
    else:
        required = find_initial_objects(database, format_version)
        with contextlib.closing(create_initial_database(service, pragmas, required)) as initial_database:
            check_encoding(database, path, initial_database)
            initial = list_normalized_objects(initial_database)
            if required is None or format_version < 3:
                required = convert_database(database, path, initial_database, format_version)
        if list(required.items()) != list(initial.items()):
            raise SchemaMismatchError(path, initial, required)
        check_objects(database, path, initial, format_version)
        if read_metadata(database, "sqlite_version") != sqlite3.sqlite_version:
            check_indexes(database, path)
    write_metadata(database, "initial_objects", json.dumps(list(initial.items())))
    normalize_schema(database, initial)
    if format_version < 2:
        store_boolean_defaults(database, read_columns(database))
    return initial


def find_initial_objects(database: Connection, format_version: int) -> Objects | None:
    """Return the initial objects if `database` shows them. Format 2 does until a message changes one."""
    if format_version == 3:
        return {tuple(key): text for key, text in json.loads(read_metadata(database, "initial_objects"))}
    if format_version == 2 and not read_record(database):
        objects = list_normalized_objects(database)
        return {key: text for key, text in objects.items() if (key[0].upper(), key[1]) not in OBSOLETE_OBJECTS}
    return None


def check_encoding(database: Connection, path: Path, initial_database: Connection) -> None:
    """Snapshots and the digest have the stored bytes of a text, which another encoding reads as other characters."""
    stored, expected = (own.read_pragma("encoding") for own in (database, initial_database))
    if stored != expected:
        raise ValueError(
            f"{path} has the encoding {stored} and is unchanged, but `schema` gives {expected}. "
            f"To open it, put PRAGMA encoding = '{stored}' in `schema` on every member"
        )


def convert_database(database: Connection, path: Path, initial_database: Connection, format_version: int) -> Objects:
    """Return the initial objects that describe a database of format 1 or 2."""
    initial = list_normalized_objects(initial_database)
    if format_version == 1 and database.read_pragma("foreign_keys"):
        raise ValueError(
            f"{path} was written by a version that ignored PRAGMA foreign_keys. Remove the pragma from "
            "`schema` on every replica, because it would change the results of the stored messages"
        )
    if format_version == 1:
        derive_record(database, initial_database)
    for kind, name in OBSOLETE_OBJECTS:
        database.run_statement(f"DROP {kind} IF EXISTS main.{name}")
    create_missing_objects(database, initial)
    required = derive_initial_objects(database, initial_database)
    if format_version == 1 and list(required.items()) != list(initial.items()):
        # `derive_record` recognizes a dropped trigger only with an unedited `schema`.
        objects = list_normalized_objects(database)
        return {key: statement for key, statement in required.items() if key[0] != "trigger" or key in objects}
    return required


def create_missing_objects(database: Connection, initial: Objects) -> None:
    """Create the views and non-unique indexes that `schema` gained before format 3. They constrain no row."""
    objects = list_normalized_objects(database)
    for key, statement in apply_changes(initial, read_record(database)).items():
        if key not in objects and statement.startswith(("CREATE INDEX", "CREATE VIEW")):
            try_statement(database, statement)


def try_statement(database: Connection, statement: str) -> bool:
    """Return whether the objects of `database` allow `statement`."""
    try:
        database.run_statement(statement)
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode != sqlite3.SQLITE_ERROR:
            raise
        return False
    return True


def list_differences(database: Connection, initial: Objects) -> list[Key]:
    """Return the objects whose tokens differ from those after a restore."""
    actual, expected = list_normalized_objects(database), apply_changes(initial, read_record(database))
    return [
        key
        for key in actual | expected
        if normalize_statement(actual.get(key, "")) != normalize_statement(expected.get(key, ""))
    ]


def derive_initial_objects(database: Connection, initial_database: Connection) -> Objects:
    """Return the objects of `initial_database`, changed so that they and the record give those of `database`."""
    required, actual = list_normalized_objects(initial_database), list_normalized_objects(database)
    record = read_record(database)
    tables = {key: fold_name(table) for _, key, table, _ in read_schema_rows(database)}
    table_keys = {table: key for key, table in tables.items() if key[0] == "table"}
    for key in list_differences(database, required):
        if key in record:
            continue
        required[key] = actual.get(key, "")
        if key[0] == "index" and key in actual and not can_create_index(initial_database, key, actual[key]):
            # It uses a column that a message has added.
            required[table_keys[tables[key]]] = actual[table_keys[tables[key]]]
    required = sort_objects({key: statement for key, statement in required.items() if statement})

    def list_firing_order(objects: Objects) -> list[Key]:
        return sorted((key for key in objects if key[0] == "trigger" and key in tables), key=tables.__getitem__)

    if list_firing_order(actual) != list_firing_order(apply_changes(required, record)):
        required |= {key: required.pop(key) for key in actual if key[0] == "trigger" and key in required}
    return required


def can_create_index(database: Connection, key: Key, statement: str) -> bool:
    database.run_statement("SAVEPOINT trial")
    try:
        database.run_statement(f"DROP INDEX IF EXISTS {quote_name(key[1])}")
        return try_statement(database, statement)
    except sqlite3.IntegrityError:
        return True
    finally:
        database.run_statement("ROLLBACK TO trial")


def check_objects(database: Connection, path: Path, initial: Objects, format_version: int) -> None:
    if keys := list_differences(database, initial):
        names = ", ".join(f"{kind} {name!r}" for kind, name in keys)
        if format_version < 3:
            raise ValueError(
                f"the snapshots of {path}, which is unchanged, have another definition of {names}, after an edit of "
                "`schema` or a change by another program. Run it with the earlier stockade-service, and let a message "
                "replace each of those objects by a copy"
            )
        raise ValueError(
            f"another program has created, changed or dropped {names} in {path}; undo that, or {RESET_ADVICE}"
        )


def check_indexes(database: Connection, path: Path) -> None:
    """No restore creates a corrupt index. Format 1 allowed one, and another SQLite version can compute other keys."""
    if tables := [table for table in read_columns(database) if has_corrupt_index(database, table)]:
        version = read_metadata(database, "sqlite_version")
        origin = f"SQLite {version}" if version else "the versions of stockade-service and SQLite that wrote it"
        raise ValueError(
            f"SQLite {sqlite3.sqlite_version} finds a corrupt index of table {tables[0]!r} in {path}, which is "
            f"unchanged. Run it with {origin}, and let a message replace that table by a copy without its duplicates. "
            "Name the columns in its SELECT, because `SELECT *` also copies the index"
        )


def bind_sqlite_version(database: Connection, path: Path, state_digest: bytes) -> None:
    """Refuse a SQLite version that reads other values than the one that wrote the database."""
    version = read_metadata(database, "sqlite_version")
    if version not in (None, sqlite3.sqlite_version) and read_metadata(database, "state_digest") != state_digest:
        raise ValueError(
            f"SQLite {sqlite3.sqlite_version} reads other values from {path} than SQLite {version}, which wrote it. "
            f"The database is unchanged. Run it with SQLite {version}, or {RESET_ADVICE}"
        )
    write_metadata(database, "sqlite_version", sqlite3.sqlite_version)
    write_metadata(database, "state_digest", state_digest)
