#include "cli/control/drain_steps.h"

#include <thread>

#include "admin/reports.h"
#include "base/units.h"
#include "cli/common/output.h"
#include "cli/common/server_requests.h"

namespace memtide {

using nlohmann::json;

int wait_until_drained(const ClientOptions& client, const NodeIdentity& server, BorrowerLosses& losses) {
  for (uint64_t previous_percent = UINT64_MAX;; std::this_thread::sleep_for(kDrainPollInterval)) {
    const Result<json> status = fetch_status(client, server);
    if (!status) return report_error(kExitNoResult, "cannot follow the drain: " + status.error());
    if (status->at("draining") != true) {
      json result{{"node", server.name}, {"draining", false}, {"lent_pages", status->at("lent_pages")}};
      const std::string loss_clause = record_losses(losses, result);
      if (client.prints_json) print_text(serialize_json(result) + '\n');
      return report_error(kExitFailure, "the drain was undone" + loss_clause);
    }
    const uint64_t lent_pages = status->at("lent_pages");
    if (lent_pages == 0) return kExitSuccess;
    const uint64_t percent =
        100 - 100 * lent_pages / std::max(lent_pages, status->at("drain_initial_pages").get<uint64_t>());
    if (std::exchange(previous_percent, percent) == percent || client.prints_json) continue;
    print_progress(server, fmt::format("draining: {}% returned, {} still lent", percent,
                                       format_page_field(*status, "lent_pages")));
  }
}

std::string record_losses(BorrowerLosses& losses, json& result) {
  const LostItems items = losses.count_lost_items();
  return record_lost_items(items, losses.is_complete(), "its borrowers", result);
}

std::string record_lost_items(const LostItems& items, bool is_complete, std::string_view subject,
                              json& result) {
  result["lost_items"] = items.get_total();
  if (items.get_total() > 0) {
    result["lost_items_by_cause"] = {{"recalled", items.recalled_count},
                                     {"evicted", items.evicted_count},
                                     {"lender_lost", items.lender_lost_count}};
  }
  const std::string amount = items.get_total() > 0 ? items.describe_causes() : "0 items";
  if (is_complete) return items.get_total() == 0 ? "" : fmt::format(", and {} lost {}", subject, amount);
  result["is_loss_count_incomplete"] = true;
  return fmt::format(", and {} that report their losses lost {}", subject, amount);
}

std::string format_page_field(const json& document, const char* key) {
  return format_size(document.at(key).get<uint64_t>() * document.at("page_bytes").get<uint64_t>());
}

}  // namespace memtide
