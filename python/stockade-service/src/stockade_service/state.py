"""A service's SQLite database, with the applied height, the group and a digest of all rows.

Invariant: the schema, the rows, the height and the digest change in one transaction, except in a block with a conflict
that resolves by ROLLBACK. Such a block is committed in parts, so that no message runs more than twice. Between them
`PARTIAL_BLOCK_TABLE` has the results so far, nothing reads the state, and only the same block continues it.
Another block at that height, as after a recovery, first undoes the parts with the changed rows in `UNDO_TABLE`.
A part that corrupts an index runs once more to find the message, which is then rejected like such a conflict.
"""

import contextlib
import functools
import hashlib
import json
import marshal
import operator
import queue
import sqlite3
import tempfile
import threading
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, NamedTuple

from . import schema
from .column_defaults import KEPT_INTEGERS_ROW, store_boolean_defaults
from .connection import (
    MESSAGE_SAVEPOINT,
    OUTCOME_TABLE,
    PARTIAL_BLOCK_TABLE,
    PROGRESS_TABLE,
    SCHEMA_TABLE,
    TRIGGER_DEPTH_ERROR,
    UNDO_TABLE,
    Connection,
)
from .database_format import bind_sqlite_version, prepare_database, write_metadata
from .digest import (
    RowLogger,
    drop_digest_triggers,
    get_digest,
    install_digest,
    log_table,
    refresh_digest,
    reset_last_row_id,
    update_digest,
)
from .guards import (
    GUARD_ERROR_PREFIX,
    CorruptIndexError,
    find_corrupted_table,
    has_damaged_file,
    is_corrupt_index_error,
    list_corruptible_tables,
    list_unguarded_tables,
)
from .outcomes import BlockOutcome, count_outcomes, find_outcome, store_outcome
from .pragmas import configure_connection, read_answer_settings, read_pragmas
from .restore import Restorer
from .rows import CORRECTION_NAME, encode_row, read_columns
from .schema_checks import check_schema
from .service import REJECTION_PREFIX, InadmissibleError, Message, RejectionError, Service
from .snapshots import MARSHAL_VERSION, SNAPSHOT_HEADER, stream_checked_rows

MAX_RESULT_BYTES = 64 << 10
# The replica sends one query at a time. The others are queries that it has abandoned, and that have not yet returned.
MAX_QUERY_COUNT = 4
MAX_SPILL_THRESHOLD_PAGES = (1 << 31) - 1
CANCELLATION_INTERVAL_INSTRUCTIONS = 100_000

get_message_fields = operator.attrgetter(*Message.__slots__)


class MessageOutcome(NamedTuple):
    position: int
    result: bytes
    is_reported: bool


@dataclass
class Block:
    height: int
    messages: Sequence[Message]
    message_hashes: list[bytes]
    # Those of the committed parts.
    outcomes: list[MessageOutcome] = field(default_factory=list)

    def compute_hash(self) -> bytes:
        return hashlib.sha256(b"".join(self.message_hashes)).digest()


def hash_message(message: Message) -> bytes:
    """After a recovery, a block at the same height can have the same message with another time or entry replica."""
    return hashlib.sha256(marshal.dumps(get_message_fields(message), MARSHAL_VERSION)).digest()


def read_schema_versions(database: Connection) -> tuple[object, object]:
    return database.read_pragma("schema_version"), database.read_pragma("temp.schema_version")


def compute_row_range(table: str) -> tuple[bytes, bytes]:
    """Return the bounds of the encoded rows of `table`."""
    return encode_row(table).removesuffix(b"]"), encode_row(table)


def clear_partial_block(database: Connection) -> None:
    for table in (PARTIAL_BLOCK_TABLE, UNDO_TABLE):
        database.run_statement(f"DELETE FROM {table}")


def check_complete_block(database: Connection) -> None:
    if database.run_statement(f"SELECT 1 FROM {PARTIAL_BLOCK_TABLE} LIMIT 1").fetchone():
        raise sqlite3.OperationalError("the state has only a part of its next block")


class State:
    def __init__(self, service: Service, path: Path) -> None:
        self._service, self._path, self._pragmas = service, path, read_pragmas(service)
        self._lock = threading.RLock()
        with contextlib.ExitStack() as connections:
            self._database = connections.enter_context(contextlib.closing(self._open_connection(is_read_only=False)))
            self._committed = connections.enter_context(contextlib.closing(self._open_connection(is_read_only=True)))
            # A restore turns the pragma off while it creates the digest's triggers.
            self._has_foreign_keys = bool(self._database.read_pragma("foreign_keys"))
            self._answer_settings = read_answer_settings(self._database)
            self._open_database()
            connections.pop_all()
        # Only some replicas run a query, so even one that writes must not use the connection of the messages.
        self._query_writer = self._open_connection(is_read_only=False)
        # A cache spill can restart the WAL, which changes `data_version` like the write of another process.
        self._query_writer.run_statement(f"PRAGMA main.cache_spill = {MAX_SPILL_THRESHOLD_PAGES}")
        self._readers: queue.LifoQueue[Connection] = queue.LifoQueue()
        for _ in range(MAX_QUERY_COUNT):
            self._readers.put(self._open_connection(is_read_only=True))

    def _open_connection(self, is_read_only: bool) -> Connection:
        database = Connection(self._path, is_read_only)
        configure_connection(database, self._service, self._pragmas)
        if database.read_pragma("journal_mode") != "wal":
            raise ValueError(f"database_path {self._path} must be a file, because snapshots read it beside the writer")
        return database

    def _open_database(self) -> None:
        """It is one transaction, so a refused database is unchanged."""
        database = self._database
        install_digest(database)
        database.create_sequence_table()
        with database:
            database.run_statement("BEGIN IMMEDIATE")
            self._initial_objects = prepare_database(database, self._path, self._service, self._pragmas)
            check_schema(database, self._pragmas)
            refresh_digest(database, self._has_foreign_keys)
            update_digest(database, self._committed)
            bind_sqlite_version(database, self._path, get_digest(database))
            self._data_version = database.read_pragma("data_version")

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[Connection]:
        """The caller holds the lock, and ends a transaction that SQLite has not rolled back with `_update_digest`."""
        database = self._database
        with database:
            database.run_statement("BEGIN IMMEDIATE")
            database.attempted_keys.clear()
            # The triggers miss the writes of another process.
            if (data_version := database.read_pragma("data_version")) != self._data_version:
                drop_digest_triggers(database)
                refresh_digest(database, self._has_foreign_keys)
            yield database
            is_committed = database.in_transaction
        if is_committed:
            self._data_version = data_version

    def _update_digest(self, log_row: RowLogger | None = None) -> bytes:
        update_digest(self._database, self._committed, log_row)
        write_metadata(self._database, "state_digest", state_digest := get_digest(self._database))
        return state_digest

    def _log_row(self, encoded_row: bytes, sign: int) -> None:
        self._database.run_statement(f"INSERT INTO {UNDO_TABLE} VALUES (?, ?)", encoded_row, sign)

    def _undo_partial_block(self, height: int) -> None:
        """Restore the state before the committed parts of block `height`. The caller holds the lock."""
        database = self._database
        if database.run_statement(f"SELECT height FROM {PROGRESS_TABLE}").fetchall() != [(height - 1,)]:
            raise ValueError(f"height {height} does not follow the applied height")
        with tempfile.TemporaryFile(dir=Path(self._path).parent) as snapshot:
            snapshot.write(SNAPSHOT_HEADER)
            database.run_statement("BEGIN IMMEDIATE")
            try:
                # With every current row logged as removed, exactly the earlier rows have a negative sum.
                for table, columns in read_columns(database).items():
                    log_table(database, table, columns, self._log_row)
                query = f"""
                    SELECT encoded_row FROM {UNDO_TABLE} GROUP BY encoded_row HAVING sum(sign) < 0
                    ORDER BY encoded_row NOT BETWEEN ? AND ?, encoded_row BETWEEN ? AND ?, encoded_row
                """
                bounds = *compute_row_range(SCHEMA_TABLE), *compute_row_range(CORRECTION_NAME)
                snapshot.writelines(row + b"\n" for (row,) in database.run_statement(query, *bounds))
            finally:
                database.rollback()
            snapshot.write(KEPT_INTEGERS_ROW)
            snapshot.seek(0)
            self.restore_snapshot(height - 1, snapshot)

    def bind_group(self, group_id: bytes) -> tuple[int, bytes]:
        """Store `group_id` unless the state has a group, and return the applied height and the state's group."""
        with self._lock, self._open_transaction() as database:
            database.run_statement(f"UPDATE {PROGRESS_TABLE} SET group_id = ? WHERE group_id = x''", group_id)
            height, stored_id = database.run_statement(f"SELECT height, group_id FROM {PROGRESS_TABLE}").fetchone()
            self._update_digest()
            return height, stored_id

    def describe_runtime(self) -> str:
        """Name what the answers depend on, and the digest omits. SQLite versions differ in `round` and `sum`."""
        description = json.dumps([*self._initial_objects.values(), *self._answer_settings])
        schema_digest = hashlib.sha256(description.encode()).hexdigest()
        return f"SQLite {sqlite3.sqlite_version} with schema {schema_digest[:16]}"

    def count_repeatable_blocks(self) -> int:
        """Return for how many of the newest blocks `apply_block` returns the stored outcome."""
        with self._lock:
            return count_outcomes(self._database)

    def apply_block(self, height: int, messages: Sequence[Message]) -> BlockOutcome:
        block = Block(height, messages, list(map(hash_message, messages)))
        with self._lock:
            if outcome := find_outcome(self._database, height, block.compute_hash()):
                return outcome
            rows = self._database.run_statement(f"SELECT * FROM {PARTIAL_BLOCK_TABLE} ORDER BY position").fetchall()
            if [row[-1] for row in rows] != block.message_hashes[: len(rows)]:
                self._undo_partial_block(height)
                rows = []
            block.outcomes += (MessageOutcome._make(row[:-1]) for row in rows)
            end_position, rejections = len(messages), dict[int, RejectionError]()
            while True:
                earlier_rejections = dict(rejections)
                try:
                    part = self._apply_part(block, end_position, rejections, checks_each_message=False)
                except sqlite3.DatabaseError as error:
                    if not is_corrupt_index_error(error):
                        raise
                    rejections = earlier_rejections
                    part = self._apply_part(block, end_position, rejections, checks_each_message=True)
                if isinstance(part, BlockOutcome):
                    return part
                if isinstance(part, int):
                    end_position = part + 1
                else:
                    block.outcomes += part
                    end_position, rejections = len(messages), {}

    def _apply_part(
        self, block: Block, end_position: int, rejections: dict[int, RejectionError], checks_each_message: bool
    ) -> BlockOutcome | list[MessageOutcome] | int:
        """Commit the messages before `end_position` that have no outcome, and return the block's outcome or theirs.

        If a message rolls the others back, it returns that position. It skips those in `rejections`, and adds to it.
        """
        is_last = end_position == len(block.messages)
        with self._open_transaction() as database:
            # A call from a replica that has since restarted may still be running.
            statement, height = f"UPDATE {PROGRESS_TABLE} SET height = ? WHERE height = ?", block.height
            if not database.run_statement(statement, height if is_last else height - 1, height - 1).rowcount:
                raise ValueError(f"height {height} does not follow the applied height")
            versions = read_schema_versions(database)
            apply_checked_message = functools.partial(self._apply_checked_message, versions)
            apply_message = apply_checked_message if checks_each_message else self._apply_message
            reset_last_row_id(database)
            database.unguarded_tables.clear()
            database.redefined_names.clear()
            outcomes = []
            for position in range(len(block.outcomes), end_position):
                result = rejections.get(position) or apply_message(block.messages[position])
                is_reported = isinstance(result, InadmissibleError)
                if isinstance(result, RejectionError):
                    rejections[position] = result
                    result = (REJECTION_PREFIX + str(result).encode(errors="replace"))[:MAX_RESULT_BYTES]
                if not database.in_transaction:
                    return position
                outcomes.append(MessageOutcome(position, result, is_reported))
            self._record_schema_changes(*versions)
            unchecked_tables = () if checks_each_message else list_unguarded_tables(database, self._committed)
            if (table := find_corrupted_table(database, self._committed, unchecked_tables)) is not None:
                raise CorruptIndexError(f"block {height} corrupts an index of table {table!r}")
            if is_last:
                return self._finish_block(block, block.outcomes + outcomes)
            for outcome in outcomes:
                row = *outcome, block.message_hashes[outcome.position]
                database.run_statement(f"INSERT INTO {PARTIAL_BLOCK_TABLE} VALUES (?, ?, ?, ?)", *row)
            self._update_digest(self._log_row)
            return outcomes

    def _record_schema_changes(self, schema_version: object, temporary_schema_version: object) -> None:
        database = self._database
        if database.read_pragma("schema_version") != schema_version:
            check_schema(database, self._pragmas)
            schema.record_block_changes(database, self._initial_objects)
            store_boolean_defaults(database, refresh_digest(database, self._has_foreign_keys))
        elif database.read_pragma("temp.schema_version") != temporary_schema_version:
            refresh_digest(database, self._has_foreign_keys)

    def _finish_block(self, block: Block, outcomes: list[MessageOutcome]) -> BlockOutcome:
        if block.outcomes:
            clear_partial_block(self._database)
        reported_replicas = {block.messages[item.position].entry_replica for item in outcomes if item.is_reported}
        outcome = BlockOutcome([item.result for item in outcomes], self._update_digest(), reported_replicas)
        store_outcome(self._database, block.height, block.compute_hash(), outcome)
        return outcome

    def _apply_checked_message(self, versions: tuple[object, object], message: Message) -> bytes | RejectionError:
        """Roll the transaction back if `message` corrupts an index, since SQLite may then refuse every write in it."""
        try:
            result = self._apply_message(message)
        except sqlite3.DatabaseError as error:
            # Unless the disk is the cause, every replica has this error.
            if not is_corrupt_index_error(error) or has_damaged_file(self._committed):
                raise
            self._database.rollback()
            return RejectionError(f"{GUARD_ERROR_PREFIX}SQLite would corrupt an index")
        # The guards cover the schema at `versions`, which is the committed one.
        if not self._database.unguarded_tables and read_schema_versions(self._database) == versions:
            return result
        return self._roll_back_corruption() or result

    def _roll_back_corruption(self) -> RejectionError | None:
        database = self._database
        tables = list_unguarded_tables(database, self._committed) | list_corruptible_tables(database)
        if (table := find_corrupted_table(database, self._committed, tables)) is None:
            return None
        database.rollback()
        return RejectionError(f"{GUARD_ERROR_PREFIX}SQLite would corrupt an index of {table}")

    def _apply_message(self, message: Message) -> bytes | RejectionError:
        database = self._database
        database.run_statement(f"SAVEPOINT {MESSAGE_SAVEPOINT}")
        key_counts = database.count_attempted_keys()
        result: bytes | RejectionError
        try:
            with database.restrict_to_service():
                result = self._service.apply_message(database, message)
        except RejectionError as error:
            result = error
        except sqlite3.Error as error:
            if database.in_transaction and not str(error).startswith((TRIGGER_DEPTH_ERROR, GUARD_ERROR_PREFIX)):
                raise
            result = RejectionError(str(error)) if database.in_transaction else b""
        if not database.in_transaction:
            # A constraint fails on every replica, unlike a disk.
            if not isinstance(cause := database.rollback_cause, sqlite3.IntegrityError):
                raise sqlite3.OperationalError(f"SQLite has rolled the block back: {cause}")
            return result if isinstance(result, RejectionError) else RejectionError(str(cause))
        if isinstance(result, RejectionError):
            database.run_statement(f"ROLLBACK TO {MESSAGE_SAVEPOINT}")
            database.truncate_attempted_keys(key_counts)
        elif not isinstance(result, bytes):
            raise TypeError(f"apply_message returned {type(result).__name__} instead of bytes")
        database.run_statement(f"RELEASE {MESSAGE_SAVEPOINT}")
        return result

    def answer_query(self, query: bytes, is_active: Callable[[], bool] = lambda: True) -> bytes:
        """A query that only reads never delays a block. Its statements are interrupted once `is_active` is false."""
        if self._readers.empty():
            raise TimeoutError(f"{MAX_QUERY_COUNT} earlier queries have not returned")
        reader = self._readers.get()
        try:
            reader.run_statement("BEGIN")
            answer = self._run_query(reader, query, is_active)
            if not reader.has_refused_write:
                return answer
        except Exception:
            if not reader.has_refused_write:
                raise
        finally:
            self._readers.put(reader)
        with self._lock:
            self._query_writer.run_statement("BEGIN IMMEDIATE")
            return self._run_query(self._query_writer, query, is_active)

    def _run_query(self, database: Connection, query: bytes, is_active: Callable[[], bool]) -> bytes:
        database.set_progress_handler(lambda: not is_active(), CANCELLATION_INTERVAL_INSTRUCTIONS)
        try:
            check_complete_block(database)
            with database.restrict_to_service(is_query=True):
                return self._service.answer_query(database, query)
        finally:
            database.set_progress_handler(None, 0)
            database.rollback()

    def stream_snapshot(self) -> Iterator[bytes]:
        """Yield the header once the state is captured, and then one line per row. Blocks are applied meanwhile.

        Raises `UnrestorableStateError` instead of ending if the lines do not restore to an equal state.
        """
        with contextlib.closing(self._open_connection(is_read_only=True)) as database:
            database.run_statement("BEGIN")
            check_complete_block(database)
            yield SNAPSHOT_HEADER
            directory = Path(self._path).parent
            yield from stream_checked_rows(database, self._initial_objects, directory, self._service, self._pragmas)

    def restore_snapshot(self, height: int, snapshot: IO[bytes]) -> None:
        if (header := snapshot.readline(len(SNAPSHOT_HEADER))) != SNAPSHOT_HEADER:
            raise ValueError(f"the snapshot starts with {header!r} instead of {SNAPSHOT_HEADER!r}")
        with self._lock:
            # Rows arrive in order of table name, and already reflect every foreign key action.
            self._database.run_statement("PRAGMA foreign_keys = OFF")
            try:
                with self._open_transaction() as database:
                    self._restore_rows(snapshot)
                    clear_partial_block(database)
                    database.run_statement(f"DELETE FROM {OUTCOME_TABLE}")
                    database.run_statement(f"UPDATE {PROGRESS_TABLE} SET height = ?", height)
                    self._update_digest()
            finally:
                self._database.run_statement(f"PRAGMA foreign_keys = {int(self._has_foreign_keys)}")

    def _restore_rows(self, snapshot: IO[bytes]) -> None:
        drop_digest_triggers(self._database)
        with contextlib.closing(Restorer(self._database, self._initial_objects)) as restorer:
            for line in snapshot:
                restorer.add_line(line)
            restorer.finish_restore()
        refresh_digest(self._database, self._has_foreign_keys)
