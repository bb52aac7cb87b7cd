#include "admin/state_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/system/file.h"
#include "base/types.h"

namespace memtide {
namespace {

using nlohmann::json;
using testing::HasSubstr;

TEST(StateFileTest, RejectedFileDoesNotReplaceAnEarlierOne) {
  const std::filesystem::path directory = fmt::format("{}state-file-{}", testing::TempDir(), getpid());
  const std::string path = directory / "server.state.json";
  for (const char* node : {"original", "mistyped", "original"}) {
    const StateFile file{path, node, 1};
    file.load_document([](const json&) { ADD_FAILURE() << "another server's file was accepted"; });
    EXPECT_TRUE(file.save_document(json::object()));
  }
  EXPECT_THAT(read_file(path + ".rejected", kKiB).value_or(""), HasSubstr("original"));
  EXPECT_THAT(read_file(path + ".rejected.2", kKiB).value_or(""), HasSubstr("mistyped"));
  std::filesystem::remove_all(directory);
}

TEST(StateFileTest, DeepNestingIsMalformed) {
  const std::string text = R"({"version": 1, "node": "a", "members": )" + std::string(200'000, '[') +
                           std::string(200'000, ']') + "}";
  const Result<> parsed = StateFile{"", "a", 1}.parse_document(text, [](const json&) {});
  ASSERT_FALSE(parsed);
  EXPECT_THAT(parsed.error(), HasSubstr("nested"));
}

}  // namespace
}  // namespace memtide
