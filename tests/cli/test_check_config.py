"""`memtide check-config`, and the errors of `memtide serve` at start."""

import json
import re
import socket

import pytest

from support.fleet import make_tenant
from support.processes import SOURCE_DIRECTORY, run_memtide


def test_the_example_is_valid():
    summary = json.loads(run_memtide("check-config", SOURCE_DIRECTORY / "packaging/memtide.toml", "--json").stdout)
    assert summary["pool_bytes"] == 384 << 20


@pytest.mark.parametrize("document", ["configuration.md", "operations.md"])
def test_the_documented_files_are_valid(tmp_path, document):
    examples = re.findall(r"```toml\n(\[node\].*?)```", (SOURCE_DIRECTORY / "docs" / document).read_text(), re.DOTALL)
    assert examples
    (tmp_path / "cluster.key").write_text("k" * 64)
    (tmp_path / "carts.passwords").write_text("shop:secret\n")
    for example in examples:
        (tmp_path / "server.toml").write_text(example)
        run_memtide("check-config", tmp_path / "server.toml")


@pytest.mark.parametrize("command", [["check-config"], ["serve", "--config"]])
def test_an_invalid_file_exits_with_2(tmp_path, command):
    path = tmp_path / "server.toml"
    assert "No such file" in run_memtide(*command, path, expected_code=2).stderr
    path.write_text("[[tenant]]\nname = 'a'\nlisten = 'localhost:1'\nsize = '8M'\nfloor = '9M'\n")
    assert f"{path}:5: floor 9 MiB" in run_memtide(*command, path, expected_code=2).stderr


@pytest.mark.parametrize("key", ["peer_listen", "admin_listen", "listen"])
def test_a_port_in_use_is_named(fleet, key):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        (server.config["tenant"][0] if key == "listen" else server.config["node"])[key] = address
        server.write_config()
        error = run_memtide("serve", "--config", server.config_path, expected_code=1).stderr
    assert address in error and "already in use" in error


def test_a_pool_beyond_the_memory_is_refused(fleet):
    server = fleet.add_server("a", *(make_tenant(f"shop-{index}", "1TiB") for index in range(15)))
    server.write_config()
    result = run_memtide("serve", "--config", server.config_path, expected_code=None)
    assert result.returncode != 0 and "the pool of 15 TiB" in result.stderr


@pytest.mark.parametrize("arguments, cause", [
    ([], "subcommand is required"),
    (["stats"], "stats"),
    (["cluster", "--servers", "0"], "not in range"),
    (["status", "--admin", "7401"], "expected HOST:PORT"),
    (["reserve", "shop", "12", "--for", "1h"], 'invalid size "12"'),
    (["reserve", "shop", "12G"], "--for DURATION is required"),
])
def test_an_invalid_command_line_exits_with_2(arguments, cause):
    assert cause in run_memtide(*arguments, expected_code=2).stderr
