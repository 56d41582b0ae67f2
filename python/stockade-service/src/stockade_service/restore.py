"""Replaces the objects and rows of a database by those of a snapshot. The restore and its check both use it.

A table can have rows that no INSERT stores. Such a table gets a laxer statement until all rows are loaded.
Memory: the statements of all objects, and one row.
"""

import sqlite3
from collections.abc import Callable

from .column_defaults import drop_objects, list_boolean_columns, store_boolean_defaults
from .connection import SCHEMA_TABLE, Connection, is_value_error, quote_name
from .rows import (
    CORRECTION_NAME,
    Value,
    decode_row,
    decode_text,
    format_placeholders,
    insert_row,
    list_parameters,
    read_columns,
    read_key_collations,
    read_stored_columns,
)
from .schema import Objects, apply_changes, normalize_schema, replace_schema
from .table_statements import remove_column_type, remove_row_checks, remove_stored_expressions, replace_table_statement

# `sqlite3` has no name for this extended result code.
SQLITE_CONSTRAINT_DATATYPE = 3091


class Restorer:
    """Call `add_line` for each line after the header, then `finish_restore`, and in any case `close`.

    `database` has neither foreign keys nor temporary triggers. The caller rolls its transaction back after an error.
    """

    def __init__(self, database: Connection, initial_objects: Objects) -> None:
        self._database, self._initial_objects = database, initial_objects
        # The rows of `SCHEMA_TABLE`, which precede all others. None once the objects exist.
        self._record: list[list[Value]] | None = []
        self._objects: Objects = {}
        # By table, the columns that would convert an integer, by their index in a row.
        self._text_columns: dict[str, dict[int, str]] = {}
        # The keys are the tables with another statement.
        self._untyped_columns: dict[str, set[str]] = {}
        self._unchecked_tables: set[str] = set()
        # The results of `read_stored_columns` and `read_key_collations` for the tables with corrections.
        self._corrected_tables: dict[str, tuple[dict[str, bool], dict[str, str]]] = {}
        self._dropped_indexes: list[str] = []
        self._keeps_integers = False
        self._ignores_checks = database.read_pragma("ignore_check_constraints")

    def close(self) -> None:
        self._database.run_statement(f"PRAGMA ignore_check_constraints = {self._ignores_checks}")

    def add_line(self, line: bytes) -> None:
        table, values = decode_row(line)
        if self._record is not None:
            if table == SCHEMA_TABLE:
                self._record.append(values)
                return
            self.create_tables()
        if not values:
            self._keeps_integers = True
        elif table == CORRECTION_NAME:
            self._write_row(self._correct_row, str(values[0]), values[1:])
        else:
            text_columns = self._text_columns.get(table, {})
            for index in list(text_columns):
                if index < len(values) and isinstance(values[index], int):
                    self._remove_type(table, text_columns.pop(index))
            self._write_row(insert_row, table, values)

    def create_tables(self) -> None:
        """Create all objects but the triggers, unless they exist. The snapshot has the rows that triggers wrote."""
        if self._record is None:
            return
        database, record, self._record = self._database, sorted(self._record), None
        texts = ([decode_text(database, value) for value in row[1:]] for row in record)
        self._objects = apply_changes(self._initial_objects, {(kind, name): text for kind, name, text in texts})
        database.run_statement(f"DELETE FROM {SCHEMA_TABLE}")
        replace_schema(database, [statement for (kind, _), statement in self._objects.items() if kind != "trigger"])
        for row in record:
            insert_row(database, SCHEMA_TABLE, row)
        self._text_columns = {table: list_boolean_columns(database, table) for table in read_columns(database)}

    def _write_row(
        self, write: Callable[[Connection, str, list[Value]], None], table: str, values: list[Value]
    ) -> None:
        while True:
            try:
                return write(self._database, table, values)
            except sqlite3.Error as error:
                if not is_value_error(error) or ("table", table) not in self._objects:
                    raise
                if error.sqlite_errorcode == SQLITE_CONSTRAINT_DATATYPE:
                    self._remove_type(table, str(error).partition(f" column {table}.")[2])
                elif table in self._unchecked_tables:
                    raise ValueError(f"table {table!r} refuses a row of the snapshot: {error}") from error
                else:
                    self._prepare_replacement(table)
                    self._unchecked_tables.add(table)
                    remove_row_checks(self._database, table)

    def _prepare_replacement(self, table: str) -> None:
        """The expressions of indexes and constraints depend on the statement of the table."""
        self._untyped_columns.setdefault(table, set())
        self._dropped_indexes += drop_objects(self._database, "index")
        self._database.run_statement("PRAGMA ignore_check_constraints = ON")

    def _remove_type(self, table: str, name: str) -> None:
        self._prepare_replacement(table)
        if name in self._untyped_columns[table]:
            raise ValueError(f"column {name!r} of table {table!r} refuses a value of the snapshot")
        self._untyped_columns[table].add(name)
        remove_column_type(self._database, table, name)

    def _correct_row(self, database: Connection, table: str, values: list[Value]) -> None:
        """Set the generated columns of the row that has all the other `values`, if there is one."""
        if table not in self._corrected_tables:
            self._corrected_tables[table] = read_stored_columns(database, table), read_key_collations(database, table)
            self._prepare_replacement(table)
            remove_stored_expressions(database, table)
        columns, collations = self._corrected_tables[table]
        row = dict(zip(columns, values, strict=True))
        generated, others = ({name: row[name] for name in row if columns[name] == own} for own in (True, False))
        ordered_values = [*generated.values(), *others.values()]
        placeholders = dict(zip([*generated, *others], format_placeholders(map(type, ordered_values)), strict=True))
        assignments = ", ".join(f"{name} = {placeholders[name]}" for name in generated)
        conditions = (f"{name} IS {placeholders[name]} COLLATE {collations.get(name, 'BINARY')}" for name in others)
        statement = f"UPDATE OR ABORT main.{quote_name(table)} SET {assignments} WHERE {' AND '.join(conditions)}"
        database.run_statement(statement, *list_parameters(ordered_values))

    def finish_restore(self) -> None:
        self.create_tables()
        self.close()
        database = self._database
        for table in self._untyped_columns:
            replace_table_statement(database, table, self._objects["table", table])
        for statement in self._dropped_indexes:
            database.run_statement(statement)
        if not self._keeps_integers:
            store_boolean_defaults(database, self._untyped_columns)
        for (kind, _), statement in self._objects.items():
            if kind == "trigger":
                database.run_statement(statement)
        normalize_schema(database, self._initial_objects)
