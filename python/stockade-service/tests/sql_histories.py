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


class ExpressionService(SqlService):
    """Has its own function and collation, which the messages of `generate_expression_block` use."""

    def __init__(self, statements=(EVENTS_TABLE,)):
        super().__init__(statements)

    def answer_query(self, database, query):
        create_definitions(database)
        return super().answer_query(database, query)


class PreparedService(SqlService):
    """Equals `ExpressionService`, but has both on every connection."""

    def __init__(self, statements=(EVENTS_TABLE,)):
        super().__init__(statements)

    def prepare_connection(self, database):
        create_definitions(database)


def create_definitions(database):
    database.create_function("reverse_text", 1, lambda value: str(value)[::-1], deterministic=True)
    database.create_collation("by_length", lambda first, second: len(first) - len(second))


# A JSON function embeds the result of `json` differently from the same text in a stored row.
VALUES = ["1", "2.0", "'text'", "'now'", "'[1]'", "json('[1]')", "json('{\"kind\":2}')", "-9223372036854775808", "NULL"]
TOTAL_EXPRESSIONS = ["json_object('data', first)", "json_array(second)", "first || key", 'length("third")']
# They fail for some of `VALUES`.
PARTIAL_EXPRESSIONS = ["json_extract(first, '$.kind')", "abs(second)", "date(first)"]


def generate_expression_table(generator: random.Random, name, expressions, collations):
    choose = generator.choice
    columns = [f"key {choose(collations)} PRIMARY KEY", f"first {choose(['', 'TEXT', *collations])}", "second"]
    for column in generator.sample(["derived_0", "derived_1"], generator.randint(0, 2)):
        clause = choose(["AS ({}) STORED", "GENERATED ALWAYS AS ({}) STORED", "AS ({})", "UNIQUE AS ({}) STORED"])
        definition = f"{column} {choose(['', 'TEXT', 'REAL'])} {clause.format(choose(expressions))}"
        columns.insert(generator.randint(0, len(columns)), definition)
    check = choose(["", "", ", CHECK (\"third\" IS 'third')", f", CHECK ({choose(expressions)} IS NOT 1)"])
    return f"CREATE TABLE {name} ({', '.join(columns)}{check}) WITHOUT ROWID"


def generate_expression_block(generator: random.Random, uses_function, uses_collation):
    """Return messages with generated columns, constraints that `ADD COLUMN` skips, and indexes on expressions."""
    choose = generator.choice
    expressions = TOTAL_EXPRESSIONS + ["reverse_text(first)"] * uses_function
    collations = ["", "COLLATE NOCASE"] + ["COLLATE by_length"] * uses_collation

    def generate_message():
        table, key, index = choose(TABLES[:2]), choose(["1", "2", "'a'", "'bb'"]), f"index_{generator.randrange(2)}"
        if generator.random() < 0.7:
            replacement = (
                f"REPLACE INTO {table} (key, first, second) VALUES ({key}, {choose(VALUES)}, {choose(VALUES)})"
            )
            update = f"UPDATE {table} SET {choose(COLUMNS[:2])} = {choose(VALUES)} WHERE key = {key}"
            return choose([replacement, replacement, replacement, update, f"DELETE FROM {table} WHERE key = {key}"])
        added_column = choose(
            [
                f"{choose(['', 'TEXT', 'NOT NULL'])} AS ({choose(expressions + 2 * PARTIAL_EXPRESSIONS)})",
                f"NOT NULL {choose(['', 'ON CONFLICT IGNORE', 'ON CONFLICT ROLLBACK'])} DEFAULT (-NULL)",
                choose(["DEFAULT 1", "TEXT DEFAULT TRUE"]),
            ]
        )
        indexed = choose([*expressions, "derived_0", f"second {choose(collations)}"])
        return choose(
            [
                f"ALTER TABLE {table} ADD COLUMN {choose(['third', 'fourth'])} {added_column}",
                f"ALTER TABLE {table} ADD COLUMN {choose(['third', 'fourth'])} {added_column}",
                f"CREATE {choose(['', 'UNIQUE '])}INDEX {index} ON {table} ({indexed})",
                f"DROP INDEX {index}",
                f"DROP TABLE {table}\n{generate_expression_table(generator, table, expressions, collations)}",
            ]
        )

    tables = [generate_expression_table(generator, name, expressions, collations) for name in TABLES[:2]]
    return [*tables, *(generate_message() for _ in range(6))]


ITEMS_TABLE = "CREATE TABLE items (key PRIMARY KEY, value{}) WITHOUT ROWID"
ENVELOPE_COLUMN = ", envelope TEXT AS (json_object('data', value)) STORED"
INSERT_ITEMS = "INSERT INTO items (key, value) VALUES (1, '[1]'), (2, 'text')"
READ_ITEMS = "SELECT * FROM items"
# The histories of `data/expressions.tar.gz`. The last message of each reads the rows.
RELEASED_BLOCKS = {
    "stored": [[ITEMS_TABLE.format(ENVELOPE_COLUMN), INSERT_ITEMS], [READ_ITEMS]],
    "partial": [[ITEMS_TABLE.format(ENVELOPE_COLUMN), INSERT_ITEMS], [READ_ITEMS]],
    "subtype": [[ITEMS_TABLE.format(ENVELOPE_COLUMN), INSERT_ITEMS.replace("'[1]'", "json('[1]')")], [READ_ITEMS]],
    "virtual": [
        [ITEMS_TABLE.format(ENVELOPE_COLUMN), INSERT_ITEMS],
        ["ALTER TABLE items ADD COLUMN kind AS (json_extract(value, '$.kind'))", "SELECT key, envelope FROM items"],
    ],
    "function": [
        [ITEMS_TABLE.format(", reversed AS (reverse_text(value)) STORED"), INSERT_ITEMS],
        ["CREATE INDEX by_text ON items (reverse_text(value))", READ_ITEMS],
    ],
}
RELEASED_PARTIAL_BLOCK = [
    "UPDATE items SET value = 'lost' WHERE key = 2",
    "INSERT INTO items (key, value) VALUES (3, 'lost')",
    ROLLBACK_CONFLICT,
    STOP_PAYLOAD,
]
