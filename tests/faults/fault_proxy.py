"""Drives memtide-fault-proxy, which stands between the servers' peer ports. Servers are given by index."""

import json
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from support.processes import BINARY_DIRECTORY, start_process

Link = tuple[int, int]  # The source and the destination.

UNKNOWN_SERVER = -1
CLEARTEXT_MARKER = "#chunk#:"  # history::kChunkMarker


class FaultProxy:
    def __init__(self) -> None:
        self._process = start_process(BINARY_DIRECTORY / "memtide-fault-proxy", stdin=subprocess.PIPE,
                                      stdout=subprocess.PIPE, text=True)
        self._active_faults: list[tuple[list[Link], dict[str, Any]]] = []

    def start_routes(self, routes: list[tuple[int, int]], is_transparent: bool = False) -> None:
        """`routes` has each server's advertised port and listening port. See Route in proxy.h."""
        self._run_command("start_routes", routes=routes, is_transparent=is_transparent)

    def replace_keys(self, keys: list[str]) -> None:
        """`keys` are all the cluster keys that servers will use, at most two."""
        self._run_command("replace_keys", keys=keys)

    def close(self) -> None:
        self._process.communicate()

    def add_incarnation(self, server_index: int, incarnation: str) -> None:
        self._run_command("add_incarnation", server=server_index, incarnation=int(incarnation, 16))

    def reset_connections(self, server_index: int) -> int:
        return int(self._run_command("reset_connections", server=server_index)["connection_count"])

    def get_corrupted_value_count(self) -> int:
        return int(self._send_faults()["corrupted_value_count"])

    def get_cleartext_count(self) -> int:
        """Returns the count of forwarded buffers that contained CLEARTEXT_MARKER."""
        return int(self._send_faults()["cleartext_count"])

    @contextmanager
    def inject_fault(self, links: Iterable[Link], **fault: Any) -> Iterator[None]:
        """`fault` sets is_blocked, delay_ms or corruption_probability. Faults may overlap."""
        entry = (list(links), fault)
        self._active_faults.append(entry)
        self._send_faults()
        try:
            yield
        finally:
            self._active_faults.remove(entry)
            self._send_faults()

    def _send_faults(self) -> dict[str, Any]:
        faults: dict[Link, dict[str, Any]] = {}
        for links, fault in self._active_faults:
            for link in links:
                faults.setdefault(link, {"source": link[0], "destination": link[1]}).update(fault)
        defaults = {"is_blocked": False, "delay_ms": 0, "corruption_probability": 0}
        return self._run_command("replace_faults", faults=[defaults | fault for fault in faults.values()])

    def _run_command(self, command: str, **arguments: Any) -> dict[str, Any]:
        assert self._process.stdin and self._process.stdout
        print(json.dumps({"command": command, **arguments}), file=self._process.stdin, flush=True)
        reply: dict[str, Any] = json.loads(self._process.stdout.readline())
        if "error" in reply:
            raise RuntimeError(f"fault proxy: {reply['error']}")
        return reply
