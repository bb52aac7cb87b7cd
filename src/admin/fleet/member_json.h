// A member's record as JSON, for /v1/members and the state file. Times are ages, counted back from `now`.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "cluster/core/snapshots.h"

namespace memtide {

std::string_view to_string(MemberState state);

nlohmann::json encode_member(const MemberSnapshot& member, TimePoint now);
// Throws nlohmann::json::exception for a malformed record.
MemberSnapshot decode_member(const nlohmann::json& record, TimePoint now);

}  // namespace memtide
