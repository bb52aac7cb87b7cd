#include "base/log.h"

#include <gmock/gmock.h>

namespace memtide {
namespace {

TEST(LogTest, EscapesTruncatedUtf8) {
  testing::internal::CaptureStderr();
  log_event(LogLevel::kError, "test_event", "name={:?}", std::string("a\xcb"));
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr(R"(event=test_event name="a\xcb")"));
}

}  // namespace
}  // namespace memtide
