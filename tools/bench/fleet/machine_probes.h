// Samples a machine through /proc, and its server through /metrics. Thread-safe.
#pragma once

#include <sys/types.h>

#include <string_view>

#include "base/system/address.h"
#include "tools/bench/fleet/machine_result.h"

namespace memtide::bench {

// Returns cumulative seconds under these names:
//   elapsed          on the monotonic clock
//   cpu.STATE        of all cores: user, nice, system, idle, iowait, irq, softirq and steal
//   server, load     CPU time of the process `server_pid`, and of this process
//   running.THREAD   CPU time of the server's threads of one name
//   runnable.THREAD  the time for which they waited for a core
Sample sample_cpu_times(pid_t server_pid);

// Sums the metrics in Prometheus text over tenants and lenders, and skips histogram buckets. A name loses
// its prefix "memtide_" and gets the values of its other labels, as in
// "tenant_misses_by_cause_total.evicted".
Sample parse_metrics(std::string_view text);

// Returns an empty sample if the server does not answer.
Sample fetch_metrics(const HostPort& admin_address);

// Returns the counters of `before` that an upgrade has restarted from 0, given a sample from just `after` it.
Sample find_restarted_counters(Sample before, const Sample& after);

}  // namespace memtide::bench
