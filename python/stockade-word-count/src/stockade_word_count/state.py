"""The replicated state in SQLite: a count per word, and the applied height, which change in one transaction."""

import json
import sqlite3
import threading
from collections.abc import Iterable
from pathlib import Path

SCHEMA = """
PRAGMA journal_mode = WAL;
-- A power loss may undo the newest transactions; the replica then replays their blocks.
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS counts (word TEXT PRIMARY KEY, count INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS progress (id INTEGER PRIMARY KEY, height INTEGER NOT NULL);
INSERT OR IGNORE INTO progress VALUES (0, 0);
CREATE TABLE IF NOT EXISTS binding (id INTEGER PRIMARY KEY, group_id BLOB NOT NULL);
"""


class WordCounts:
    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        self._database = sqlite3.connect(path, check_same_thread=False)
        self._database.executescript(SCHEMA)

    def bind_group(self, group_id: bytes) -> bytes:
        """Store `group_id` unless the state has a group, and return the state's group."""
        with self._lock, self._database:
            self._database.execute("INSERT OR IGNORE INTO binding VALUES (0, ?)", (group_id,))
            return bytes(self._database.execute("SELECT group_id FROM binding").fetchone()[0])

    def get_height(self) -> int:
        with self._lock:
            return int(self._database.execute("SELECT height FROM progress").fetchone()[0])

    def add_words(self, height: int, words: Iterable[str]) -> None:
        with self._lock, self._database:
            # A call from a replica that has since restarted may still be running.
            if not self._database.execute(
                "UPDATE progress SET height = ? WHERE height = ?", (height, height - 1)
            ).rowcount:
                raise ValueError(f"height {height} does not follow the applied height")
            self._database.executemany(
                "INSERT INTO counts VALUES (?, 1) ON CONFLICT DO UPDATE SET count = count + 1",
                ((word,) for word in words),
            )

    def encode_snapshot(self) -> bytes:
        """Sorts the rows, since the database file itself differs between replicas."""
        with self._lock:
            return json.dumps(self._database.execute("SELECT * FROM counts ORDER BY word").fetchall()).encode()

    def restore_snapshot(self, height: int, snapshot: bytes) -> None:
        with self._lock, self._database:
            self._database.execute("DELETE FROM counts")
            self._database.executemany("INSERT INTO counts VALUES (?, ?)", json.loads(snapshot))
            self._database.execute("UPDATE progress SET height = ?", (height,))
