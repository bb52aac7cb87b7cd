// The fence as a borrower's connection meets it.
#include "transport/page/page_request_processor.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace memtide {
namespace {

constexpr Incarnation kBorrower = 9;
constexpr PageIndex kPage = 3;
constexpr LeaseGeneration kGeneration = 5;
const std::string kHoldTime(sizeof(HoldTime), '\0');
// The replies to a write.
const std::string kOk = kHoldTime + kPageStatusOk;
const std::string kFenced = kHoldTime + kPageStatusFenced;

std::string encode_read(uint32_t offset, uint32_t length, LeaseGeneration generation = kGeneration,
                        PageIndex page = kPage) {
  return std::string(get_frame_bytes(PageOperation{generation, 0, page, offset, length}));
}

std::string encode_write(uint64_t sequence, const std::string& bytes,
                         LeaseGeneration generation = kGeneration, uint32_t offset = 0) {
  return std::string(get_frame_bytes(
             PageOperation{generation, sequence, kPage, offset, static_cast<uint32_t>(bytes.size())})) +
         bytes;
}

std::string make_fenced_reply(size_t length) {
  return kHoldTime + std::string(length, '\0') + kPageStatusFenced;
}
std::string make_reply(const std::string& bytes) { return kHoldTime + bytes + kPageStatusOk; }

std::optional<std::string> process_input(PageRequestProcessor& processor, std::string_view requests,
                                         size_t buffer_bytes = 4096) {
  std::span<const char> input = requests;
  std::string replies;
  std::string buffer(buffer_bytes, '?');
  while (true) {
    const std::optional<size_t> byte_count = processor.process_requests(input, buffer);
    if (!byte_count) return std::nullopt;
    replies.append(buffer, 0, *byte_count);
    if (*byte_count < buffer.size()) return replies;
  }
}

class PageRequestProcessorTest : public testing::Test {
 protected:
  PageRequestProcessorTest() { fence_.grant_page({kBorrower, kPage, kGeneration}); }

  PageArena arena_{kMinPageBytes, 8};
  PageFence fence_{arena_};
  PageRequestProcessor connection_{fence_, kBorrower};
};

TEST_F(PageRequestProcessorTest, RepliesDoNotDependOnHowBytesAreSplit) {
  const std::string expected = kOk + make_reply("world") + kOk + make_reply("hello");
  uint64_t sequence = 0;
  for (size_t chunk_bytes = 1; chunk_bytes < 100; ++chunk_bytes) {
    const std::string requests =
        encode_write(++sequence, "hello world") + encode_read(6, 5) + encode_read(0, 0) + encode_read(0, 5);
    std::string replies;
    for (size_t offset = 0; offset < requests.size(); offset += chunk_bytes) {
      replies +=
          process_input(connection_, requests.substr(offset, chunk_bytes), 1 + (chunk_bytes % 7)).value();
    }
    EXPECT_EQ(replies, expected) << chunk_bytes;
  }
}

TEST_F(PageRequestProcessorTest, BorrowerReadsOnlyWhatItWroteUnderThisLease) {
  std::fill_n(arena_.get_page(kPage), kMinPageBytes, 's');
  EXPECT_EQ(process_input(connection_, encode_read(0, 4)), make_fenced_reply(4));
  EXPECT_EQ(process_input(connection_, encode_write(1, "abc") + encode_read(0, 4)),
            kOk + make_fenced_reply(4));
  fence_.grant_page({kBorrower, kPage, kGeneration + 1});
  EXPECT_EQ(process_input(connection_, encode_read(0, 3, kGeneration + 1)), make_fenced_reply(3));
}

TEST_F(PageRequestProcessorTest, AnotherEpochPeerOrPageIsFenced) {
  ASSERT_EQ(process_input(connection_, encode_write(1, "abc")), kOk);
  EXPECT_EQ(process_input(connection_, encode_read(0, 3, kGeneration - 1)), make_fenced_reply(3));
  EXPECT_EQ(process_input(connection_, encode_read(0, 3, kGeneration, UINT32_MAX)), make_fenced_reply(3));
  EXPECT_EQ(process_input(connection_, encode_write(2, "xyz", kGeneration + 1)), kFenced);
  PageRequestProcessor other_borrower(fence_, kBorrower + 1);
  EXPECT_EQ(process_input(other_borrower, encode_read(0, 3) + encode_write(3, "xyz")),
            make_fenced_reply(3) + kFenced);
  EXPECT_EQ(process_input(connection_, encode_read(0, 3)), make_reply("abc"));
  EXPECT_EQ(connection_.take_counters().fenced_count, 3);
}

TEST_F(PageRequestProcessorTest, PeerWithoutIncarnationCannotUseAnUnlentPage) {
  fence_.revoke_page(kPage);
  PageRequestProcessor anonymous(fence_, 0);
  EXPECT_EQ(process_input(anonymous, encode_write(1, "abc", 0)), kFenced);
}

TEST_F(PageRequestProcessorTest, RevocationFailsAHalfDoneWrite) {
  const std::string write = encode_write(1, "aaaabbbb");
  EXPECT_EQ(process_input(connection_, write.substr(0, write.size() - 4)), "");
  fence_.revoke_page(kPage);
  std::fill_n(arena_.get_page(kPage), 8, 'n');
  EXPECT_EQ(process_input(connection_, "bbbb"), kFenced);
  EXPECT_EQ(std::string_view(arena_.get_page(kPage), 8), "nnnnnnnn");
}

TEST_F(PageRequestProcessorTest, RevocationWithholdsTheRestOfAHalfDoneRead) {
  ASSERT_EQ(process_input(connection_, encode_write(1, "aaaabbbb")), kOk);
  const std::string read = encode_read(0, 8);
  std::span<const char> input = read;
  std::string first_half(kHoldTime.size() + 4, '?');
  ASSERT_EQ(connection_.process_requests(input, first_half), first_half.size());
  fence_.revoke_page(kPage);
  EXPECT_EQ(process_input(connection_, ""), make_fenced_reply(4).substr(kHoldTime.size()));
}

TEST_F(PageRequestProcessorTest, DelayedWriteNeverOverwritesALaterOne) {
  PageRequestProcessor abandoned(fence_, kBorrower);
  const std::string half_done = encode_write(1, "oldold");
  EXPECT_EQ(process_input(abandoned, half_done.substr(0, half_done.size() - 3)), "");
  EXPECT_EQ(process_input(connection_, encode_read(0, 3)), make_fenced_reply(3));
  EXPECT_EQ(process_input(connection_, encode_write(3, "newnew")), kOk);
  EXPECT_EQ(process_input(abandoned, "old" + encode_write(2, "oldold")), kFenced + kFenced);
  EXPECT_EQ(process_input(connection_, encode_read(0, 6)), make_reply("newnew"));
}

TEST_F(PageRequestProcessorTest, WriteAffectsOnlyItsOwnRange) {
  ASSERT_EQ(process_input(connection_, encode_write(1, "abc") + encode_write(2, "ghi", kGeneration, 6)),
            kOk + kOk);
  EXPECT_EQ(process_input(connection_, encode_read(0, 9)), make_fenced_reply(9));
  PageRequestProcessor writer(fence_, kBorrower);
  const std::string write = encode_write(3, "CDEF", kGeneration, 2);
  EXPECT_EQ(process_input(writer, write.substr(0, write.size() - 1)), "");
  EXPECT_EQ(process_input(connection_, encode_read(0, 2) + encode_read(6, 3) + encode_read(0, 3)),
            make_reply("ab") + make_reply("ghi") + make_fenced_reply(3));
  EXPECT_EQ(process_input(writer, "F"), kOk);
  EXPECT_EQ(process_input(connection_, encode_read(0, 9)), make_reply("abCDEFghi"));
}

TEST_F(PageRequestProcessorTest, SeparateRangesOfAPageAreBounded) {
  for (uint32_t index = 1; index < 100; ++index)
    process_input(connection_, encode_write(index, "x", kGeneration, 2 * index));
  EXPECT_GT(connection_.take_counters().fenced_count, 90);
}

TEST_F(PageRequestProcessorTest, ReplyStatesTheHoldTime) {
  const std::string read = encode_read(0, 0);
  std::span<const char> input = read;
  std::string reply(kOk.size(), '?');
  ASSERT_EQ(connection_.process_requests(input, reply, std::chrono::milliseconds(70)), reply.size());
  EXPECT_EQ(load_frame<HoldTime>(reply), 70'000);
}

TEST_F(PageRequestProcessorTest, RequestBeyondAPageIsAProtocolError) {
  EXPECT_EQ(process_input(connection_, encode_read(UINT32_MAX, 2)), std::nullopt);
}

TEST_F(PageRequestProcessorTest, NoCopyOutlastsRevocation) {
  std::atomic<LeaseGeneration> generation = kGeneration;
  std::atomic<uint64_t> write_count = 0;
  const std::jthread borrower([&](const std::stop_token& stop) {
    const std::string image(kMinPageBytes, 'b');
    for (uint64_t sequence = 1; !stop.stop_requested(); ++sequence) {
      if (process_input(connection_, encode_write(sequence, image, generation)) == kOk) ++write_count;
    }
  });
  const std::string own_bytes(kMinPageBytes, 'o');
  for (int round = 0; round < 500; ++round) {
    fence_.grant_page({kBorrower, kPage, ++generation});
    for (const uint64_t previous = write_count; write_count == previous;) std::this_thread::yield();
    fence_.revoke_page(kPage);
    std::ranges::copy(own_bytes, arena_.get_page(kPage));
    ASSERT_EQ(std::string_view(arena_.get_page(kPage), kMinPageBytes), own_bytes);
  }
}

}  // namespace
}  // namespace memtide
