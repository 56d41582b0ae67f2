import socket
from pathlib import Path

from stockade_test_support import ports


def test_reserved_range_is_refused_while_its_ports_are_unbound():
    with ports.reserve_base_port() as base_port:
        assert ports.lock_range(base_port) is None


def test_range_with_a_bound_port_is_refused():
    with ports.reserve_base_port() as base_port:
        listener = socket.create_server(("127.0.0.1", base_port + ports.RESERVED_PORT_COUNT - 1))
    with listener:
        assert ports.lock_range(base_port) is None


def test_rust_tests_use_the_same_ranges_and_names():
    source = (Path(__file__).parents[3] / "crates/stockade-test-support/src/ports.rs").read_text()
    for name in ("RESERVED_PORT_COUNT", "FIRST_PORT", "RANGE_COUNT"):
        assert f"const {name}: u16 = {getattr(ports, name):_};" in source
    assert '"stockade-test-ports-{base_port}"' in source
