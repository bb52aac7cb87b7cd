#include "migration/handover/handover_file.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <gmock/gmock.h>

#include "base/system/file.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

// Every field differs from its default.
Envelope make_envelope() {
  const auto make_time = [](int count) { return TimePoint(Duration(count)); };
  const SavedSession session{
      .decoder =
          {true, true, 1, 2, 3, 4, SavedRefusal{"refused", true, 5, 6, 7}, {8, 9, true, true, -10, "error"}},
      .credential = std::array<uint8_t, 32>{11},
      .failed_authentication_count = 12,
      .upload = SavedUpload{13, 14, -15},
      .download = SavedDownload{16, 17, 18, "suffix", "frame", true},
      .idle_time = make_time(19)};
  const SavedConnection connection{20,   {21}, 22, session, "input", "output", make_time(23), make_time(24),
                                   true, false};
  return {.process_id = 25,
          .release = "0.4.0",
          .pause_time = make_time(26),
          .unix_clock_offset = Duration(27),
          .config_files = {{"path", "text"}},
          .worker_count = 28,
          .last_reload_failed = true,
          .incarnation = 29,
          .max_page_count = 30,
          .arena_descriptor = 31,
          .transport = {32, 33, 34, "fence"},
          .endpoints = {{"carts", {{{35, "socket", 36}}, {connection}, 37, "deletes", make_time(38)}}},
          .admin_listeners = {{39, "", 0}},
          .command = {40, {41}, "arguments", "warning"},
          .foreign_descriptors = {42}};
}

std::string encode_handover() {
  const UniqueDescriptor file = create_handover_file().value();
  EXPECT_TRUE(write_handover(file.get(), make_envelope(), std::vector<std::string>{"first", "", "third"}));
  return read_file(fmt::format("/proc/self/fd/{}", file.get()), kMiB).value();
}

void expect_contents(std::string_view bytes) {
  const Result<Handover> handover = decode_handover(bytes);
  ASSERT_TRUE(handover) << handover.error();
  EXPECT_EQ(encode_state(handover->envelope), encode_state(make_envelope()));
  EXPECT_THAT(handover->parts, testing::ElementsAre("first", "", "third"));
  EXPECT_THAT(handover->envelope.list_descriptors(),
              testing::UnorderedElementsAre(20, 31, 32, 33, 35, 39, 40));
}

TEST(HandoverFileTest, ReadsWhatItHasWritten) { expect_contents(encode_handover()); }

TEST(HandoverFileTest, IsClosedBeforeItsStateIsUsed) {
  UniqueDescriptor file = create_handover_file().value();
  const int descriptor = file.get();
  ASSERT_TRUE(write_handover(descriptor, make_envelope(), {}));
  EXPECT_EQ(read_handover(std::move(file)).map([&](const Handover&) { return fcntl(descriptor, F_GETFD); }),
            -1);
}

// Never change these bytes. A field that is added later keeps its default in make_envelope.
TEST(HandoverFileTest, ReadsFormatVersion1) {
  std::string bytes;
  absl::Base64Unescape(
      "qAEAAAAAAAALCDISBTAuNC4wGDQgNisKBHBhdGgSBHRleHQsMBw4AUAdSB5QPlsIQBBCGCIiBWZlbmNlXGMKBWNhcnRzEwsLCEYS"
      "BnNvY2tldBgkDAwTCwgoEwgVCAAIAAgACAAIAAgACAAIAAgACAAIAAgACAAIAAgAFBgWIwsLCAEMEAEYASACKAMwBDsLCgdyZWZ1"
      "c2VkEAEYBSAGKAcMPEMICBAJGAEgASsIEywyBWVycm9yRAwTCwgLCAAIAAgACAAIAAgACAAIAAgACAAIAAgACAAIAAgACAAIAAgA"
      "CAAIAAgACAAIAAgACAAIAAgACAAIAAgACAAMFBgMIwsIDRAOGB0MJCsLCwgQDBARGBIiBnN1ZmZpeCoFZnJhbWUwAQwsMwgmNCQq"
      "BWlucHV0MgZvdXRwdXQ4LkAwSAFQAAwUGCUiB2RlbGV0ZXMoTBRkawsIThIAGAAMbHMIUBMIKQgACAAIAAgACAAIAAgACAAIAAgA"
      "CAAIAAgACAAIABQaCWFyZ3VtZW50cyIHd2FybmluZ3R7CFR8DBMIBQgACAUUAQAAAKkhAIH2MCSwZmlyc3R0aGlyZA==",
      &bytes);
  expect_contents(bytes);
}

TEST(HandoverFileTest, RefusesEveryTruncationAndEveryChangedHeaderByte) {
  const std::string bytes = encode_handover();
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_FALSE(decode_handover(bytes.substr(0, offset))) << offset;
    if (offset >= bytes.rfind("first")) continue;  // Each part has a checksum of its own.
    std::string damaged = bytes;
    damaged[offset] ^= 1;
    EXPECT_FALSE(decode_handover(damaged)) << offset;
  }
}

}  // namespace
}  // namespace memtide
