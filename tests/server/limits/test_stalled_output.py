"""A log that nobody reads, and a state directory that stalls or fails."""

import fcntl
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.fleet import make_tenant
from support.processes import MEMTIDE, start_process, wait_until


def start_with_full_log_pipe(server):
    """Returns the pipe's reading end."""
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    server.write_config()
    server.log_path.touch()
    server.process = start_process(MEMTIDE, "serve", "--config", server.config_path, stderr=writer)
    os.close(writer)
    return os.fdopen(reader)


def test_full_log_pipe_blocks_neither_clients_nor_the_shutdown(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    with start_with_full_log_pipe(server):
        server.wait_until_healthy()
        client = server.connect("shop")
        assert client.flush_all() and client.set("key", b"value")
        server.run_command("reload")
        server.stop()


def test_queued_log_lines_arrive_once_the_pipe_is_read(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    with start_with_full_log_pipe(server) as log:
        server.wait_until_healthy()
        assert server.connect("shop").flush_all()
        assert any("event=flush_all" in line for line in log)
        server.stop()


def test_stalled_state_write_blocks_neither_health_checks_nor_the_shutdown(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    os.mkfifo(server.config_path.with_suffix(".state.json.new"))  # Opening it waits for a reader.
    with ThreadPoolExecutor() as executor:
        command = executor.submit(server.run_command, "drain")
        wait_until(lambda: server.get_status()["draining"])
        assert server.is_healthy()
        assert "has not finished" in command.result().stderr
    server.stop()


def test_failed_state_write_is_repeated_at_the_shutdown(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    obstacle = server.config_path.with_suffix(".state.json.new")
    obstacle.mkdir()
    assert "only until a restart" in server.run_command("drain").stderr
    obstacle.rmdir()
    server.stop()
    server.start()
    assert server.get_status()["draining"]


@pytest.mark.parametrize("is_command", [False, True])
def test_shutdown_does_not_wait_for_the_file_of_a_reload(fleet, is_command):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    server.config_path.unlink()
    os.mkfifo(server.config_path)
    with ThreadPoolExecutor() as executor:
        if is_command:
            executor.submit(subprocess.run, [MEMTIDE, "reload", "--admin", server.admin_address])
        else:
            server.send_signal(signal.SIGHUP)
        with server.config_path.open("w"):  # Returns once the server has opened it.
            server.stop()


@pytest.mark.parametrize("suffix", [".state.json", ".usage.json"])
def test_sigterm_ends_a_start_that_waits_for_its_state(fleet, suffix):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    server.write_config()
    path = server.config_path.with_suffix(suffix)
    os.mkfifo(path)
    with start_process(MEMTIDE, "serve", "--config", server.config_path) as process, path.open("w"):
        process.terminate()
        wait_until(lambda: process.poll() is not None, "the exit")
    assert process.returncode == 1


def test_sigterm_ends_a_start_that_waits_for_its_file(tmp_path):
    config_path = tmp_path / "memtide.toml"
    os.mkfifo(config_path)
    with start_process(MEMTIDE, "serve", "--config", config_path) as process, config_path.open("w"):
        process.terminate()
        wait_until(lambda: process.poll() is not None, "the exit")
    assert process.returncode == 1  # The signal's default action would not end process 1 of a container.
