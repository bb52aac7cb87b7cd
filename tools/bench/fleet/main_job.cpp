#include "tools/bench/fleet/main_job.h"

#include <fmt/format.h>

#include <array>

namespace memtide::bench {
namespace {

constexpr uint32_t kMaxMachineCount = 2000;

struct Profile {
  std::string_view name;
  std::string_view settings;
};

constexpr Profile kStorefront{"storefront", R"(rate = 10_000
working_set = "320MiB"
alpha = 0.8
prefill = 0.78
connections = 4
phase.warmup = { rate = 600, working_set = "100MiB" }
phase.second_wave = { key_set = "second", working_set = "768MiB" }
phase.donor_surge = { key_set = "second", working_set = "768MiB" }
phase.triple_load = { key_set = "second", working_set = "768MiB", rate = 30_000 }
)"};

constexpr Profile kBusy{"busy", R"(rate = 1600
working_set = "108MiB"
alpha = 0.7
prefill = 0.84
)"};

constexpr Profile kCold{"cold", R"(floor = "32MiB"
rate = 600
working_set = "28MiB"
prefill = 0.21
)"};

constexpr Profile kCheckout{"checkout", R"(role = "other"
floor = "32MiB"
rate = 600
working_set = "28MiB"
prefill = 0.21
alpha = 0.3
phase.donor_surge = { rate = 8000, working_set = "116MiB" }
phase.triple_load = { rate = 8000, working_set = "116MiB" }
)"};

struct TenantGroup {
  int row_index;
  const Profile* profile;
  uint32_t quarter_count;  // Of the machines.
};

// Groups take the servers in turn, so each row gives every machine one tenant. The last row ends halfway.
constexpr auto kTenantGroups = std::to_array<TenantGroup>({
    {0, &kStorefront, 1},
    {0, &kBusy, 3},  //
    {1, &kStorefront, 1},
    {1, &kBusy, 3},  //
    {2, &kStorefront, 1},
    {2, &kBusy, 3},  //
    {3, &kStorefront, 1},
    {3, &kBusy, 3},  //
    {4, &kStorefront, 1},
    {4, &kCold, 3},  //
    {5, &kBusy, 1},
    {5, &kCold, 3},  //
    {6, &kBusy, 1},
    {6, &kCheckout, 1},
    {6, &kCold, 2},  //
    {7, &kBusy, 1},
    {7, &kCold, 1},
});

constexpr std::string_view kPhases = R"(measure_from = "spike"
phase = [
  { name = "warmup", duration = "15s" },
  { name = "spike", duration = "45s" },
  { name = "steady", duration = "20s" },
  { name = "rack_loss", duration = "20s" },
  { name = "healed", duration = "20s" },
  { name = "second_wave", duration = "45s" },
  { name = "donor_surge", duration = "25s" },
  { name = "triple_load", duration = "25s" },
]
)";

constexpr std::string_view kCommonSettings = R"(size = "128MiB"
value_size = "2KiB"
writes = 0.01
)";

}  // namespace

Result<> check_machine_count(uint32_t machine_count) {
  if (machine_count == 0 || machine_count % 4 != 0 || machine_count > kMaxMachineCount) {
    return make_error("the machine count is {}, but must be a multiple of 4, from 4 to {}", machine_count,
                      kMaxMachineCount);
  }
  return {};
}

Result<std::string> format_main_job(uint32_t machine_count) {
  if (Result<> checked = check_machine_count(machine_count); !checked) return tl::unexpected(checked.error());
  const uint32_t quarter = machine_count / 4;
  std::string text = fmt::format(
      "description = \"{0} of {1} tenants spike on {2} of {3} machines.\"\nservers = {3}\nworker_threads = "
      "2\n{4}",
      5 * quarter, 30 * quarter, quarter, machine_count, kPhases);
  for (const TenantGroup& group : kTenantGroups) {
    text +=
        fmt::format("\n[[tenant]]\nname = \"{}{}\"\ncount = {}\n{}{}", group.profile->name, group.row_index,
                    group.quarter_count * quarter, kCommonSettings, group.profile->settings);
  }
  return text;
}

}  // namespace memtide::bench
