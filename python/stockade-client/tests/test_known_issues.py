"""Expected failures for rows of docs/known-issues.md. Only `pytest.fail` and `pytest.raises` can cause one."""

from contextlib import suppress

import pytest
from conftest import LONG_TIMEOUTS
from test_results import create_result_handler, read_keys

from stockade_client import (
    UnavailableError,
)

pytestmark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)


def test_clients_do_not_accept_the_results_of_both_sides_of_a_split(shared_group, client, create_mocked_client):
    results = set()
    for signers, result in [((0, 1), b"wrong rules"), ((2, 3), b"right rules")]:
        handler = create_result_handler(client.group.group_id, read_keys(shared_group, signers), result)
        with suppress(UnavailableError):
            results.add(create_mocked_client({"GetResults": handler}, signers, **LONG_TIMEOUTS).wait_for_result(0))
    if len(results) > 1:
        pytest.fail(f"index 0 has the results {results}")
