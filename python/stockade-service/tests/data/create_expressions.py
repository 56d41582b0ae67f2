"""Records how `expressions.tar.gz` was made. Never run it with a later library than that of 0b23896e.

    PYTHONPATH=..:SOURCE_OF_0b23896e python create_expressions.py DIRECTORY
    tar -czf expressions.tar.gz --owner=0 --group=0 -C DIRECTORY .

Each history of `RELEASED_BLOCKS` has a database, a snapshot, and a JSON file with the outcomes of its blocks.
`partial.db` also has a part of its next block.
"""

import contextlib
import json
import sqlite3
import sys
import tempfile
from pathlib import Path

from sql_histories import (
    RELEASED_BLOCKS,
    RELEASED_PARTIAL_BLOCK,
    ExpressionService,
    create_messages,
)

from stockade_service.state import State

(output_directory := Path(sys.argv[1])).mkdir(exist_ok=True)
for name, blocks in RELEASED_BLOCKS.items():
    with tempfile.TemporaryDirectory() as directory:
        state = State(ExpressionService(), path := Path(directory) / "database")
        outcomes = [state.apply_block(height, create_messages(block)) for height, block in enumerate(blocks, 1)]
        (output_directory / f"{name}.snapshot").write_bytes(b"".join(state.stream_snapshot()))
        if name == "partial":
            with contextlib.suppress(InterruptedError):
                state.apply_block(len(blocks) + 1, create_messages(RELEASED_PARTIAL_BLOCK))
        with contextlib.closing(sqlite3.connect(path)) as source:
            source.backup(target := sqlite3.connect(output_directory / f"{name}.db"))
            target.close()
        encoded = [[[result.decode() for result in results], digest.hex()] for results, digest, _ in outcomes]
        (output_directory / f"{name}.json").write_text(json.dumps(encoded))
