#include "tools/workload/data/trace.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>

#include "base/text.h"
#include "tools/workload/data/zstd_buffer.h"

namespace memtide::bench {
namespace {

constexpr size_t kMaxLineBytes = 64 * 1024;
constexpr size_t kMaxTitleLines = 50;
constexpr size_t kMaxRequests = 500'000'000;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kDelimiters = ",;\t|";

// Splits single lines into unquoted, trimmed fields.
class RowSplitter {
 public:
  RowSplitter() { csv_init(&parser_, 0); }
  ~RowSplitter() { csv_free(&parser_); }
  RowSplitter(const RowSplitter&) = delete;
  RowSplitter& operator=(const RowSplitter&) = delete;

  // The result is valid until the next call.
  const std::vector<std::string>& split_line(std::string_view line, char delimiter) {
    const auto append_field = [](void* data, size_t size, void* fields) {
      static_cast<std::vector<std::string>*>(fields)->emplace_back(
          absl::StripAsciiWhitespace({static_cast<const char*>(data), size}));
    };
    fields_.clear();
    csv_set_delim(&parser_, static_cast<unsigned char>(delimiter));
    csv_parse(&parser_, line.data(), line.size(), append_field, nullptr, &fields_);
    csv_fini(&parser_, append_field, nullptr, &fields_);
    return fields_;
  }

 private:
  csv_parser parser_{};
  std::vector<std::string> fields_;
};

struct Header {
  char delimiter = ',';
  std::vector<std::string> fields;
  std::optional<size_t> key_column;
  std::optional<size_t> size_column;
  std::optional<size_t> operation_column;
};

// Returns the column with the first of `candidates` that occurs in `names`.
Result<std::optional<size_t>> find_column(const std::vector<std::string>& names, const Header& header,
                                          std::initializer_list<std::string_view> candidates) {
  for (const std::string_view candidate : candidates) {
    const size_t index = std::ranges::find(names, candidate) - names.begin();
    if (index == names.size()) continue;
    if (std::ranges::count(names, candidate) > 1)
      return make_error("the column '{}' appears twice", header.fields[index]);
    return index;
  }
  return std::nullopt;
}

// Returns the header if `line` has a `key` column under one of kDelimiters.
Result<std::optional<Header>> parse_header(std::string_view line, RowSplitter& splitter) {
  for (const char delimiter : kDelimiters) {
    Header header{.delimiter = delimiter, .fields = splitter.split_line(line, delimiter)};
    std::vector<std::string> names;
    names.reserve(header.fields.size());
    for (const std::string& field : header.fields) {
      names.push_back(absl::StrReplaceAll(absl::AsciiStrToLower(field), {{"_", ""}, {" ", ""}, {"-", ""}}));
    }
    if (std::ranges::count(names, "key") == 0) continue;
    for (const auto& [column, found] :
         {std::pair(&header.key_column, find_column(names, header, {"key"})),
          {&header.size_column, find_column(names, header, {"valuesize", "size"})},
          {&header.operation_column, find_column(names, header, {"operation", "op"})}}) {
      if (!found) return tl::unexpected(found.error());
      *column = *found;
    }
    return header;
  }
  return std::nullopt;
}

Result<Operation> parse_operation(const std::string& text) {
  const std::string name = absl::AsciiStrToLower(text);
  if (name == "get" || name == "gets" || name == "get_lease") return Operation::kGet;
  if (name == "delete") return Operation::kDelete;
  for (const char* mutation :
       {"set", "set_lease", "add", "replace", "cas", "append", "prepend", "incr", "decr"}) {
    if (name == mutation) return Operation::kSet;
  }
  return make_error("operation '{}' is not get, set, delete or another memcached storage command", text);
}

// Returns zero for an empty field.
Result<uint32_t> parse_value_size(const std::string& text) {
  double size = 0;
  if (text.empty()) return 0;
  // "1.024" is 1024 in some locales.
  const bool has_digit_group = text.size() > 4 && text[text.size() - 4] == '.';
  if (has_digit_group || !absl::SimpleAtod(text, &size) || !std::isfinite(size) || size < 0 ||
      size != std::floor(size)) {
    return make_error("value_size '{}' is not a whole number of bytes without digit separators", text);
  }
  return size == 0 ? 0
                   : static_cast<uint32_t>(std::clamp<double>(size, kMinValueBytes, kDefaultMaxValueBytes));
}

class TraceBuilder {
 public:
  Result<> add_line(std::string_view line) {
    if (!header_) {
      return parse_header(line, splitter_).map([this](const std::optional<Header>& header) {
        if (header) set_header(*header);
      });
    }
    const auto& fields = splitter_.split_line(line, header_->delimiter);
    const auto is_empty = [](const std::string& field) { return field.empty(); };
    if (std::ranges::all_of(fields, is_empty) || fields == header_->fields) return {};
    const size_t column_count = header_->fields.size();
    const auto extra_fields = fields.begin() + static_cast<ptrdiff_t>(std::min(column_count, fields.size()));
    const size_t last_column =
        std::max({header_->key_column, header_->size_column, header_->operation_column}).value_or(0);
    if (fields.size() <= last_column || !std::all_of(extra_fields, fields.end(), is_empty)) {
      return make_error("the row has {} fields, but the header has {}", fields.size(), column_count);
    }
    return add_row(fields, *header_);
  }

  bool has_header() const { return header_.has_value(); }
  Trace take_trace() { return std::move(trace_); }

 private:
  void set_header(const Header& header) {
    header_ = header;
    for (size_t index = 0; index < header.fields.size(); ++index) {
      if (header.fields[index].empty() || index == header.key_column || index == header.size_column ||
          index == header.operation_column)
        continue;
      trace_.ignored_columns.push_back(header.fields[index]);
    }
  }

  Result<> add_row(const std::vector<std::string>& fields, const Header& header) {
    const std::string& key = fields[header.key_column.value_or(0)];
    if (key.empty()) return make_error("the key is empty");
    if (trace_.requests.size() == kMaxRequests) return make_error("the limit is {} requests", kMaxRequests);
    const auto operation =
        header.operation_column ? parse_operation(fields[*header.operation_column]) : Operation::kGet;
    if (!operation) return tl::unexpected(operation.error());
    const auto size = header.size_column ? parse_value_size(fields[*header.size_column]) : 0U;
    if (!size) return tl::unexpected(size.error());

    const auto [entry, is_new] = key_ids_.try_emplace(key, static_cast<KeyId>(key_ids_.size()));
    if (is_new) trace_.value_sizes.push_back(0);
    if (trace_.value_sizes[entry->second] == 0) trace_.value_sizes[entry->second] = *size;
    trace_.requests.push_back({entry->second, *operation});
    return {};
  }

  RowSplitter splitter_;
  std::optional<Header> header_;
  absl::flat_hash_map<std::string, KeyId> key_ids_;
  Trace trace_;
};

// Reads up to an LF, a CRLF or a CR. Returns false at the end of `input`.
Result<bool> read_line(std::streambuf& input, std::string& line) try {
  line.clear();
  for (int byte = input.sbumpc(); byte != EOF; byte = input.sbumpc()) {
    if (byte == '\r' && input.sgetc() == '\n') input.sbumpc();
    if (byte == '\r' || byte == '\n') return true;
    if (line.size() == kMaxLineBytes) return make_error("the line exceeds {} bytes", kMaxLineBytes);
    line += static_cast<char>(byte);
  }
  return !line.empty();
} catch (const std::ios::failure& error) {
  return make_error("cannot read or decompress the file: {}", error.what());
}

}  // namespace

Result<Trace> parse_trace(std::streambuf& input, std::string_view source_name) {
  TraceBuilder builder;
  size_t line_number = 1;
  for (std::string line; builder.has_header() || line_number <= kMaxTitleLines; ++line_number) {
    const Result<bool> has_line = read_line(input, line);
    if (has_line && !*has_line) break;
    if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
    if (const Result<> added = has_line.and_then([&](bool) { return builder.add_line(line); }); !added) {
      return make_error("{}:{}: {}", source_name, line_number, escape_control_characters(added.error()));
    }
  }
  if (!builder.has_header()) {
    return make_error("{}:1: no header row with a 'key' column in the first {} lines; a trace is UTF-8 CSV",
                      source_name, kMaxTitleLines);
  }
  Trace trace = builder.take_trace();
  if (trace.requests.empty()) return make_error("{}:{}: the trace has no requests", source_name, line_number);
  return trace;
}

Result<Trace> load_trace(const std::filesystem::path& path) {
  Result<Trace> trace = parse_file(path, parse_trace);
  if (trace && !trace->ignored_columns.empty()) {
    fmt::print(stderr, "{}\n",
               escape_control_characters(fmt::format("warning: {}: ignoring the columns {}", path.string(),
                                                     fmt::join(trace->ignored_columns, ", "))));
  }
  return trace;
}

}  // namespace memtide::bench
