// The scans behind Tracker::get_status and Tracker::get_ledger.
#pragma once

#include "cluster/core/snapshots.h"
#include "cluster/tracker/mechanism.h"

namespace memtide {

StatusSnapshot make_status_snapshot(const Mechanism& mechanism, TimePoint now);
LedgerSnapshot make_ledger_snapshot(const Mechanism& mechanism, TimePoint now);

}  // namespace memtide
