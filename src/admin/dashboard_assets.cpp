#include "admin/dashboard_assets.h"

#include <array>

// Defines `symbol` as the first character of the file at `path`, followed by the rest and a null byte.
#define MEMTIDE_EMBED_FILE(symbol, path)                                                 \
  asm(".pushsection .rodata\n" #symbol ":\n.incbin \"" path "\"\n.byte 0\n.popsection"); \
  extern "C" __attribute__((visibility("hidden"))) const char(symbol)[]

MEMTIDE_EMBED_FILE(memtide_index_html, MEMTIDE_DASHBOARD_DIRECTORY "/index.html");
MEMTIDE_EMBED_FILE(memtide_dashboard_css, MEMTIDE_DASHBOARD_DIRECTORY "/dashboard.css");
MEMTIDE_EMBED_FILE(memtide_dashboard_js, MEMTIDE_DASHBOARD_BUNDLE);
MEMTIDE_EMBED_FILE(memtide_chart_library_js, MEMTIDE_CHART_LIBRARY);

namespace memtide {
namespace {

struct Asset {
  std::string_view path;
  std::string_view media_type;
  const char* contents;
};

constexpr auto kAssets =
    std::to_array<Asset>({{"/", "text/html", memtide_index_html},
                          {"/dashboard.css", "text/css", memtide_dashboard_css},
                          {"/dashboard.js", "text/javascript", memtide_dashboard_js},
                          {"/chart.min.js", "text/javascript", memtide_chart_library_js}});

}  // namespace

std::optional<HttpResponse> find_dashboard_asset(std::string_view path) {
  for (const Asset& asset : kAssets) {
    if (asset.path != path) continue;
    return HttpResponse{
        .headers = {{"content-type", std::string(asset.media_type) + "; charset=utf-8"},
                    {"content-security-policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
                    {"cache-control", "no-cache"}},
        .body = asset.contents};
  }
  return std::nullopt;
}

}  // namespace memtide
