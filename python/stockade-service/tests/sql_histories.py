"""Random schemas and blocks of SQL. `data/create_histories.py` also runs them with earlier releases of the library."""

import random
import sqlite3

from stockade_service import Message, RejectionError, Service

TABLES = ["table_0", "table_1", "table_2", "table_3"]
COLUMNS = ["first", "second", "third"]
# The triggers log to it, so its rows show their firing order.
EVENTS_TABLE = "CREATE TABLE events (position PRIMARY KEY, name) WITHOUT ROWID"
ROLLBACK_CONFLICT = "INSERT OR ROLLBACK INTO events VALUES (NULL, NULL)"
STOP_PAYLOAD = "stop"
LIST_OBJECTS = "SELECT type, name, tbl_name, sql FROM sqlite_schema"


class SqlService(Service):
    """Runs each line of a payload as a statement. The result has the rows of the last one, or the error."""

    def __init__(self, statements):
        self.schema = ";\n".join(statements)

    def apply_message(self, database, message):
        if message.payload == STOP_PAYLOAD.encode():
            raise InterruptedError
        return self.answer_query(database, message.payload)

    def answer_query(self, database, query):
        try:
            return repr([database.execute(line).fetchall() for line in query.decode().splitlines()][-1]).encode()
        except (sqlite3.IntegrityError, sqlite3.OperationalError) as error:
            raise RejectionError(str(error)) from None


def create_messages(block):
    return [Message(b"", 0, b"", payload.encode(), 0, 0) for payload in block]


def generate_definition(generator: random.Random, kind, name, tables=TABLES):
    """Most definitions repeat an earlier text, so that only the order of creation distinguishes the objects."""
    choose = generator.choice
    table, column, space = choose(tables[:2]), choose(COLUMNS[:2]), choose(["", "", " ", " /* comment */ "])
    if kind == "table":
        constraint = choose(["", "", " UNIQUE", f" REFERENCES {TABLES[0]} ON DELETE CASCADE"])
        return f"CREATE TABLE {name} ({space}key PRIMARY KEY, first{constraint}, second) WITHOUT ROWID"
    if kind == "index":
        return (
            f"CREATE {choose(['', 'UNIQUE '])}INDEX {choose(['', 'IF NOT EXISTS '])}{name} ON {table} ({space}{column})"
        )
    if kind == "view":
        return f"CREATE VIEW {name} AS SELECT {column} FROM {table}"
    body = f"INSERT INTO events SELECT count(*),{space} '{name}' FROM events"
    return f"CREATE TRIGGER {name} AFTER {choose(['INSERT', 'DELETE'])} ON {table} BEGIN {body}; END"


def generate_schema(generator: random.Random, has_foreign_keys):
    tables = TABLES[: generator.randint(2, 3)]
    statements = ["PRAGMA foreign_keys = ON"] * has_foreign_keys + [EVENTS_TABLE]
    statements += [generate_definition(generator, "table", name) for name in generator.sample(tables, len(tables))]
    keys = [(kind, f"{kind}_{number}") for kind in ("index", "view", "trigger") for number in range(3)]
    return statements + [generate_definition(generator, *key, tables) for key in generator.sample(keys, 5)]


def generate_write(generator: random.Random):
    choose, table = generator.choice, generator.choice(TABLES[:3])
    key, first, second = (generator.randrange(5) for _ in range(3))
    return choose(
        [
            f"INSERT INTO {table} (key, first, second) VALUES ({key}, {first}, {second})",
            f"INSERT INTO {table} VALUES ({key}, {first}, {second}) ON CONFLICT DO UPDATE SET second = key",
            f"REPLACE INTO {table} (key, first) VALUES ({key}, {first})",
            f"UPDATE {table} SET {choose(COLUMNS)} = {first} WHERE key = {key}",
            f"DELETE FROM {table} WHERE key = {key}",
            f"SELECT key FROM {table} WHERE {choose(COLUMNS)} >= 0",
        ]
    )


def generate_schema_change(generator: random.Random):
    choose, table = generator.choice, generator.choice(TABLES)
    kind = choose(["table", "index", "index", "view", "trigger", "trigger"])
    name = f"{kind}_{generator.randrange(4)}"
    definition = generate_definition(generator, kind, name)
    return choose(
        [
            definition,
            definition,
            f"DROP {kind} {name}",
            f"DROP {kind} {name}\n{definition}",
            f"ALTER TABLE {table} RENAME TO {choose(TABLES)}",
            f"ALTER TABLE {table} RENAME {choose(COLUMNS)} TO {choose(COLUMNS)}",
            f"ALTER TABLE {table} ADD COLUMN third {choose(['', 'DEFAULT 1', 'TEXT DEFAULT TRUE'])}",
        ]
    )


def generate_block(generator: random.Random, schema_change_share):
    return [
        generate_schema_change(generator) if generator.random() < schema_change_share else generate_write(generator)
        for _ in range(generator.choice([1, 3, 8]))
    ]
