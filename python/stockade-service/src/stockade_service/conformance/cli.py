"""Check a gRPC service against the contract, by calling it as a replica does.

The check applies blocks, so start a scratch instance with an empty state and without a replica.
It exits with 1 if the service breaks a rule, and with 2 if it cannot run.

example:
  my-service --socket /tmp/scratch.sock --state /tmp/scratch &
  stockade-service-check --socket /tmp/scratch.sock --payload 'set color blue'
"""

import argparse
import json
import os
import sys
from pathlib import Path

from .checks import check_service


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--socket", type=Path, required=True, help="where the scratch instance listens")
    parser.add_argument("--second-socket", type=Path, help="another one, to check restores and determinism")
    parser.add_argument(
        "--payload", action="append", default=[], type=os.fsencode, help="a message that changes the state; repeatable"
    )
    parser.add_argument("--payload-file", action="append", default=[], type=Path, help="the same, from a file")
    parser.add_argument("--json", action="store_true", help="print the reports as JSON")
    return parser


def main() -> None:
    arguments = create_parser().parse_args()
    try:
        payloads = [*arguments.payload, *(path.read_bytes() for path in arguments.payload_file)]
        reports = check_service(arguments.socket, arguments.second_socket, payloads or [b"sample message"])
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
    is_conforming = all(report.status != "failed" for report in reports)
    if arguments.json:
        print(json.dumps({"is_conforming": is_conforming, "checks": [report._asdict() for report in reports]}))
    else:
        for report in reports:
            print(f"{report.status:8}{report.name:20}{report.detail}")
    sys.exit(0 if is_conforming else 1)
