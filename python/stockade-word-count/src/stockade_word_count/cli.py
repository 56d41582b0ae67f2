"""Counts the words of a Stockade group's messages in an SQLite database."""

import argparse
import contextlib
from pathlib import Path

from .application import Application, start_server
from .digests import DigestExchange
from .state import WordCounts


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="example: stockade-word-count --socket replica-0/service.sock --database counts.db"
    )
    parser.add_argument("--socket", type=Path, required=True, help="the replica's service.socket_path")
    parser.add_argument("--artifact-socket", type=Path, help="the replica's service.artifact_socket_path")
    parser.add_argument("--database", type=Path, required=True, help="created if it does not exist")
    arguments = parser.parse_args()
    digests = DigestExchange(arguments.artifact_socket) if arguments.artifact_socket else None
    server = start_server(Application(WordCounts(arguments.database), digests), arguments.socket)
    with contextlib.suppress(KeyboardInterrupt):
        digests.compare_digests() if digests else server.wait_for_termination()
    server.stop(grace=None)


if __name__ == "__main__":
    main()
