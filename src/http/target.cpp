#include "http/target.h"

#include <boost/url.hpp>
#include <boost/url/src.hpp>

namespace memtide {

Result<HttpTarget> parse_target(std::string_view text) {
  const auto url = boost::urls::parse_origin_form(text);
  if (!url) return make_error("malformed request target: {}", url.error().message());
  HttpTarget target{.path = url->path()};
  for (const auto& parameter : url->params()) target.parameters.emplace(parameter.key, parameter.value);
  return target;
}

std::string to_string(const HttpTarget& target) {
  const auto encode_text = [](const std::string& text) {
    return boost::urls::encode(text, boost::urls::unreserved_chars);
  };
  std::string text = target.path;
  char separator = '?';
  for (const auto& [key, value] : target.parameters) {
    text += fmt::format("{}{}={}", std::exchange(separator, '&'), encode_text(key), encode_text(value));
  }
  return text;
}

}  // namespace memtide
