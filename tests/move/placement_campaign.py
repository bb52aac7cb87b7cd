"""Draws moves and faults on real servers, and checks that a shard has one home and an address one tenant."""

import argparse
import itertools
import random
import socket
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from subprocess import CompletedProcess

from faults.network_namespace import parse_arguments_in_namespace
from move.machines import SUBNET, Machine, MachineFleet
from support.fleet import SEED_COUNT, make_tenant, split_address
from support.placement import forget_until_unlisted, get_placement_path, is_serving, wait_for_current_members
from support.processes import run_memtide, scale_timeout, wait_until

Endpoint = tuple[str, int]

TENANTS = ("carts", "prices")
HEALING_SECONDS = 30
VERDICT_SECONDS = 8  # A destination has by then failed to connect to its source, three times.
PROBE_TIMEOUT_SECONDS = 0.5
PROBE_INTERVAL_SECONDS = 0.01


class AddressChecker:
    """Reads and writes each tenant at every address that its clients may know, one request at a time."""

    def __init__(self) -> None:
        self.hit_count = 0
        self.violations: list[str] = []
        self._tenants: dict[Endpoint, str] = {}
        self._lock = threading.Lock()
        self._numbers = itertools.count()
        self._keys = {tenant: next(self._numbers) for tenant in TENANTS}
        self._values: dict[str, str] = {}
        self.stop_event = threading.Event()

    def add_address(self, endpoint: Endpoint, tenant: str) -> None:
        with self._lock:
            if self._tenants.setdefault(endpoint, tenant) != tenant:
                self.violations.append(f"{tenant} gets {endpoint}, which clients of {self._tenants[endpoint]} use")

    def remove_addresses(self, is_removed: Callable[[Endpoint], bool]) -> None:
        with self._lock:
            self._tenants = {endpoint: name for endpoint, name in self._tenants.items() if not is_removed(endpoint)}

    def probe_until_stopped(self) -> None:
        while not self.stop_event.wait(PROBE_INTERVAL_SECONDS):
            self.probe_addresses()

    def probe_addresses(self) -> None:
        with self._lock:
            for endpoint, tenant in self._tenants.items():
                with suppress(OSError), socket.create_connection(endpoint, PROBE_TIMEOUT_SECONDS) as connection:
                    self._probe_address(connection, endpoint, tenant)

    def _probe_address(self, connection: socket.socket, endpoint: Endpoint, tenant: str) -> None:
        reader = connection.makefile("r")

        def read_value(key: str) -> str | None:
            connection.sendall(f"mg {key} v\r\n".encode())
            line = reader.readline()
            value = reader.readline() if line.startswith("VA") else line
            if not value.endswith("\n"):
                raise ConnectionError
            return value.strip() if line.startswith("VA") else None

        def store_value(key: str, value: str) -> None:
            connection.sendall(f"ms {key} {len(value)}\r\n{value}\r\n".encode())
            if reader.readline() != "HD\n":
                raise ConnectionError

        if (owner := read_value("owner")) not in (None, tenant):
            self.violations.append(f"{endpoint} of {tenant} serves {owner}")
        store_value("owner", tenant)
        key = self._keys[tenant]
        if (value := read_value(f"key-{key}")) not in (None, self._values.get(tenant)):
            self.violations.append(f"{endpoint} of {tenant} returns {value} after a set of {self._values[tenant]}")
        self.hit_count += value is not None
        # A write that times out may still be executed, so its key is not used again.
        self._keys[tenant] = next(self._numbers)
        self._values[tenant] = str(next(self._numbers))
        store_value(f"key-{key}", self._values[tenant])
        self._keys[tenant] = key


def get_listed_home(machine: Machine, tenant: str) -> str | None:
    """By that server's directory."""
    return next((shard["node"] for shard in machine.server.get_json("/v1/shards")["moved_shards"]
                 if shard["tenant"] == tenant), None)


class Campaign:
    """The first three of its machines are the seeds, and the last has no table.

    Each episode begins and ends with a healthy fleet.
    """

    def __init__(self, fleet: MachineFleet, seed: int) -> None:
        self.fleet = fleet
        self.random = random.Random(seed)
        self.checker = AddressChecker()
        self.counts: Counter[str] = Counter()
        self.origins = dict(zip(TENANTS, self.random.sample(range(4), len(TENANTS))))
        for index in range(5):
            fleet.add_machine(*(self.make_table(tenant) for tenant in TENANTS if self.origins[tenant] == index))
        self.machines = fleet.machines
        self.shards = {tenant: self.machines[index].server.name for tenant, index in self.origins.items()}
        self.endpoints: dict[str, Endpoint] = {}

    @staticmethod
    def make_table(tenant: str, port: int = 11211, **keys: str) -> dict[str, object]:
        return make_tenant(tenant, "16MiB", listen=f"0.0.0.0:{port}", allow=[f"{SUBNET}.0/24"], **keys)

    def list_running(self, *excluded: Machine) -> list[Machine]:
        return [machine for machine in self.machines if machine.server.is_running() and machine not in excluded]

    def list_homes(self, tenant: str) -> list[Machine]:
        return [machine for machine in self.list_running() if is_serving(machine.server, tenant)]

    def run_command(self, machine: Machine, *arguments: str, expected_code: int | None = 0) -> CompletedProcess[str]:
        key = [] if arguments[0] in ("audit", "endpoints") else ["--key-file", self.fleet.directory / "cluster.key"]
        return run_memtide(*arguments, "--admin", machine.server.admin_address, *key, "--timeout", "60s",
                           expected_code=expected_code)

    def check_homes(self) -> None:
        """Requires that no move is in progress. Clients follow each shard."""
        for tenant in TENANTS:
            homes = self.list_homes(tenant)
            assert len(homes) <= 1, f"{[home.server.name for home in homes]} serve {tenant}"
            for home in homes:
                self.endpoints[tenant] = home.host, split_address(home.server.get_tenant_status(tenant)["listen"])[1]
                self.checker.add_address(self.endpoints[tenant], tenant)
        self.checker.probe_addresses()
        assert not self.checker.violations, self.checker.violations[:3]

    def move_tenant(self, tenant: str, destination: Machine | None = None, *options: str) -> Machine:
        [source] = self.list_homes(tenant)
        destination = destination or self.random.choice(self.list_running(source))
        if destination is not source:
            self.run_command(source, "move", tenant, "--from", source.server.name, "--to", destination.server.name,
                             *options)
            self.counts["moves"] += 1
        self.check_homes()
        return destination

    def stop_forwarding(self, machine: Machine) -> None:
        """The clients have left its old addresses, except those that its file has."""
        kept = {(machine.host, split_address(table["listen"])[1]) for table in machine.server.config["tenant"]}
        kept |= set(self.endpoints.values())
        self.checker.remove_addresses(lambda endpoint: endpoint[0] == machine.host and endpoint not in kept)
        self.run_command(machine, "stop-forwarding")

    def forget_server(self, name: str) -> None:
        machines = {machine.server: machine for machine in self.machines}
        forget_until_unlisted(self.fleet, name,
                              lambda server: self.run_command(machines[server], "forget", name, expected_code=None))

    def heal_fleet(self, *unused: Machine) -> None:
        """Starts every server but `unused`. A shard that has lost its settings gets a table, as in the runbook."""
        for machine in self.machines:
            machine.heal_links()
            if not machine.server.is_running() and machine not in unused:
                machine.server.start_without_seeds()

        def is_settled() -> bool:
            statuses = [machine.server.get_status() for machine in self.list_running()]
            return not any(status["waiting"] or status["moves"] for status in statuses)

        wait_until(is_settled, "the end of all waits and moves", scale_timeout(HEALING_SECONDS))
        wait_for_current_members(self.fleet)
        self.check_homes()
        for tenant in TENANTS:
            if not self.list_homes(tenant):
                self.restore_shard(tenant)
        self.fleet.wait_until_exact(scale_timeout(HEALING_SECONDS))
        self.check_homes()

    def restore_shard(self, tenant: str) -> None:
        entry = self.random.choice(self.list_running())
        self.counts["missing_shards"] += 1

        def find_home() -> Machine | None:
            """Once every server has the same one."""
            names = {get_listed_home(machine, tenant) for machine in self.list_running()}
            return next((machine for machine in self.machines if {machine.server.name} == names), None)

        home = wait_until(find_home, f"the home of {tenant}", scale_timeout(HEALING_SECONDS))
        if any(table["name"] == tenant for table in home.server.config["tenant"]):
            wait_until(lambda: self.list_homes(tenant), f"the start of {tenant}", scale_timeout(HEALING_SECONDS))
        for command in (["audit", "--settle", "10ms"], ["endpoints", "--format", "twemproxy"]):
            result = self.run_command(entry, *command, expected_code=None)
            if self.list_homes(tenant):  # Its home has learned of the move meanwhile.
                return
            assert result.returncode == 2 and f'shard "{self.shards[tenant]}"' in result.stdout + result.stderr, result
        # The other tenant's move must not get the port.
        for other in TENANTS:
            if other != tenant and self.list_homes(other):
                self.move_tenant(other, home)
        port = self.endpoints[tenant][1] if self.endpoints[tenant][0] == home.host else 12000 + TENANTS.index(tenant)
        home.server.config["tenant"].append(self.make_table(tenant, port, shard=self.shards[tenant]))
        home.server.write_config()
        self.run_command(home, "reload")

    def restart_server(self, machine: Machine, backup: dict[Path, bytes] | None, is_cut_off: bool = False) -> None:
        """Without a `backup`, the state directory is current."""
        self.counts["restarts"] += 1
        if machine.server.is_running():
            machine.server.kill()
        if backup is not None:
            machine.server.replace_state_files(backup)
        if is_cut_off:
            machine.cut_links(self.list_running())
        machine.server.start_without_seeds()
        self.check_homes()
        self.heal_fleet()

    def change_address(self, machine: Machine) -> None:
        machine.server.kill()
        self.checker.remove_addresses(lambda endpoint: endpoint[0] == machine.host)
        machine.change_address()
        self.restart_server(machine, None)

    def prepare_spare_machine(self) -> Machine:
        """Returns one without a shard, a table or an old address."""
        machine = self.machines[self.random.choice(sorted(set(range(5)) - set(self.origins.values())))]
        self.clear_machine(machine)
        self.checker.remove_addresses(lambda endpoint: endpoint[0] == machine.host)
        machine.server.config["tenant"] = []
        machine.server.write_config()
        self.run_command(machine, "reload")
        self.stop_forwarding(machine)
        return machine

    def draw_backup(self) -> dict[Path, bytes] | None:
        """For restart_server: the current state directory, or an empty one."""
        return None if self.random.randrange(2) == 0 else {}

    def clear_machine(self, machine: Machine, *excluded: Machine) -> None:
        for tenant in TENANTS:
            if self.list_homes(tenant) == [machine]:
                self.move_tenant(tenant, self.random.choice(self.list_running(machine, *excluded)))

    def wait_for_seeds(self, tenant: str, home: Machine) -> None:
        """Until they know of the commit, which they otherwise learn only from one of its two servers."""
        wait_until(lambda: all(get_listed_home(seed, tenant) == home.server.name
                               for seed in self.machines[:SEED_COUNT] if seed.server.is_running()), "the seeds")

    @contextmanager
    def hold_move(self, tenant: str) -> Iterator[tuple[Machine, Machine]]:
        """Yields the source and the destination, once both have recorded a move that no majority can save."""
        source = self.move_tenant(tenant, self.machines[-1])
        destination = self.random.choice(self.list_running(source))
        self.clear_machine(destination, source)
        source.cut_links(self.list_running(source, destination))
        arguments = ["move", tenant, "--from", source.server.name, "--to", destination.server.name]
        with ThreadPoolExecutor() as executor:
            command = executor.submit(self.run_command, source, *arguments, expected_code=None)
            wait_until(lambda: "pending_move" in get_placement_path(source.server).read_text(), "the move's record")
            yield source, destination
            assert command.result().returncode != 0
        self.counts["interrupted_moves"] += 1

    def evacuate_home(self, tenant: str) -> None:
        [source] = self.list_homes(tenant)
        self.run_command(source, "evacuate", source.server.name)
        self.check_homes()
        self.run_command(source, "drain", "--undo")
        self.restart_server(source, None, is_cut_off=self.random.random() < 0.5)

    def replace_source(self, tenant: str) -> None:
        origin = self.move_tenant(tenant, self.machines[self.origins[tenant]])
        self.move_tenant(tenant)
        self.restart_server(origin, {}, is_cut_off=True)

    def rename_source(self, tenant: str) -> None:
        origin = self.machines[self.origins[tenant]]
        self.clear_machine(origin)
        for name in TENANTS:
            self.wait_for_seeds(name, *self.list_homes(name))
        origin.server.kill()
        previous_name = origin.server.name
        origin.change_host_name()
        origin.server.replace_state_files({})
        origin.server.start()
        self.check_homes()
        self.forget_server(previous_name)
        self.heal_fleet()

    def replace_home(self, tenant: str) -> None:
        """The tenant gets the port that the other one would prefer there."""
        [other] = set(TENANTS) - {tenant}
        machine = self.prepare_spare_machine()
        self.restart_server(self.move_tenant(tenant, machine, "--listen", f"0.0.0.0:{self.endpoints[other][1]}"), {})

    def restore_after_reuse(self, tenant: str) -> None:
        [other] = set(TENANTS) - {tenant}
        machine = self.move_tenant(tenant, self.prepare_spare_machine())
        port = self.endpoints[tenant][1]
        backup = machine.server.read_state_files()
        self.move_tenant(tenant)
        self.stop_forwarding(machine)
        self.move_tenant(other, machine, "--listen", f"0.0.0.0:{port}")
        if self.random.random() < 0.5:
            self.move_tenant(other)
        self.restart_server(machine, backup)

    def restore_after_replacement(self, tenant: str) -> None:
        origin = self.machines[self.origins[tenant]]
        restored = self.move_tenant(tenant, self.random.choice(self.list_running(origin)))
        backup = restored.server.read_state_files()
        self.wait_for_seeds(tenant, self.move_tenant(tenant, origin))
        for machine in self.machines:  # An old address would give the shard's secret to the replacement.
            self.stop_forwarding(machine)
        self.restart_server(origin, {})
        self.move_tenant(tenant, self.random.choice(self.list_running(origin, restored)))
        self.restart_server(restored, backup)

    def cut_off_readdressed_source(self, tenant: str) -> None:
        self.change_address(self.machines[-1])
        with self.hold_move(tenant) as (source, destination):
            destination.server.kill()
        source.heal_links()
        source.cut_links([destination])
        destination.server.start_without_seeds()
        time.sleep(VERDICT_SECONDS)
        self.check_homes()
        assert destination.server.get_status()["moves"], "the destination has decided without its source"
        self.heal_fleet()

    def retire_source(self, tenant: str) -> None:
        with self.hold_move(tenant) as (source, destination):
            destination.server.kill()
        source.heal_links()
        wait_for_current_members(self.fleet)
        self.clear_machine(source)
        for name in TENANTS:
            self.wait_for_seeds(name, *self.list_homes(name))
        source.server.stop()
        self.forget_server(source.server.name)
        arrival_count = destination.server.read_log().count("tenant_arrived")
        self.heal_fleet(source)
        assert destination.server.read_log().count("tenant_arrived") == arrival_count, "an aborted move has arrived"
        self.restart_server(source, self.draw_backup())

    def crash_source(self, tenant: str) -> None:
        with self.hold_move(tenant) as (source, _):
            source.server.kill()
        source.heal_links()
        self.restart_server(source, self.draw_backup(), is_cut_off=self.random.random() < 0.5)

    def run_episodes(self) -> None:
        """Runs each kind once, in a random order."""
        episodes = [self.evacuate_home, self.replace_source, self.rename_source, self.replace_home,
                    self.restore_after_reuse, self.restore_after_replacement, self.cut_off_readdressed_source,
                    self.retire_source, self.crash_source]
        for tenant in TENANTS:
            self.move_tenant(tenant)
        for episode in self.random.sample(episodes, len(episodes)):
            tenant = self.random.choice(TENANTS)
            print(episode.__name__, tenant, flush=True)
            episode(tenant)


def run_campaign(directory: Path, seed: int) -> Counter[str]:
    """Raises AssertionError at a violation. Returns the counts of what it has done."""
    with MachineFleet(directory) as fleet, ThreadPoolExecutor() as executor:
        campaign = Campaign(fleet, seed)
        fleet.start()
        probes = executor.submit(campaign.checker.probe_until_stopped)
        try:
            campaign.run_episodes()
        finally:
            campaign.checker.stop_event.set()
        probes.result()
        campaign.check_homes()
        return campaign.counts + Counter(hits=campaign.checker.hit_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parse_arguments_in_namespace(parser, "move.placement_campaign")
    with tempfile.TemporaryDirectory() as directory:
        print(dict(run_campaign(Path(directory), arguments.seed)))


if __name__ == "__main__":
    main()
