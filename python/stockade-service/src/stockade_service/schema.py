"""The objects of a database: its tables, indexes, views and triggers.

The service's `schema` and `initialize_state` create the initial objects. `SCHEMA_TABLE`, the record, has a row for each
object that differs from them, so snapshots and the digest cover the changes of messages like other rows.

Invariant: between blocks, `sqlite_schema` lists the objects that a restore creates, with the same text and order.
Memory: the statements of all objects.
"""

import contextlib
from collections.abc import Collection, Iterator, Sequence

from .connection import LOCAL_TABLES, SCHEMA_TABLE, Connection, quote_name
from .pragmas import open_temporary_database, store_pragmas
from .service import Service
from .tokens import normalize_whitespace

# The order in which objects can be created.
OBJECT_TYPES = ["table", "index", "view", "trigger"]
# The type and the name of an object.
Key = tuple[str, str]
# The statement of each object, in the order of creation. That of a dropped one is empty.
Objects = dict[Key, str]


def run_schema(database: Connection, service: Service) -> None:
    """The caller has begun a transaction."""
    with database.restrict_to_service(ignores_pragmas=True):
        database.executescript(f"{service.schema}\n;")


def run_initialization(database: Connection, service: Service) -> None:
    with database.restrict_to_service():
        service.initialize_state(database)


def create_initial_database(service: Service, pragmas: dict[str, str], expected: Objects | None) -> Connection:
    """Return a temporary database with the initial objects.

    `initialize_state` can be slow or import a file, so it runs only if `schema` alone does not create `expected`.
    """
    database = open_temporary_database("", service, pragmas)
    store_pragmas(database, pragmas)
    database.create_sequence_table()
    database.run_statement("BEGIN")
    run_schema(database, service)
    if expected is None or list(expected.items()) != list(list_normalized_objects(database).items()):
        try:
            run_initialization(database, service)
        except Exception as error:
            error.add_note(
                "`initialize_state` ran on a temporary database, because `schema` alone does not describe the "
                "service's database, which is unchanged. Revert any edit of `schema`, or give it its original inputs"
            )
            raise
    return database


def read_schema_rows(database: Connection) -> list[tuple[int, Key, str, str | None]]:
    """Return the row id, key, table and statement of the service's objects. An automatic index has no statement."""
    query = """
        SELECT rowid, type, name, tbl_name, sql FROM main.sqlite_schema
        WHERE tbl_name NOT GLOB 'sqlite_*' ORDER BY rowid
    """
    return [
        (row_id, (kind, name), table, statement)
        for row_id, kind, name, table, statement in database.run_statement(query)
        if table not in (SCHEMA_TABLE, *LOCAL_TABLES)
    ]


def list_objects(database: Connection) -> Objects:
    return sort_objects({key: statement for _, key, _, statement in read_schema_rows(database) if statement})


def list_normalized_objects(database: Connection) -> Objects:
    return {key: normalize_whitespace(statement) for key, statement in list_objects(database).items()}


def sort_objects(objects: Objects) -> Objects:
    return dict(sorted(objects.items(), key=lambda item: OBJECT_TYPES.index(item[0][0])))


def read_record(database: Connection) -> Objects:
    rows = database.run_statement(f"SELECT type, name, sql FROM {SCHEMA_TABLE} ORDER BY id")
    return {(kind, name): statement for kind, name, statement in rows}


def apply_changes(initial: Objects, changes: Objects) -> Objects:
    """An initial index keeps its position. Every other changed object follows the unchanged ones of its type."""
    objects = {key: sql for key, sql in initial.items() if key not in changes or key[0] == "index"} | changes
    return sort_objects({key: statement for key, statement in objects.items() if statement})


@contextlib.contextmanager
def allow_schema_writes(database: Connection) -> Iterator[None]:
    """SQLite parses `sqlite_schema` again afterwards, in the order of its row ids."""
    database.run_statement("PRAGMA writable_schema = ON")
    try:
        yield
    finally:
        database.run_statement("PRAGMA writable_schema = RESET")


def normalize_schema(database: Connection, initial: Objects) -> None:
    """Give the objects the text and the order of a restore. The database has those of `initial` and its record."""
    expected = apply_changes(initial, read_record(database))
    positions = {key: position for position, key in enumerate(expected)}
    # The sort is stable, so a table still precedes its automatic indexes.
    rows = sorted(read_schema_rows(database), key=lambda row: positions[row[1] if row[3] else ("table", row[2])])
    ((max_row_id,),) = database.run_statement("SELECT max(rowid) FROM main.sqlite_schema")
    ((schema_version,),) = database.run_statement("PRAGMA main.schema_version")
    with allow_schema_writes(database):
        for new_row_id, (row_id, key, _, _) in enumerate(rows, max_row_id + 1):
            update = "UPDATE main.sqlite_schema SET rowid = ?, sql = ? WHERE rowid = ?"
            database.run_statement(update, new_row_id, expected.get(key), row_id)
        # The other connections then parse it again too.
        database.run_statement(f"PRAGMA main.schema_version = {schema_version + 1}")


def list_recorded_suffix(
    keys: list[Key], objects: Objects, initial: Objects, changed_keys: Collection[Key]
) -> list[Key]:
    """Return the shortest suffix of `keys` that leaves only objects with the text and the relative order of `initial`.

    It ignores a difference that no object in `changed_keys` can have caused.
    """
    initial_positions = {key: position for position, key in enumerate(initial)}
    max_position, has_seen_change = -1, False
    for index, key in enumerate(keys):
        has_seen_change |= key in changed_keys
        position = initial_positions.get(key, max_position)
        if (key in changed_keys and objects[key] != initial.get(key)) or (has_seen_change and position < max_position):
            return keys[index:]
        max_position = max(max_position, position)
    return []


def write_record(database: Connection, initial: Objects, changed_keys: Collection[Key]) -> None:
    """Record how the objects in `changed_keys` differ from `initial`.

    SQLite checks indexes, fires triggers and runs foreign key actions in the order of creation. A restore creates the
    recorded objects last, so the successors of a changed trigger, or of a table with foreign keys, are recorded too.
    """
    objects = list_normalized_objects(database)
    ordered_keys = [key for key in objects if key[0] == "index" and key in changed_keys and key not in initial]
    for kind in ["table", "trigger"] if database.read_pragma("foreign_keys") else ["trigger"]:
        ordered_keys += list_recorded_suffix([key for key in objects if key[0] == kind], objects, initial, changed_keys)
    keys = {key for key in changed_keys if objects.get(key) != initial.get(key)}
    database.run_statement(f"DELETE FROM {SCHEMA_TABLE}")
    for position, key in enumerate(sorted(keys.difference(ordered_keys)) + ordered_keys):
        database.run_statement(f"INSERT INTO {SCHEMA_TABLE} VALUES (?, ?, ?, ?)", position, *key, objects.get(key, ""))


def record_block_changes(database: Connection, initial: Objects) -> None:
    write_record(database, initial, initial.keys() | list_objects(database).keys())
    normalize_schema(database, initial)


def replace_schema(database: Connection, statements: Sequence[str]) -> None:
    for kind, name in reversed(list_objects(database)):
        database.run_statement(f"DROP {kind} main.{quote_name(name)}")
    for statement in statements:
        database.run_statement(statement)
