"""The rows of a snapshot, and the check that they restore to an equal state.

Invariant: `stream_checked_rows` ends without an error only if `Restorer` has turned exactly the yielded lines into the
objects, stored values and index entries of the source, on a connection that no message has used.
Rationale: the replica signs only a complete snapshot, and prunes the log only behind a signed one.
Memory: SQLite's page caches and one row. Disk: an unlinked copy of the database, and the corrections.
"""

import contextlib
import itertools
import marshal
import sqlite3
import tempfile
from collections.abc import Iterator
from pathlib import Path

from .column_defaults import KEPT_INTEGERS_ROW, has_kept_integers
from .connection import MISSING_DEFINITION_ERRORS, SCHEMA_TABLE, Connection, is_value_error
from .database_format import TABLE_DEFINITIONS
from .guards import INDEX_ERROR_PATTERN, MAX_INTEGRITY_ERROR_COUNT, check_integrity, list_computed_indexes
from .pragmas import open_temporary_database
from .restore import Restorer
from .rows import Value, encode_correction, encode_table, read_columns, read_stored_columns, select_stored_rows
from .schema import Objects, read_schema_rows
from .service import Service

SNAPSHOT_HEADER = b"stockade-service snapshot 1\n"
# The bytes of a later version depend on the identity of the objects.
MARSHAL_VERSION = 2


class UnrestorableStateError(ValueError):
    def __init__(self, cause: object) -> None:
        if str(cause).startswith(MISSING_DEFINITION_ERRORS):
            cause = f"{cause}; create it in the service's `prepare_connection`"
        super().__init__(f"the snapshot does not restore to an equal state: {cause}")


def open_scratch_database(directory: Path, service: Service, pragmas: dict[str, str]) -> Connection:
    """Return an empty database in a transaction. Its file is unlinked, so a killed process leaves nothing behind."""
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        database = open_temporary_database(file.name, service, pragmas)
    for pragma in ("synchronous", "secure_delete", "foreign_keys"):
        database.run_statement(f"PRAGMA {pragma} = OFF").fetchall()
    database.run_statement("BEGIN")
    database.run_statement(f"CREATE TABLE {SCHEMA_TABLE} {TABLE_DEFINITIONS[SCHEMA_TABLE]}")
    return database


def find_different_rows(source: Connection, scratch: Connection, table: str) -> Iterator[tuple[Value, ...]]:
    """Yield the rows of `source` that `scratch` stores otherwise. Unlike `==`, it distinguishes 1 from 1.0."""
    for expected, actual in itertools.zip_longest(*(select_stored_rows(own, table) for own in (source, scratch))):
        if expected is None or actual is None:
            raise ValueError(f"table {table!r} has another number of rows")
        if marshal.dumps(expected, MARSHAL_VERSION) != marshal.dumps(actual, MARSHAL_VERSION):
            yield expected


def encode_rows(source: Connection, scratch: Connection, restorer: Restorer, directory: Path) -> Iterator[bytes]:
    """The caller passes each line to `restorer` before it takes the next."""
    columns = read_columns(source)
    for table in columns:
        yield from (row + b"\n" for row in encode_table(source, table, columns[table]))
    restorer.create_tables()
    for table in (table for table in columns if any(read_stored_columns(source, table).values())):
        # A correction changes the schema of `scratch`, which an open cursor would prevent.
        with tempfile.TemporaryFile(dir=directory) as corrections:
            rows = find_different_rows(source, scratch, table)
            corrections.writelines(encode_correction(table, *row) + b"\n" for row in rows)
            corrections.seek(0)
            yield from corrections
    if has_kept_integers(source, columns):
        yield KEPT_INTEGERS_ROW


def list_index_errors(database: Connection, table: str) -> list[str]:
    """Raises `ValueError` if the rows keep SQLite from checking a computed index."""
    try:
        errors = check_integrity(database, table)
        obstacle = errors[0] if len(errors) >= MAX_INTEGRITY_ERROR_COUNT else None
    except sqlite3.Error as error:
        if not is_value_error(error):
            raise
        errors, obstacle = [], str(error)
    if obstacle and (indexes := list_computed_indexes(database, table)):
        raise ValueError(f"SQLite cannot check the index {indexes[0]!r} of table {table!r}: {obstacle}")
    return list(filter(INDEX_ERROR_PATTERN.match, errors))


def compare_states(source: Connection, scratch: Connection) -> None:
    expected_objects, actual_objects = ([row[1:] for row in read_schema_rows(own)] for own in (source, scratch))
    for expected, actual in itertools.zip_longest(expected_objects, actual_objects):
        if expected != actual:
            kind, name = (expected or actual)[0]
            raise ValueError(f"{kind} {name!r} has another statement or position")
    for table in read_columns(source):
        if next(find_different_rows(source, scratch, table), None):
            raise ValueError(f"a row of table {table!r} has other values")
        if source.run_statement("SELECT 1 FROM pragma_index_list(?, 'main') WHERE origin != 'pk'", table).fetchall():
            expected_errors, actual_errors = (list_index_errors(own, table) for own in (source, scratch))
            if expected_errors != actual_errors:
                error = next(iter(expected_errors or actual_errors))
                raise ValueError(f"an index of table {table!r} has other entries ({error}); drop it with a message")


def stream_checked_rows(
    source: Connection, initial_objects: Objects, directory: Path, service: Service, pragmas: dict[str, str]
) -> Iterator[bytes]:
    """Yield the lines after the header. `source` has a read transaction."""
    with contextlib.closing(open_scratch_database(directory, service, pragmas)) as scratch:
        restorer = Restorer(scratch, initial_objects)
        try:
            for line in encode_rows(source, scratch, restorer, directory):
                restorer.add_line(line)
                yield line
            restorer.finish_restore()
            compare_states(source, scratch)
        except (ValueError, sqlite3.Error) as error:
            raise UnrestorableStateError(error) from error
