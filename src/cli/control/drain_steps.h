// The steps that `memtide drain` and `memtide evacuate` share.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/common/commands.h"
#include "cli/control/borrower_losses.h"

namespace memtide {

inline constexpr auto kDrainPollInterval = std::chrono::milliseconds(250);

// Prints the progress, and returns the exit code.
int wait_until_drained(const ClientOptions& client, const NodeIdentity& server, BorrowerLosses& losses);

// Adds the counts of lost items to `result`. Returns a clause about them, which is empty if none was lost.
std::string record_lost_items(const LostItems& items, bool is_complete, std::string_view subject,
                              nlohmann::json& result);
// Likewise, for the borrowers of a server.
std::string record_losses(BorrowerLosses& losses, nlohmann::json& result);

// Returns the size of the pages that `document` counts under `key`.
std::string format_page_field(const nlohmann::json& document, const char* key);

}  // namespace memtide
