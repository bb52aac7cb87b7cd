#include "tools/bench/fleet/large_job.h"

#include <fmt/format.h>

#include <algorithm>

#include "tools/bench/fleet/main_job.h"

namespace memtide::bench {
namespace {

constexpr uint32_t kMaxRackCount = 25;
constexpr uint32_t kTenantsPerMachine = 10;

// A tenant has as many pages as in the main job, and about as many items.
constexpr std::string_view kTopLevelSettings = R"(worker_threads = 2
page_size = "128KiB"
measure_from = "spike"
phase = [
  { name = "warmup", duration = "5s" },
  { name = "spike", duration = "40s" },
  { name = "rack_loss", duration = "20s" },
  { name = "healed", duration = "20s" },
  { name = "before", duration = "15s" },
  { name = "upgrade", duration = "30s" },
  { name = "after", duration = "15s" },
  { name = "donor_surge", duration = "15s" },
  { name = "load_2x", duration = "10s" },
  { name = "load_3x", duration = "10s" },
  { name = "load_6x", duration = "10s" },
  { name = "load_10x", duration = "10s" },
  { name = "recovery", duration = "15s" },
]
)";

// The medians of Twitter's clusters.
constexpr std::string_view kCommonSettings = R"(size = "16MiB"
key_size = "36B"
value_size = "224B"
)";

constexpr std::string_view kStorefront = R"(rate = 7500
working_set = "64MiB"
writes = 0.01
deletes = 0.002
prefill = 0.78
connections = 4
phase.warmup = { rate = 600, working_set = "12MiB" }
phase.load_2x.rate = 15_000
phase.load_3x.rate = 22_500
phase.load_6x.rate = 45_000
phase.load_10x.rate = 75_000
)";

constexpr std::string_view kBusy = R"(rate = 600
working_set = "13MiB"
alpha = 0.7
writes = 0.01
prefill = 0.82
)";

constexpr std::string_view kCold = R"(floor = "4MiB"
rate = 200
working_set = "3MiB"
writes = 0.01
prefill = 0.19
)";

// Most of its items are not read during the run, and it should lose none.
constexpr std::string_view kQuiet = R"(floor = "4MiB"
rate = 5
batch_size = 1
working_set = "12MiB"
alpha = 0
prefill = 0.76
)";

// Each miss is a lost item.
constexpr std::string_view kReadOnce = R"(floor = "4MiB"
pattern = "session"
rate = 300
read_delay = "20s"
delay_spread = 1.5
ttl = "60s"
on_miss = "nothing"
prefill = 0
)";

// Groups take the servers in turn. A group's name ends with its position among the tenants of its machines.
class TenantTables {
 public:
  explicit TenantTables(uint32_t machine_count) : machine_count_(machine_count) {}

  void add_group(std::string_view name, uint32_t count, std::string_view settings,
                 std::string_view common_settings = kCommonSettings) {
    if (count == 0) return;
    text_ += fmt::format("\n[[tenant]]\nname = \"{}{}\"\ncount = {}\n{}{}", name,
                         tenant_count_ / machine_count_, count, common_settings, settings);
    tenant_count_ += count;
  }

  const std::string& get_text() const { return text_; }

 private:
  uint32_t machine_count_;
  uint32_t tenant_count_ = 0;
  std::string text_;
};

// It is empty until a bulk load fills it in 10 s.
std::string format_donor(uint32_t machine_count) {
  const uint32_t size_mib = 16 + (machine_count * 2 / 5);
  return fmt::format(R"(role = "other"
size = "{}MiB"
floor = "4MiB"
value_size = "4KiB"
prefill = 0
rate = 0
working_set = "{}MiB"
phase.donor_surge = {{ rate = {}, loads = 1 }}
)",
                     size_mib, size_mib * 9 / 10, size_mib * 23);
}

}  // namespace

Result<std::string> format_large_job(uint32_t machine_count) {
  if (Result<> checked = check_machine_count(machine_count); !checked) return tl::unexpected(checked.error());
  const uint32_t quarter = machine_count / 4;
  const uint32_t surging_count = ((kTenantsPerMachine * machine_count) + 3) / 6;
  TenantTables tables(machine_count);
  for (uint32_t position = 0; position < 7; ++position) {
    const uint32_t storefront_count = std::min(quarter, surging_count - (position * quarter));
    tables.add_group("storefront", storefront_count, kStorefront);
    tables.add_group("busy", (position < 6 ? machine_count : quarter) - storefront_count, kBusy);
  }
  tables.add_group("cold", 3 * quarter, kCold);
  tables.add_group("busy", quarter, kBusy);
  tables.add_group("cold", (3 * quarter) - 1, kCold);
  tables.add_group("donor", 1, format_donor(machine_count), "");
  tables.add_group("quiet", machine_count, kQuiet);
  tables.add_group("read_once", machine_count, kReadOnce);
  return fmt::format(
      "description = \"{} of {} tenants spike on {} of {} machines.\"\nservers = {}\nracks = {}\n{}{}",
      surging_count, kTenantsPerMachine * machine_count, quarter, machine_count, machine_count,
      std::min(kMaxRackCount, machine_count / 2), kTopLevelSettings, tables.get_text());
}

}  // namespace memtide::bench
