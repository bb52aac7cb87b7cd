"""No key and nonce encrypt two plaintexts, under racing clients, flushes, uploads, recalls, replicas, upgrades and
moves of a tenant, failed ones included."""

import re
import time
from pathlib import Path

import pytest

from faults.fault_fleet import find_busiest_lender
from faults.racing_fleet import RacingFleet
from move.interrupted_moves import MovingFleet
from support.processes import BINARY_DIRECTORY, is_sanitizer_build, wait_until
from upgrade.interrupted_upgrades import try_upgrade

pytestmark = [
    pytest.mark.skipif(is_sanitizer_build(), reason="a sanitizer's runtime must be the first library"),
    pytest.mark.skipif("aes" not in re.findall(r"\w+", Path("/proc/cpuinfo").read_text().partition("flags")[2]),
                       reason="the recorder intercepts libipsec-mb, which requires AES-NI"),
]


KEY_AND_NONCE_BYTES = 44
TAG_BYTES = 16


def record_nonces(server):
    server.command_prefix = ["env", f"LD_PRELOAD={BINARY_DIRECTORY / 'libnonce_recorder.so'}",
                             f"NONCE_RECORD_FILE={server.config_path.with_suffix('.nonces')}"]


def test_no_nonce_is_used_for_two_plaintexts(tmp_path):
    with RacingFleet(tmp_path, lease_term_seconds=1) as fleet:
        for borrower in fleet.borrowers:
            record_nonces(borrower)
        fleet.start()
        with fleet.start_clients(preload=True, clients=3, flush_interval="6s") as history:
            for lender, pause_seconds in zip(fleet.lenders, (0.02, 0.3, 2.3)):
                history.wait_for_count("server_memtide_remote_hits", 2000)
                with fleet.pause_server(lender):
                    time.sleep(pause_seconds)
                for borrower in fleet.borrowers:  # With this lease term, a stall can make the validation time out.
                    wait_until(lambda: try_upgrade(borrower), "an upgrade")
            fleet.lenders[0].run_command("drain", "--force", "--notice", "2s")
            fleet.lenders[0].run_command("drain", "--undo")
            wait_until(lambda: history.get_window().counts["flushes"] > 0, "a flush")
            history.wait_for_count("server_memtide_remote_hits", 2000)
        # The later writes reuse both kinds of slots, also after their promotion.
        with fleet.start_clients(preload=True, clients=1, keys=5000) as history:
            history.wait_for_count("server_memtide_remote_hits", 200)
            with history.pause_clients():
                wait_until(lambda: fleet.borrowers[1].get_metric("tenant_replicated_bytes_total", "carts"), "replicas")
            find_busiest_lender(fleet.lenders).run_command("recall")
            history.wait_for_count("server_memtide_remote_hits", 2000)
        encryption_count = 0
        for borrower in fleet.borrowers:
            borrower.stop()
            counts = re.search(r"encryptions=(\d+) nonce_reuses=(\d+)", borrower.read_log())
            assert counts is not None and int(counts[2]) == 0
            assert borrower.config_path.with_suffix(".nonces").exists(), "the recorder has seen no execve"
            encryption_count += int(counts[1])
        assert encryption_count > 2000


def fail_move_after_its_copy(fleet, source, destination):
    """The source cannot record the departure."""
    obstacle = source.config_path.with_suffix(".placement.json.new")
    obstacle.mkdir()
    assert fleet.try_move(source, destination) is None
    obstacle.rmdir()


def test_the_homes_of_a_moving_tenant_share_no_nonce(tmp_path):
    with MovingFleet(tmp_path, lease_term_seconds=20) as fleet:
        for server in fleet.servers:
            record_nonces(server)
        fleet.start()
        with fleet.start_clients() as history:
            for index in (1, 0, 2):
                history.wait_for_count("server_memtide_remote_hits", 100)
                fail_move_after_its_copy(fleet, fleet.wait_for_home(), fleet.servers[index])
                history.wait_for_count("server_memtide_remote_hits", 100)
                wait_until(lambda: fleet.try_move(fleet.wait_for_home(), fleet.servers[index]), "a move")
            history.wait_for_count("server_memtide_remote_hits", 100)
    tags = {}
    for server in fleet.servers:
        counts, _, records = server.config_path.with_suffix(".nonces.exit").read_bytes().partition(b"\n")
        assert records and int(counts.split()[1]) == 0
        for offset in range(KEY_AND_NONCE_BYTES, len(records), KEY_AND_NONCE_BYTES + TAG_BYTES):
            tag = records[offset:offset + TAG_BYTES]
            assert tags.setdefault(records[offset - KEY_AND_NONCE_BYTES:offset], tag) == tag
