"""Each fault is a context manager that injects it at one server on entry, and heals it on exit."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

from faults.fault_fleet import FaultFleet, get_first_endpoint
from faults.history_run import HistoryRun
from support.fleet import Server
from support.processes import wait_until

Injection = Callable[[FaultFleet, Server], AbstractContextManager[None]]

HITS_PER_TIMEOUT = 500_000


@contextmanager
def kill_server(fleet: FaultFleet, server: Server) -> Iterator[None]:
    server.kill()
    yield
    fleet.start_server(server)


@contextmanager
def terminate_server(fleet: FaultFleet, server: Server) -> Iterator[None]:
    server.stop()
    yield
    fleet.start_server(server)


@contextmanager
def restart_server(fleet: FaultFleet, server: Server) -> Iterator[None]:
    """The new incarnation runs while the leases of the old one are still within their term."""
    server.kill()
    fleet.start_server(server)
    yield


@contextmanager
def kill_all_seeds(fleet: FaultFleet, _server: Server) -> Iterator[None]:
    with ExitStack() as stack:
        for seed in fleet.seeds:
            stack.enter_context(kill_server(fleet, seed))
        yield


def pause_server(fleet: FaultFleet, server: Server) -> AbstractContextManager[None]:
    return fleet.pause_server(server)


@contextmanager
def reset_connections(fleet: FaultFleet, server: Server) -> Iterator[None]:
    fleet.proxy.reset_connections(fleet.servers.index(server))
    yield
    fleet.proxy.reset_connections(fleet.servers.index(server))


def block_both_ways(fleet: FaultFleet, server: Server) -> AbstractContextManager[None]:
    return fleet.proxy.inject_fault(fleet.get_links_from(server) + fleet.get_links_to(server), is_blocked=True)


def block_outgoing(fleet: FaultFleet, server: Server) -> AbstractContextManager[None]:
    return fleet.proxy.inject_fault(fleet.get_links_from(server), is_blocked=True)


def block_incoming(fleet: FaultFleet, server: Server) -> AbstractContextManager[None]:
    return fleet.proxy.inject_fault(fleet.get_links_to(server), is_blocked=True)


def delay_below_read_timeout(fleet: FaultFleet, server: Server) -> AbstractContextManager[None]:
    return fleet.proxy.inject_fault(fleet.get_links_from(server), delay_ms=15)


def delay_above_read_timeout(fleet: FaultFleet, server: Server) -> AbstractContextManager[None]:
    return fleet.proxy.inject_fault(fleet.get_links_from(server) + fleet.get_links_to(server), delay_ms=60)


def corrupt_pages(fleet: FaultFleet, server: Server) -> AbstractContextManager[None]:
    """Writes are corrupted too, so the lender's memory holds wrong bytes after the fault has healed."""
    links = fleet.get_links_from(server) + fleet.get_links_to(server)
    return fleet.proxy.inject_fault(links, corruption_probability=0.02)


@contextmanager
def recall_pages(_fleet: FaultFleet, server: Server) -> Iterator[None]:
    server.run_command("recall")
    yield
    server.run_command("recall")


@contextmanager
def drain_server(_fleet: FaultFleet, server: Server) -> Iterator[None]:
    server.run_command("drain", "--notice", "2s", "--force")
    yield
    server.run_command("drain", "--undo")


@contextmanager
def reserve_memory(fleet: FaultFleet, server: Server) -> Iterator[None]:
    """Requests more than the fleet has, so that donors reach their floors."""
    tenant = server.config["tenant"][0]["name"]
    server.post_reservation(tenant, fleet.format_pages(32_768), "1m")
    yield
    server.run_command("reserve", "--node", server.name, tenant, "0")


def apply_reload(server: Server, expected_pages: dict[str, tuple[int, int]]) -> None:
    """`expected_pages` has each tenant's size and floor."""
    def is_applied() -> bool:
        status = server.get_status()
        pages = {tenant["name"]: (tenant["size_pages"], tenant["floor_pages"]) for tenant in status["tenants"]}
        return not status["reloading"] and pages == expected_pages

    server.reload()
    wait_until(is_applied, f"{server.name} to have the sizes and floors {expected_pages}")


@contextmanager
def reload_tenants(fleet: FaultFleet, server: Server) -> Iterator[None]:
    """Halves the first tenant, raises its floor to its size and adds a tenant. Then it reverts that."""
    tables = server.config["tenant"]
    pages = {tenant["name"]: (tenant["size_pages"], tenant["floor_pages"]) for tenant in server.get_status()["tenants"]}
    name = tables[0]["name"]
    half = pages[name][0] // 2
    server.config["tenant"] = [tables[0] | fleet.make_tenant(name, half, half), *tables[1:],
                               fleet.make_tenant("added", 32, 8)]
    apply_reload(server, pages | {name: (half, half), "added": (32, 8)})
    yield
    server.config["tenant"] = tables
    apply_reload(server, pages)


@contextmanager
def surge_tenant(fleet: FaultFleet, server: Server) -> Iterator[None]:
    """The server's own tenant takes its pages back, overwrites them and checks what it reads from them."""
    tenant = server.get_status()["tenants"][0]
    value_bytes = 2000
    key_count = tenant["size_pages"] * fleet.page_bytes // value_bytes
    with HistoryRun(get_first_endpoint(server), cache_aside=True, preload=True, clients=1, keys=key_count,
                    value_bytes=value_bytes) as history:
        history.wait_for_hits(key_count, HITS_PER_TIMEOUT)
        yield
        history.wait_for_hits(4 * key_count, HITS_PER_TIMEOUT)
    client = server.connect(tenant["name"])
    client.flush_all()
    client.close()


# These affect one server, so several can be active at different servers.
SERVER_INJECTIONS: list[Injection] = [
    kill_server, terminate_server, restart_server, pause_server, reset_connections, block_both_ways, block_outgoing,
    block_incoming, delay_below_read_timeout, delay_above_read_timeout, corrupt_pages, recall_pages, drain_server,
    reserve_memory, reload_tenants,
]
