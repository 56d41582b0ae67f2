"""The SQLite connection that a service's code receives.

Invariant: every statement of the service runs inside the library's transaction, and changes only what snapshots cover.
"""

import contextlib
import re
import sqlite3
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, Self

from .delete_tracker import DeleteTracker

PROGRESS_TABLE = "stockade_progress"
SCHEMA_TABLE = "stockade_schema"
PARTIAL_BLOCK_TABLE = "stockade_partial_block"
UNDO_TABLE = "stockade_undo"
METADATA_TABLE = "stockade_metadata"
OUTCOME_TABLE = "stockade_outcomes"
# The stored tables that snapshots and the digest omit.
LOCAL_TABLES = (PROGRESS_TABLE, PARTIAL_BLOCK_TABLE, UNDO_TABLE, METADATA_TABLE, OUTCOME_TABLE)
DIGEST_TABLE = "stockade_digest"
WRITTEN_KEYS_TABLE = "stockade_written_keys"
QUERY_SAVEPOINT = "stockade_query"
MESSAGE_SAVEPOINT = "stockade_message"
DIGEST_TRIGGER_PREFIX = "stockade "
# Also matches any RAISE with a comment before its first argument.
RAISE_IGNORE_PATTERN = re.compile(r"raise\W*(ignore|--|/\*)", re.IGNORECASE)
FAIL_PATTERN = re.compile(r"\bfail\b", re.IGNORECASE)
SAVEPOINT_KEYWORD_PATTERN = re.compile("savepoint|release|rollback", re.IGNORECASE)
# The groups are the verb and the name. It omits comments, and names that need their quotes.
SAVEPOINT_STATEMENT_PATTERN = re.compile(
    r"""\s*(savepoint|release|rollback)(?:\s+(?:transaction|to|savepoint))*\s+["'`[]?(\w+)["'`\]]?[\s;]*""",
    re.IGNORECASE | re.ASCII,
)
# Like a constraint, and unlike a disk, endless recursion fails on every replica. It has no error code of its own.
TRIGGER_DEPTH_ERROR = "too many levels of trigger recursion"
# The text of the same error in SQLite 3.54.
NEWER_TRIGGER_DEPTH_ERROR = "triggers nested too deep"

# The errors of a function or collation that a connection lacks.
MISSING_DEFINITION_ERRORS = ("no such function", "unknown function", "no such collation")

RESERVED_NAMES = {*LOCAL_TABLES, SCHEMA_TABLE, DIGEST_TABLE, WRITTEN_KEYS_TABLE, MESSAGE_SAVEPOINT}
READ_ACTIONS = {
    sqlite3.SQLITE_FUNCTION,
    sqlite3.SQLITE_PRAGMA,
    sqlite3.SQLITE_READ,
    sqlite3.SQLITE_RECURSIVE,
    sqlite3.SQLITE_SAVEPOINT,
    sqlite3.SQLITE_SELECT,
    sqlite3.SQLITE_TRANSACTION,
}
DEFINITION_ACTIONS = {
    sqlite3.SQLITE_ALTER_TABLE,
    sqlite3.SQLITE_CREATE_TABLE,
    sqlite3.SQLITE_CREATE_VIEW,
    sqlite3.SQLITE_DROP_TABLE,
    sqlite3.SQLITE_DROP_TRIGGER,
}
REFUSED_ACTIONS = {
    sqlite3.SQLITE_ANALYZE: "ANALYZE",
    sqlite3.SQLITE_ATTACH: "ATTACH",
    sqlite3.SQLITE_CREATE_VTABLE: "CREATE VIRTUAL TABLE",
}
# Their argument selects what to read. That of any other pragma is a new value.
READ_PRAGMAS = {
    "foreign_key_check",
    "foreign_key_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
}
# A name, and the result of `count_attempted_keys` at its creation.
Savepoint = tuple[str, dict[str, int]]


def quote_name(name: str, quote: str = '"') -> str:
    return quote + name.replace(quote, 2 * quote) + quote


def fold_name(name: str) -> str:
    """SQLite ignores only the case of ASCII letters. A service can override the SQL function `lower`."""
    return name.encode().lower().decode()


def is_value_error(error: sqlite3.Error) -> bool:
    """Return whether a constraint or an expression has refused a value, which happens on every replica alike."""
    is_expression_error = getattr(error, "sqlite_errorcode", 0) in (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_TOOBIG)
    return isinstance(error, sqlite3.IntegrityError) or (
        is_expression_error and not str(error).startswith(MISSING_DEFINITION_ERRORS)
    )


def describe_unsupported_action(action: int, first: str, second: str | None) -> str | None:
    """The parameters are those of SQLite's authorizer."""
    if action == sqlite3.SQLITE_PRAGMA and second is not None and first.lower() not in READ_PRAGMAS:
        return f"PRAGMA {first} = {second} outside `schema`"
    if action == sqlite3.SQLITE_TRANSACTION and first == "ROLLBACK":
        return "ROLLBACK instead of RejectionError"
    is_read = action in READ_ACTIONS and action != sqlite3.SQLITE_SAVEPOINT
    if not is_read and (names := RESERVED_NAMES & {first.lower(), (second or "").lower()}):
        return f"changing {min(names)}"
    return REFUSED_ACTIONS.get(action)


class Cursor(sqlite3.Cursor):
    connection: "Connection"

    def execute(self, *arguments: Any) -> Self:
        self.connection.run_in_transaction(self, super().execute, arguments)
        return self

    def executemany(self, *arguments: Any) -> Self:
        self.connection.run_in_transaction(self, super().executemany, arguments)
        return self

    def executescript(self, *arguments: Any) -> Self:
        self.connection.run_in_transaction(self, super().executescript, arguments)
        return self


class Connection(sqlite3.Connection):
    def __init__(self, path: Path | str, is_read_only: bool = False) -> None:
        super().__init__(path, isolation_level=None, check_same_thread=False)
        self._is_read_only = is_read_only
        self._is_service_running = self._ignores_pragmas = self._is_query = self._has_set_query_only = False
        self._refusal: str | None = None
        self._service_cursors: weakref.WeakSet[sqlite3.Cursor] = weakref.WeakSet()
        self._has_temporary_objects = self._ignores_temporary_updates = False
        # Never reset, because a cached statement runs without the authorizer.
        self._can_write_sequences = False
        # The library reads TEXT as `str`, whichever `text_factory` the service has set.
        self._service_text_factory = self.text_factory
        # The count of the service's open `with` blocks.
        self._block_depth = 0
        # The error with which SQLite ended the transaction while the service ran.
        self.rollback_cause: sqlite3.Error | None = None
        # Whether the service tried to write although `is_read_only` is set.
        self.has_refused_write = False
        # The encoded keys that the digest's BEFORE triggers have logged in this transaction, by table and in order.
        self.attempted_keys: dict[str, dict[bytes, None]] = {}
        # The newest savepoints of the service, from the oldest of them.
        self._savepoints: list[Savepoint] = []
        # Counts the calls of `run_in_transaction`, which a user-defined function can nest.
        self._call_count = 0
        # The tables on which the running message has created a trigger.
        self._trigger_tables: set[str] = set()
        # The tables for which SQLite may have skipped the digest's AFTER triggers in this transaction.
        self.unlogged_tables: set[str] = set()
        # The tables that may have lacked a guard in this transaction.
        self.unguarded_tables: set[str] = set()
        # The tables and views of the service's `DEFINITION_ACTIONS` in this transaction.
        self.redefined_names: set[str] = set()
        # The events of the running call of `run_in_transaction`, by guarded table.
        self.delete_trackers: defaultdict[str, DeleteTracker] = defaultdict(DeleteTracker)
        # The garbage collector cannot free a cycle through an SQL function.
        proxy = weakref.proxy(self)
        self.create_function("stockade_is_service_running", 0, lambda: proxy._is_service_running)
        self.set_authorizer(self._authorize_action)

    def _authorize_action(
        self, action: int, first: str | None, second: str | None, database_name: str | None, trigger: str | None
    ) -> int:
        if self._ignores_temporary_updates and (action, database_name) == (sqlite3.SQLITE_UPDATE, "temp"):
            return sqlite3.SQLITE_OK if (first or "").startswith("sqlite_") else sqlite3.SQLITE_IGNORE
        if not self._is_service_running or (trigger or "").startswith(DIGEST_TRIGGER_PREFIX):
            return sqlite3.SQLITE_OK
        if self._is_query and action == sqlite3.SQLITE_PRAGMA and (first or "").lower() == "query_only":
            self._has_set_query_only = True
        elif refusal := describe_unsupported_action(action, first or "", second):
            if action == sqlite3.SQLITE_PRAGMA and self._ignores_pragmas:
                return sqlite3.SQLITE_IGNORE
            self._refusal = refusal
            return sqlite3.SQLITE_DENY
        # SQLite reports the first use of a table-valued function as an update of its schema table.
        is_read = action in READ_ACTIONS or (action, first) == (sqlite3.SQLITE_UPDATE, "sqlite_master")
        if self._is_read_only and not is_read:
            self.has_refused_write = True
            return sqlite3.SQLITE_DENY
        self._has_temporary_objects |= database_name == "temp" and not is_read
        self._can_write_sequences |= (database_name, first) == ("temp", "sqlite_sequence") and not is_read
        if action in (sqlite3.SQLITE_CREATE_TRIGGER, sqlite3.SQLITE_CREATE_TEMP_TRIGGER) and not self._is_query:
            self._trigger_tables.add(second or "")
        if action in DEFINITION_ACTIONS and not self._is_query:
            self.redefined_names.add(second or first or "")
        # BEGIN and COMMIT, which `executescript` also issues, become part of the enclosing transaction.
        return sqlite3.SQLITE_IGNORE if action == sqlite3.SQLITE_TRANSACTION else sqlite3.SQLITE_OK

    def run_statement(self, statement: str, *parameters: object) -> sqlite3.Cursor:
        """Run a statement of the library. The comment keeps it apart from the service's in the statement cache."""
        # The connection keeps a weak reference to each cursor. Only its method `cursor` removes the dead ones.
        cursor = super().cursor()
        cursor.row_factory = None
        return cursor.execute(f"/* stockade */ {statement}", parameters)

    def read_pragma(self, name: str) -> object:
        return self.run_statement(f"PRAGMA {name}").fetchone()[0]

    def create_sequence_table(self) -> None:
        """`temp.sqlite_sequence` cannot be dropped, so it must exist whichever messages this connection has applied."""
        self.run_statement("CREATE TEMP TABLE stockade_sequence (id INTEGER PRIMARY KEY AUTOINCREMENT)")
        self.run_statement("DROP TABLE temp.stockade_sequence")

    @contextlib.contextmanager
    def restrict_to_service(self, ignores_pragmas: bool = False, is_query: bool = False) -> Iterator[None]:
        if is_query:
            self.run_statement(f"SAVEPOINT {QUERY_SAVEPOINT}")
        self._is_query, self._has_set_query_only = is_query, False
        self._is_service_running, self._ignores_pragmas = True, ignores_pragmas
        self._refusal, self.rollback_cause, self.has_refused_write = None, None, False
        self.text_factory, self._block_depth = self._service_text_factory, 0
        self.delete_trackers.clear()
        self._savepoints.clear()
        try:
            yield
        except sqlite3.Error as error:
            if self._refusal:
                raise sqlite3.NotSupportedError(f"stockade-service does not support {self._refusal}") from error
            raise
        finally:
            self._is_service_running = False
            self._service_text_factory, self.text_factory = self.text_factory, str
            self._release_service_objects()

    def _release_service_objects(self) -> None:
        # An unfinished statement would keep the transaction from ending, or keep a reader at an old state.
        while self._service_cursors:
            self._service_cursors.pop().close()
        if self._has_set_query_only:
            self.run_statement("PRAGMA query_only = OFF")
        if self._has_temporary_objects and self.in_transaction:
            self._drop_temporary_objects()
        self._has_temporary_objects = False
        self._trigger_tables.clear()
        self._flush_delete_trackers()
        if self._can_write_sequences and self.in_transaction:
            self._delete_sequences()

    def _delete_sequences(self) -> None:
        # A DELETE without rows would reset `changes()`, and `_can_write_sequences` differs between replicas.
        if self.run_statement("SELECT count(*) FROM temp.sqlite_sequence").fetchone()[0]:
            self.run_statement("DELETE FROM temp.sqlite_sequence")

    def _drop_temporary_objects(self) -> None:
        """With foreign keys, DROP TABLE deletes the rows first, which can fire a trigger or violate a constraint."""
        query = """
            SELECT type, name FROM temp.sqlite_schema
            WHERE type != 'index' AND name NOT IN (?, ?) AND name NOT GLOB ? AND name NOT GLOB 'sqlite_*'
            ORDER BY type != 'trigger', rowid DESC
        """
        rows = self.run_statement(query, DIGEST_TABLE, WRITTEN_KEYS_TABLE, f"{DIGEST_TRIGGER_PREFIX}*")
        statements = [f"DROP {kind} IF EXISTS temp.{quote_name(name)}" for kind, name in rows]
        while (failed_statements := self._try_statements(statements)) != statements:
            statements = failed_statements
        if statements:
            # The foreign keys of the remaining tables form a cycle, or reference a dropped table.
            self.run_statement("PRAGMA defer_foreign_keys = ON")
            # SET NULL and SET DEFAULT could violate a constraint that cannot be deferred.
            self._ignores_temporary_updates = True
            try:
                placeholders = []
                for statement in statements:
                    placeholders += self._create_missing_parents()
                    self.run_statement(statement)
                for name in placeholders:
                    self.run_statement(f"DROP TABLE temp.{quote_name(name)}")
            finally:
                self._ignores_temporary_updates = False
                self.run_statement("PRAGMA defer_foreign_keys = OFF")

    def _create_missing_parents(self) -> list[str]:
        """Create the absent parents of temporary tables, with only the referenced keys, and return their names.

        SQLite cannot compile a delete action on a table that has a foreign key to an absent table.
        """
        query = """
            SELECT key."table" AS parent, child.name, key.id, key."to"
            FROM temp.sqlite_schema AS child, pragma_foreign_key_list(child.name, 'temp') AS key
            WHERE child.type = 'table' AND parent COLLATE NOCASE NOT IN (SELECT name FROM temp.sqlite_schema)
        """
        parents: dict[str, dict[tuple[str, int], list[str | None]]] = {}
        for parent, child, key_id, column in self.run_statement(query):
            parents.setdefault(fold_name(parent), {}).setdefault((child, key_id), []).append(
                column and fold_name(column)
            )
        for parent, keys in parents.items():
            columns, constraints = set(), set()
            for key in keys.values():
                # A foreign key without column names references the primary key.
                names = [quote_name(f"stockade {index}" if name is None else name) for index, name in enumerate(key)]
                columns.update(names)
                constraints.add(f"{'PRIMARY KEY' if None in key else 'UNIQUE'} ({', '.join(names)})")
            definition = ", ".join(sorted(columns) + sorted(constraints))
            self.run_statement(f"CREATE TEMP TABLE {quote_name(parent)} ({definition})")
        return list(parents)

    def _try_statements(self, statements: list[str]) -> list[str]:
        """Run `statements`, and return those that violated a constraint or needed an absent parent table."""
        failed_statements = []
        for statement in statements:
            try:
                self.run_statement(statement)
            except sqlite3.DatabaseError as error:
                is_expected = isinstance(error, sqlite3.IntegrityError) or str(error).startswith("no such table")
                if not (is_expected and self.in_transaction):
                    raise
                failed_statements.append(statement)
        return failed_statements

    def rollback(self) -> None:
        """In a query, it undoes the writes and keeps the transaction."""
        if self._is_service_running and self._is_query and self.in_transaction:
            self.run_statement(f"ROLLBACK TO {QUERY_SAVEPOINT}")
            for _ in range(self._block_depth):
                self.execute("SAVEPOINT service_block")
        else:
            super().rollback()

    def __enter__(self) -> Self:
        """In the service's code, `with` is a transaction within the library's."""
        if self._is_service_running:
            self.execute("SAVEPOINT service_block")
            self._block_depth += 1
        return self

    def __exit__(self, *exception: Any) -> Literal[False]:
        if not self._is_service_running:
            return super().__exit__(*exception)
        self._block_depth -= 1
        if self.in_transaction:
            if exception[0]:
                self.execute("ROLLBACK TO service_block")
            self.execute("RELEASE service_block")
        return False

    def run_in_transaction(self, cursor: Cursor, method: Callable[..., object], arguments: Sequence[object]) -> None:
        self._service_cursors.add(cursor)
        if not self.in_transaction:
            raise sqlite3.OperationalError(f"SQLite has rolled the transaction back: {self.rollback_cause}")
        self._call_count += 1
        call_count, key_counts = self._call_count, self.count_attempted_keys()
        statement = str(arguments[0]) if arguments else ""
        # A trigger also evaluates views and constraints. They are searched first, because a script can drop them.
        may_ignore_indirectly = "trigger" in statement.lower() and any(
            kind != "trigger" and RAISE_IGNORE_PATTERN.search(text) for kind, text in self._read_definitions()
        )
        outer_trackers, self.delete_trackers = self.delete_trackers, defaultdict(DeleteTracker)
        # A statement that fails or is not recognized may have changed the savepoints, so they are then forgotten.
        savepoints, match = self._savepoints, None
        if SAVEPOINT_KEYWORD_PATTERN.search(statement):
            self._savepoints, match = [], SAVEPOINT_STATEMENT_PATTERN.fullmatch(statement)
        try:
            method(*arguments)
            if match and method.__name__ == "execute":
                self._savepoints = self._track_savepoint(savepoints, match[1].lower(), match[2].lower())
        except sqlite3.Error as error:
            if isinstance(error, sqlite3.OperationalError) and str(error) == NEWER_TRIGGER_DEPTH_ERROR:
                error.args = (TRIGGER_DEPTH_ERROR,)
            if not self.in_transaction:
                self.rollback_cause = error
            elif (self._trigger_tables or self.attempted_keys) and self._has_fail_keyword(statement):
                self._mark_unlogged_tables()
            elif method.__name__ == "execute" and call_count == self._call_count:
                # Exactly one statement ran, and SQLite has rolled it back.
                self.truncate_attempted_keys(key_counts)
                self.delete_trackers.clear()
            raise
        finally:
            self._flush_delete_trackers()
            self.delete_trackers = outer_trackers
            if self.redefined_names and RAISE_IGNORE_PATTERN.search(statement):
                # An existing trigger can use a new view or constraint, which the block can drop again.
                query = "SELECT tbl_name FROM main.sqlite_schema WHERE type = 'trigger'"
                self.unguarded_tables.update(self.redefined_names, *self._read_text_rows(query))
            if self._trigger_tables and (may_ignore_indirectly or RAISE_IGNORE_PATTERN.search(statement)):
                self._mark_unlogged_tables()
                self.unguarded_tables |= self._trigger_tables

    def _track_savepoint(self, savepoints: list[Savepoint], verb: str, name: str) -> list[Savepoint]:
        """Return `savepoints` after a statement with `verb`, and remove the keys of the writes that it has undone."""
        if verb == "savepoint":
            savepoints.append((name, self.count_attempted_keys()))
            return savepoints
        while savepoints and savepoints[-1][0] != name:
            savepoints.pop()
        if savepoints and verb == "rollback":
            self.truncate_attempted_keys(savepoints[-1][1])
        elif savepoints:
            savepoints.pop()
        return savepoints

    def _flush_delete_trackers(self) -> None:
        while self.delete_trackers:
            table, tracker = self.delete_trackers.popitem()
            if tracker.needs_integrity_check():
                self.unguarded_tables.add(table)

    def _has_fail_keyword(self, statement: str) -> bool:
        """Search `statement` and the schema for FAIL, the only resolution that keeps a failed statement's writes."""
        return any(map(FAIL_PATTERN.search, [statement, *(text for _, text in self._read_definitions())]))

    def _read_definitions(self) -> list[tuple[str, str]]:
        """Return the type and the SQL of each permanent or temporary object."""
        query = "SELECT type, sql FROM main.sqlite_schema UNION ALL SELECT type, sql FROM temp.sqlite_schema"
        return [(kind, text or "") for kind, text in self._read_text_rows(query)]

    def _read_text_rows(self, query: str, *parameters: object) -> list[Any]:
        """Run a query of the library while the service's `text_factory` is set."""
        service_text_factory, self.text_factory = self.text_factory, str
        try:
            return self.run_statement(query, *parameters).fetchall()
        finally:
            self.text_factory = service_text_factory

    def count_attempted_keys(self) -> dict[str, int]:
        return {table: len(keys) for table, keys in self.attempted_keys.items()}

    def truncate_attempted_keys(self, key_counts: dict[str, int]) -> None:
        """Keep the first `key_counts` keys of each table. The writes of the later ones have been rolled back."""
        for table, keys in list(self.attempted_keys.items()):
            while len(keys) > key_counts.get(table, 0):
                keys.popitem()
            if not keys:
                del self.attempted_keys[table]

    def _mark_unlogged_tables(self) -> None:
        """A temporary trigger can precede the digest's. RAISE(IGNORE) or FAIL then skips those, and keeps the row."""
        if self._has_temporary_objects:
            self.unlogged_tables |= self._trigger_tables

    def cursor(self, factory: Any = Cursor) -> Any:
        return super().cursor(factory if issubclass(factory, Cursor) else type(factory.__name__, (Cursor, factory), {}))

    def execute(self, *arguments: Any) -> Any:
        return self.cursor().execute(*arguments)

    def executemany(self, *arguments: Any) -> Any:
        return self.cursor().executemany(*arguments)

    def executescript(self, *arguments: Any) -> Any:
        return self.cursor().executescript(*arguments)
