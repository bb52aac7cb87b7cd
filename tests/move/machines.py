"""Servers on machines of their own: each has a network namespace on one bridge, an address and a host name.

It requires a namespace for the caller too, as from the marker `own_network`.
"""

import os
import subprocess
from pathlib import Path

from support.fleet import Fleet, Server, Table
from support.moves import TRADING
from support.processes import start_process, wait_until

SUBNET = "10.77.0"
PEER_PORT = 7400
ADMIN_PORT = 7401


def run_shell(command: str, *prefix: str, text: str = "") -> None:
    subprocess.run([*prefix, "sh", "-ec", command], check=True, input=text, text=True)


class Machine:
    """Its server takes its name and its advertised addresses from the host name, as by default."""

    def __init__(self, fleet: "MachineFleet", index: int, tenants: list[Table]) -> None:
        self._fleet = fleet
        self._holder = start_process("unshare", "--net", "sleep", "infinity")
        wait_until(lambda: os.readlink(f"/proc/{self._holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        self._prefix = ["nsenter", "--target", str(self._holder.pid), "--net"]
        run_shell(f"ip link add veth{index} type veth peer name eth0 netns {self._holder.pid}\n"
                  f"ip link set veth{index} master bridge0 up")
        run_shell("ip link set lo up; ip link set eth0 up", *self._prefix)
        self.server: Server = fleet.add_server("", *tenants, trading=TRADING, node={
            "peer_listen": f"0.0.0.0:{PEER_PORT}", "admin_listen": f"0.0.0.0:{ADMIN_PORT}",
            "cluster_key_file": "cluster.key", "shutdown_timeout": "0s"})
        del self.server.config["node"]["name"]
        self.host = ""
        self.change_address()

    def change_address(self) -> None:
        """The server keeps its name. The host name changes, so that the peer address does."""
        index = self._fleet.allocate_index()
        self.host = f"{SUBNET}.{index}"
        run_shell(f"ip addr flush dev eth0; ip addr add {self.host}/24 dev eth0", *self._prefix)
        self.server.admin_address = f"{self.host}:{ADMIN_PORT}"
        if self.server.name:
            self.server.config["node"]["name"] = self.server.name
        self.change_host_name()

    def change_host_name(self) -> None:
        host_name = f"cache-{self._fleet.allocate_index()}"
        with self._fleet.hosts_path.open("a") as hosts:
            hosts.write(f"{self.host} {host_name}\n")
        self.server.name = self.server.config["node"].get("name", host_name)
        self.server.command_prefix = [*self._prefix, "unshare", "--uts", "sh", "-ec",
                                      f'hostname {host_name}; exec "$@"', "sh"]

    def cut_links(self, machines: list["Machine"]) -> None:
        """Drops the packets from and to `machines`."""
        hosts = ", ".join(machine.host for machine in machines)
        run_shell("nft -f -", *self._prefix, text=f"""table ip partition {{
            chain input {{ type filter hook input priority 0; ip saddr {{ {hosts} }} drop; }}
            chain output {{ type filter hook output priority 0; ip daddr {{ {hosts} }} drop; }}
        }}\n""")

    def heal_links(self) -> None:
        run_shell("nft flush ruleset", *self._prefix)

    def close(self) -> None:
        self._holder.kill()
        self._holder.wait()


class MachineFleet(Fleet):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory, prints_logs=False)
        self.machines: list[Machine] = []
        self.hosts_path = directory / "hosts"
        self._last_index = 0
        self.hosts_path.write_text("127.0.0.1 localhost\n")
        (directory / "cluster.key").write_text(os.urandom(32).hex())
        run_shell(f"mount --bind {self.hosts_path} /etc/hosts; ip link add bridge0 type bridge\n"
                  f"ip addr add {SUBNET}.254/24 dev bridge0; ip link set bridge0 up")

    def __enter__(self) -> "MachineFleet":
        return self

    def __exit__(self, *exception: object) -> None:
        try:
            super().__exit__(*exception)
        finally:
            for machine in self.machines:
                machine.close()

    def allocate_index(self) -> int:
        self._last_index += 1
        return self._last_index

    def add_machine(self, *tenants: Table) -> Machine:
        self.machines.append(Machine(self, len(self.machines), list(tenants)))
        return self.machines[-1]

    def get_seeds(self) -> list[str]:
        return [f"{machine.host}:{PEER_PORT}" for machine in self.machines[:3]]
