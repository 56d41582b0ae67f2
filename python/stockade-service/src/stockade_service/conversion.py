"""Derives the record of a database in format 1, which has none, from its differences to the initial objects.

Invariant: the record is the one that format 2 derived, because it is part of the digest.
"""

import collections
import contextlib
import itertools
import sqlite3
from collections.abc import Iterator

from .connection import PROGRESS_TABLE, Connection
from .rows import read_columns
from .schema import Key, list_normalized_objects, list_objects, sort_objects, write_record
from .tokens import normalize_statement


def derive_record(database: Connection, initial: Connection) -> None:
    changed_keys = list_released_changes(database, initial)
    changed_keys |= list_orphaned_objects(database, initial, changed_keys)
    write_record(database, list_normalized_objects(initial), changed_keys)


def list_orphaned_objects(database: Connection, initial: Connection, changed_keys: set[Key]) -> set[Key]:
    """Return the initial objects that `database` lacks and no restore can create, as after the drop of their table."""
    objects, orphaned_keys = list_objects(database), set()
    unchanged_objects = {key: statement for key, statement in list_objects(initial).items() if key not in changed_keys}
    with contextlib.closing(sqlite3.connect(":memory:")) as copy:
        for key, statement in sort_objects(unchanged_objects | objects).items():
            try:
                copy.execute(statement)
            except sqlite3.OperationalError:
                orphaned_keys.add(key)
    return orphaned_keys - objects.keys()


def list_released_changes(database: Connection, initial: Connection) -> set[Key]:
    """Return the objects that messages have changed.

    An edit of `schema` better explains a view's other text or absence, or the indexes of an initial table. Those also
    differ between replicas that agreed, because the snapshots of format 1 omitted them.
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


def list_dropped_triggers(database: Connection, initial: Connection) -> set[Key]:
    """Return the missing triggers, if the row ids show that format 1 created `database` from this `schema`.

    It created `PROGRESS_TABLE` after the objects of `schema`. A restore created the triggers again.
    """
    query = "SELECT rowid, type, name FROM main.sqlite_schema"
    rows, expected = set(database.run_statement(query)), set(initial.run_statement(query))
    progress_row = (max(expected, default=(0,))[0] + 1, "table", PROGRESS_TABLE)
    triggers, expected_triggers = ({row[1:] for row in own if row[1] == "trigger"} for own in (rows, expected))
    is_unedited = progress_row in rows and all(row in expected for row in rows if row < progress_row)
    # An unknown trigger may be one that `schema` has renamed.
    return expected_triggers - triggers if is_unedited and triggers <= expected_triggers else set()


def list_rewritten_triggers(database: Connection, initial: Connection, has_rename: bool) -> set[Key]:
    """Return the initial triggers that format 1 wrote again, if one has other tokens or another firing order.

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
