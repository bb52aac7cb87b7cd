"""`operator_key_file`, and the log of operator commands."""

import pytest

from support.fleet import make_tenant
from support.processes import run_memtide, wait_until


@pytest.fixture
def server(fleet):
    for name in ("cluster", "operator", "next"):
        (fleet.directory / f"{name}.key").write_text(name * 8)
    return fleet.add_server("home", make_tenant("carts", "16MiB"), node={"cluster_key_file": "cluster.key"})


def run_recall(server, key_name, expected_code):
    key_arguments = ["--key-file", server.config_path.with_name(f"{key_name}.key")] if key_name else []
    return run_memtide("recall", "--admin", server.admin_address, *key_arguments, expected_code=expected_code).stderr


def test_cluster_key_gives_no_command_after_a_reload_adds_an_operator_key(server):
    server.start()
    run_recall(server, "cluster", 0)
    server.config["node"]["operator_key_file"] = "operator.key"
    server.apply_config()
    assert "different operator key" in run_recall(server, "cluster", 1)
    assert "requires the operator key" in run_recall(server, None, 1)
    assert "event=operator_command_refused path=/v1/recall caller=127.0.0.1" in server.read_log()
    run_recall(server, "operator", 0)
    server.run_command("recall")

    server.config["node"]["operator_key_file"] = "next.key"
    server.reload()
    wait_until(lambda: server.read_log().count("the operator key changes") == 2, "the reload")
    assert "different operator key" in run_recall(server, "operator", 1)
    run_recall(server, "next", 0)


def test_operator_key_applies_without_a_cluster_key(server):
    server.config["node"]["operator_key_file"] = server.config["node"].pop("cluster_key_file")
    server.start()
    assert "requires the operator key" in run_recall(server, None, 1)


def test_operator_key_must_differ_from_the_cluster_key(server):
    server.config["node"]["operator_key_file"] = "cluster.key"
    server.write_config()
    assert "equals a cluster key" in run_memtide("check-config", server.config_path, expected_code=2).stderr


def test_every_command_is_logged_at_any_level_and_rate(fleet):
    server = fleet.add_server("home", make_tenant("carts", "16MiB"), node={"log_level": "error"})
    server.start()
    for _ in range(50):
        server.post_reservation("carts", "1MiB", "1m")
    with pytest.raises(AssertionError, match="400"):
        server.post_reservation("absent\n", "1MiB", "1m")
    wait_until(lambda: "result=failed" in server.read_log(), "the last line")
    lines = [line for line in server.read_log().splitlines() if "event=operator_command " in line]
    assert all("path=/v1/reserve caller=127.0.0.1 arguments=" in line for line in lines)
    assert [line.endswith("result=ok") for line in lines] == [True] * 50 + [False]
    assert "absent" in lines[-1].split("result=failed error=")[1]
