// The dashboard's files, which the build embeds in the program.
#pragma once

#include <optional>
#include <string_view>

#include "http/message.h"

namespace memtide {

std::optional<HttpResponse> find_dashboard_asset(std::string_view path);

}  // namespace memtide
