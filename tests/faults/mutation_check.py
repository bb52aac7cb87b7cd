"""Removes each safety check in turn from a temporary copy of the tree, and requires its tests to fail."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from support.processes import SOURCE_DIRECTORY

TEST_FAILURE_EXIT_CODE = 1  # Of GoogleTest and of pytest.
TIMEOUT_SECONDS = 600  # The run without a mutation has to meet it too.


@dataclass(frozen=True)
class Mutation:
    name: str
    path: str
    original: str
    replacement: str
    # Each must fail: the CMake target of a unit test, or a pytest id without its directory.
    tests: list[str]


MUTATIONS = [
    Mutation("fence", "src/transport/page/page_fence.cpp",
             "entry.borrower == capability.borrower && entry.generation == capability.generation &&", "",
             ["transport_test"]),
    Mutation("revocation of a recalled page", "src/transport/page/page_fence.cpp",
             "stripe.entries.erase(page);", "",
             ["transport_test", "test_faults.py::test_delayed_writes_miss_recalled_pages"]),
    Mutation("authentication tag", "src/cache/codec/record_sealer.cpp",
             "is_complete && is_authentic", "is_complete && (is_authentic || is_complete)",
             ["cache_test", "test_faults.py::test_corrupted_pages_become_misses"]),
    Mutation("sequence in the nonce", "src/cache/codec/record_sealer.cpp",
             "  AesGcm::Nonce nonce{};", "  sequence = 0;\n  AesGcm::Nonce nonce{};",
             ["cache_codec_test", "test_nonce_reuse.py"]),
    Mutation("compare-and-swap", "src/cache/cleaner/segment_cleaner.cpp",
             "  if (slot == nullptr || !should_move(",
             "  if (auto found = store.get_index().find_candidates(pending.hash); !slot && found.find_next())"
             " slot = &found.get_slot();\n  if (slot == nullptr || !should_move(",
             ["cache_test"]),
    Mutation("compare-and-swap of a remote compaction", "src/cache/cleaner/remote_compactor.cpp",
             "  if (slot != nullptr) {",
             "  if (auto found = store.get_index().find_candidates(hash); !slot && found.find_next())"
             " slot = &found.get_slot();\n  if (slot != nullptr) {",
             ["cache_test"]),
    Mutation("touch during a remote compaction", "src/cache/cleaner/remote_compactor.cpp",
             "current.expiry != survivor.record.expiry", "false", ["cache_test"]),
    Mutation("position check of a moved chunk", "src/cache/cleaner/item_reviewer.cpp",
             " && chunk->sequence == segment_.sequence && chunk->offset == offset", " && (offset || true)",
             ["cache_test", "test_faults.py::test_promises_hold[terminate_server-lender-0]"]),
    Mutation("source check of a copied value", "src/cache/access/write/value_copier.cpp",
             "copy.source_chain == source.chain && copy.source_bytes == source.bytes &&", "(void)source,",
             ["cache_test"]),
    Mutation("source check of an update", "src/cache/access/write/item_writer.cpp",
             "needs_current_item(operation) && store_.is_lost(write.lookup.entry)", "false",
             ["cache_test"]),
    Mutation("digest check of a remote entry", "src/cache/access/read/remote_reader.cpp",
             "if (listed.digest != store_.make_key_digest(operation.key, operation.hash)) return;", "",
             ["cache_test"]),
    Mutation("directory's expiry in a read", "src/cache/access/read/remote_reader.cpp",
             "listed.update_item(item);", "", ["cache_test", "frontend_test"]),
    Mutation("stale mark in a remote compaction", "src/cache/cleaner/remote_compactor.cpp",
             "current.stale_cas != 0", "false", ["frontend_test"]),
    Mutation("immutability of an overflow segment", "src/cache/log/log.cpp",
             "segment.kind == SegmentKind::kOverflow || segment.is_moving", "segment.is_moving", ["cache_test"]),
    Mutation("read of an add in a damaged segment", "src/cache/access/read/remote_reader.cpp",
             "return segment.has_unreadable_record", "return false", ["frontend_test"]),
    Mutation("read of a meta touch in a segment with stale items", "src/cache/access/read/remote_reader.cpp",
             "return segment.has_marked_record", "return false", ["frontend_test"]),
    Mutation("source check of an append", "src/cache/access/write/item_writer.cpp",
             "if (store_.is_lost(chain)) {  // As in", "if (false) {  // As in", ["cache_test"]),
    Mutation("retention of an unavailable item", "src/cache/command_executor.cpp",
             "(!lookup.is_found() && !is_unavailable)", "!lookup.is_found()",
             ["frontend_test",
              "test_faults.py::test_outage_within_the_term_loses_only_evicted_items[block_both_ways-1.5]"]),
    Mutation("floor", "src/memory/ledger.cpp",
             "subtract_saturating(record.page_count, record.floor_pages)", "record.page_count",
             ["ledger_test", "tracker_test"]),
    Mutation("configured floor", "src/cluster/lease/local_pool.cpp",
             "std::max(floor_pages, kMinTenantPages)", "std::min(floor_pages, kMinTenantPages)",
             ["tracker_test", "fault_scenario_test"]),
    Mutation("end of a reload's notice", "src/cluster/tracker/mechanism.cpp",
             "context.reload_time + context.get_max_reload_notice() - context.now", "context.get_max_reload_notice()",
             ["tracker_test"]),
    Mutation("quarantine", "src/cluster/lease/lender_session.cpp",
             "(pending.quarantined_pages, true)", "(pending.quarantined_pages, false)",
             ["tracker_test", "fault_scenario_test"]),
    Mutation("lease expiry", "src/cluster/lease/lender_session.cpp",
             "validity = get_lease_validity(context_.lease_term)", "validity = std::chrono::hours(1000)",
             ["tracker_test", "test_faults.py::test_promises_hold[restart_server-borrower-0]"]),
    Mutation("grace period", "src/cache/log/log.cpp",
             " && epochs_.has_elapsed(deferred_.front().grace_period)", "",
             ["cache_test"]),
    Mutation("copy of a moved segment", "src/cache/log/log.cpp",
             "std::memcpy(get_slot_address(target), get_slot_address(segment.slot), segment.get_used_bytes());", "",
             ["cache_test"]),
    Mutation("rewind of a value after a short write", "src/frontend/session/value_download.cpp",
             "download->offset_ -= dropped_bytes;", "",
             ["frontend_test"]),
    Mutation("terminator check", "src/protocol/text_syntax.h",
             "if (terminator != kLineEnd) {", "if (terminator.empty()) {",
             ["frontend_test", "test_small_tenants.py::test_promises_hold[abandon_large_requests]"]),
    Mutation("terminator check of a skipped value", "src/protocol/codec.cpp",
             "context.input.front() != kLineEnd[terminator_bytes - state.discard_bytes]", "false",
             ["frontend_test"]),
    Mutation("order of abandoned writes", "src/frontend/ordering/pending_writes.cpp",
             "return batch.queue != queue_.get() &&", "return batch.queue == nullptr &&",
             ["frontend_test", "test_faults.py::test_abandoned_writes_never_overwrite_their_retries[lender]",
              "test_faults.py::test_abandoned_writes_never_overwrite_their_retries[borrower]"]),
    Mutation("invalidation by a failed append", "src/cache/command_executor.cpp",
             "(!lookup.is_found() && !is_unavailable)", "false",
             ["frontend_test",
              "test_faults.py::test_outage_within_the_term_loses_only_evicted_items[block_both_ways-1.5]"]),
    Mutation("freeze of a record that is read", "src/cache/access/read/item_finder.cpp",
             "if (!is_overwrite(operation)) record.freeze_item();", "", ["cache_test"]),
    Mutation("key comparison of a prefetched entry", "src/cache/access/read/item_finder.h",
             "!are_keys_equal(record.get_key(), operation.key) || ", "",
             ["cache_test"]),
    Mutation("expiry check of a plain get", "src/cache/access/read/plain_get_executor.cpp",
             "item.is_stale || item.is_expired(context_.unix_now)", "item.is_stale",
             ["cache_test", "frontend_test"]),
    Mutation("length of a remote read", "src/cache/log/record_directory.cpp",
             "end - entry.offset, entry.expiry", "(end - entry.offset) & ~1U, entry.expiry",
             ["cache_test", "test_faults.py::test_promises_hold[terminate_server-lender-0]"]),
    Mutation("version check of a worker's read", "src/cache/remote/remote_items.cpp",
             "read.segment->copy_version != read.copy_version", "false", ["remote_tier_test"]),
    Mutation("version check of a job's read", "src/cache/remote/remote_tier.cpp",
             "transfer.has_succeeded &= is_read_current(transfer);", "", ["remote_tier_test"]),
    Mutation("lease check of a written slot", "src/cache/remote/leased_pages.cpp",
             " && page->second.generation == copy.generation", "", ["remote_tier_test"]),
    Mutation("check of a replica's write", "src/cache/remote/remote_tier.cpp",
             "is_valid = transfer.has_succeeded && has_first_copy", "is_valid = has_first_copy", ["remote_tier_test"]),
    Mutation("check of a replica's first copy", "src/cache/remote/remote_tier.cpp",
             "&& has_first_copy && is_read_current(transfer)", "&& (has_first_copy || segment != nullptr)",
             ["remote_tier_test"]),
    Mutation("check of a replica's slot after a promotion", "src/cache/remote/remote_tier.cpp",
             "is_valid && replicas_.contains_copy(transfer.target)", "is_valid", ["remote_tier_test"]),
    Mutation("lease check of a promotion", "src/cache/remote/replica_pages.cpp",
             " || found->second.generation != page.generation", "", ["remote_tier_test"]),
    Mutation("promotion of replicas", "src/market/auction/replica_planner.cpp",
             "requested_pages += market.promote_replica_pages(", "if (pages.empty()) market.promote_replica_pages(",
             ["end_to_end_test"]),
    Mutation("rack check of a replica", "src/cache/remote/replica_pages.cpp",
             "!lender.lender->shares_rack(log_.get_lender(first)) &&", "", ["remote_tier_test"]),
    Mutation("read of the other copy", "src/cache/log/segment.h",
             "if (remote_copy_count < kMaxRemoteCopyCount) return false;", "if (remote_copy_count > 0) return false;",
             ["remote_tier_test"]),
    Mutation("loss of a segment with its last copy", "src/cache/remote/replica_pages.cpp",
             "if (owner == kFreeSlot) continue;", "if (owner == kFreeSlot || owner > 0) continue;",
             ["remote_tier_test"]),
    Mutation("removal of a freed or flushed segment's replica", "src/cache/remote/remote_tier.cpp",
             "if (replicas_.contains_copy(copy)) return replicas_.free_slot(copy);", "", ["remote_tier_test"]),
    Mutation("discarding of a late hedged reply", "src/transport/page/tcp_page_reader.cpp",
             "request.destination = nullptr;", "", ["transport_test"]),
    Mutation("retirement of a freed segment", "src/cache/remote/remote_tier.cpp",
             "segment != nullptr && !segment->is_retired ?", "segment != nullptr ?", ["remote_tier_test"]),
    Mutation("removal of a lost segment's entries", "src/cache/maintainer/directory_scan.cpp",
             "store_.remove_entry(slot, record.digest.hash, segment.drop_cause, state);",
             "(void)record, (void)slot, (void)state;", ["remote_tier_test"]),
    Mutation("reserve for directories", "src/cache/log/log.cpp",
             "!directories_.has_spare_space()", "false", ["remote_tier_test"]),
    Mutation("winner of a stale item", "src/cache/command/commands.cpp",
             "!item.has_recache_winner && (item.is_stale", "(item.is_stale",
             ["frontend_test", "test_meta_flags.py::test_each_missing_or_stale_item_has_exactly_one_winner",
              "test_meta_flags.py::test_vivified_and_stale_items_during_a_lender_outage"]),
    Mutation("notice of a preempted lease", "src/market/auction/local_market.cpp",
             "choose_notice(seller)", "0 * choose_notice(seller)", ["market_test"]),
    Mutation("authentication of page headers", "src/transport/page/batch_codec.cpp",
             "if (!is_authentic)", "if (!is_authentic && entry_bytes == 0)", ["transport_test"]),
    Mutation("counter of page headers", "src/transport/page/batch_codec.cpp",
             "nonce.data(), batch_number", "nonce.data(), 0 * batch_number", ["transport_test"]),
    Mutation("key of each direction", "src/transport/peer/tls_stream.cpp",
             "EXPORTER-memtide-server", "EXPORTER-memtide-client", ["transport_test"]),
    Mutation("shedding of reads", "src/transport/flow_control/link_controller.cpp",
             "opening_time_ = opening_time;", "", ["transport_test"]),
    Mutation("shedding on an overloaded connection", "src/frontend/scheduling/backlog_monitor.cpp",
             "++growth_count_;", "", ["frontend_test"]),
    Mutation("shedding for a late client that fills its misses", "src/frontend/scheduling/backlog_monitor.h",
             "fill_time_ = now;", "(void)now;", ["frontend_test"]),
    Mutation("exemption of bounded pipelines from shedding", "src/frontend/scheduling/backlog_monitor.cpp",
             "peak_get_count_ = get_count;", "", ["frontend_test"]),
    Mutation("exemption of a growing tenant from suspended demotion", "src/cache/space/space_manager.cpp",
             "(snapshot.is_evicting || !snapshot.are_new_pages(remote.free_slot_count))", "true", ["cache_test"]),
    Mutation("exemption of fills from waits", "src/cache/space/slot_wait_queue.cpp",
             "kind == WriterKind::kFill && is_congested", "is_congested && false", ["cache_test"]),
    Mutation("limit of the waits of fills", "src/cache/space/slot_wait_queue.cpp",
             "if (kind != WriterKind::kLoader) may_wait", "if (kind == WriterKind::kOther) may_wait",
             ["cache_test"]),
    Mutation("limit of the share of time that writers wait", "src/cache/space/slot_wait_queue.cpp",
             "may_wait &= lane.allowance > Duration();", "may_wait &= true;",
             ["end_to_end_test"]),
    Mutation("backpressure on loaders", "src/cache/space/slot_wait_queue.cpp",
             "bool may_wait = awaits_network_", "bool may_wait = kind != WriterKind::kLoader && awaits_network_",
             ["end_to_end_test"]),
    Mutation("wait of an owner for its lent pages", "src/cluster/lease/local_pool.cpp",
             ".is_enabled = is_enabled}", ".is_enabled = false}",
             ["end_to_end_test"]),
    Mutation("retention of the items at a suspect lender", "src/cache/access/read/remote_reader.cpp",
             "!lookup.lender->holds_pages(context_.now)",
             "!lookup.lender->is_usable(context_.now)",
             ["end_to_end_test"]),
    Mutation("notice of a drain", "src/cluster/lease/lending.cpp",
             "notice.value_or(kDrainStallTimeout), {.text", "{}, {.text",
             ["end_to_end_test"]),
    Mutation("extension of a notice by returned pages", "src/cluster/lease/lender_session.cpp",
             "context_.now + notice.progress_timeout", "context_.now", ["tracker_test"]),
    Mutation("idle pages for a late recall", "src/market/auction/market_policy.cpp",
             "account.get_bridging_pages()", "0 * account.get_bridging_pages()", ["market_test"]),
    Mutation("invalidation of a warming source", "src/frontend/session/warming_gate.cpp",
             "(!is_write || entry->second.needs_invalidation)", "true", ["warming_test"]),
    Mutation("copies in flight before a write", "src/migration/warming/warmer.cpp",
             "return host_.add_items(std::move(replies.items), resume);",
             "host_.add_items(std::move(replies.items), [] {});", ["warming_test"]),
    Mutation("durable end of warming", "src/migration/warming/warmer.cpp",
             "false;\n  set_phase(Phase::kEnding);", "false;\n  set_phase(Phase::kEnded);", ["warming_test"]),
    Mutation("append-only segments during a move", "src/cache/log/log.cpp", " || is_append_only_", "", ["move_test"]),
    Mutation("version check of a copied slot", "src/cache/manifest/slot_copier.cpp",
             "used.version.sequence != 0 && used.version == sent_slots_[get_image_slot(used.slot)].version",
             "used.version.sequence != 0 && sent_slots_[get_image_slot(used.slot)].version.sequence != 0",
             ["move_test"]),
    Mutation("departure record", "src/migration/move/move_source.cpp",
             "return host_.record_departure(move_);", "return Result<>();", ["move_test"]),
    Mutation("erasure of the departure record before an abort", "src/migration/move/move_source.cpp",
             "return host_.erase_departure(move);", "return std::ignore = host_.erase_departure(move), Result<>();",
             ["move_test"]),
    Mutation("empty start after a restart of the source", "src/migration/move/move_destination.cpp",
             "verdict->outcome == Outcome::kCommitted && restored", "!is_aborted && restored", ["move_test"]),
    Mutation("query after a lost verdict", "src/migration/move/move_destination.cpp",
             "if (!reception.is_prepared()) verdict", "if (!verdict) verdict", ["move_test"]),
    Mutation("wait for a source with an earlier address", "src/server/placement/placement_manager.cpp",
             "std::erase_if(members, std::not_fn(is_source));",
             "if (std::ranges::any_of(control_.run_task([](const Context& context) {"
             " return context.tracker.get_forgotten_members(); }), is_source)) { return std::nullopt; }"
             " std::erase_if(members, std::not_fn(is_source));",
             ["test_undecided_moves.py", "test_placement_campaign.py"]),
    Mutation("abort for a forgotten source", "src/migration/move/move_destination.cpp",
             "host_.has_departure(move.id) ? Outcome::kAbandoned : Outcome::kAborted", "Outcome::kAbandoned",
             ["test_undecided_moves.py", "test_placement_campaign.py"]),
    Mutation("reservation of a lost shard's port", "src/server/placement/placement_manager.cpp",
             "directory_->find_reserved_ports(file_.node)", "{}", ["test_catch_up.py", "test_placement_campaign.py"]),
    Mutation("end of an old address whose port is reassigned", "src/server/placement/directory_sync.cpp",
             "    placement.old_address.reset();\n", "", ["test_catch_up.py", "test_placement_campaign.py"]),
    Mutation("adoption of a location with another secret", "src/server/placement/placement_records.cpp",
             "!location.supersedes(placement.location) ||",
             "!location.supersedes(placement.location) ||"
             " (!placement.secret.empty() && !location.is_signed_with(placement.secret)) ||",
             ["test_catch_up.py", "test_placement_campaign.py"]),
    Mutation("shard of an earlier host name", "src/server/placement/directory_sync.cpp",
             "records.default_shards[table->name] = assignment.id.shard;", "std::ignore = records;",
             ["test_catch_up.py", "test_placement_campaign.py"]),
    Mutation("wait for a majority at the start", "src/server/placement/initial_placement.cpp",
             "quorum.run_round(connector);", "quorum.run_round(connector) || initial.has_caught_up;",
             ["test_catch_up.py", "test_placement_campaign.py"]),
]


def copy_tree(destination: Path) -> None:
    for name in ("CMakeLists.txt", "setup.cfg"):
        shutil.copy(SOURCE_DIRECTORY / name, destination)
    for name in ("bench", "cmake", "packaging", "src", "tests", "tools"):
        shutil.copytree(SOURCE_DIRECTORY / name, destination / name)


def is_unit_test(test: str) -> bool:
    return ".py" not in test


def resolve_pytest_id(tree: Path, test: str) -> str:
    """Adds the directory of the file that `test` names, relative to `tree`."""
    (path,) = (tree / "tests").rglob(test.partition("::")[0])
    return f"{path.parent.relative_to(tree)}/{test}"


def run_tests(tree: Path, tests: list[str], job_count: int) -> dict[str, int]:
    """Builds what `tests` need, and returns their exit codes. The output goes to stderr."""
    targets = [test for test in tests if is_unit_test(test)]
    if len(targets) < len(tests):
        targets += ["memtide", "memtide-history", "tests/faults/all"]
    subprocess.run(["cmake", "--build", "build", "--parallel", str(job_count), "--target", *targets],
                   cwd=tree, stdout=sys.stderr, check=True)
    environment = os.environ | {"MEMTIDE_BINARY_DIRECTORY": str(tree / "build/bin")}
    # With a check removed, a test can loop and allocate without end.
    commands = {test: [f"build/tests/{test}", "--gtest_brief=1", "--gtest_fail_fast"] if is_unit_test(test)
                else [sys.executable, "-m", "pytest", "-q", resolve_pytest_id(tree, test)] for test in tests}
    return {test: subprocess.run(["timeout", "--signal=KILL", str(TIMEOUT_SECONDS), *command], cwd=tree,
                                 env=environment, stdout=sys.stderr).returncode
            for test, command in commands.items()}


def check_mutation(tree: Path, mutation: Mutation, job_count: int) -> bool:
    path = tree / mutation.path
    source = path.read_text()
    if source.count(mutation.original) != 1:
        sys.exit(f"{mutation.path} must contain {mutation.original!r} exactly once; update MUTATIONS")
    path.write_text(source.replace(mutation.original, mutation.replacement))
    exit_codes = run_tests(tree, mutation.tests, job_count)
    path.write_text(source)
    # A negative code is a crash or a timeout of the test, which also detects the mutation.
    detections = {test: code == TEST_FAILURE_EXIT_CODE or code < 0 for test, code in exit_codes.items()}
    for test, is_detected in detections.items():
        print(f"without the {mutation.name}: {test} {'fails' if is_detected else 'DOES NOT FAIL'}", flush=True)
    return all(detections.values())


def check_mutations() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="parallel compilers")
    parser.add_argument("names", nargs="*", metavar="NAME", help="the mutations to check; by default all")
    arguments = parser.parse_args()
    mutations = [mutation for mutation in MUTATIONS if mutation.name in arguments.names or not arguments.names]
    if len(mutations) < len(set(arguments.names)):
        parser.error(f"NAME must be one of {[mutation.name for mutation in MUTATIONS]}")
    with tempfile.TemporaryDirectory(prefix="memtide-mutation-") as directory:
        tree = Path(directory)
        copy_tree(tree)
        subprocess.run(["cmake", "-S", ".", "-B", "build", "-G", "Ninja"], cwd=tree, stdout=sys.stderr, check=True)
        all_tests = sorted({test for mutation in mutations for test in mutation.tests})
        exit_codes = run_tests(tree, all_tests, arguments.jobs)
        if any(exit_codes.values()):
            sys.exit(f"tests fail without a mutation: {exit_codes}")
        print("with every check: all of these tests pass", flush=True)
        return 0 if all([check_mutation(tree, mutation, arguments.jobs) for mutation in mutations]) else 1


if __name__ == "__main__":
    sys.exit(check_mutations())
