// The fence as a borrower's connection meets it.
#include "transport/page/page_request_processor.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "tests/transport/processor_connection.h"

namespace memtide::page_test {
namespace {

constexpr Incarnation kBorrower = 9;
constexpr PageIndex kPage = 3;
constexpr LeaseGeneration kGeneration = 5;

Request make_read(uint32_t offset, uint32_t length, LeaseGeneration generation = kGeneration,
                  PageIndex page = kPage) {
  return {{generation, 0, page, offset, length}, {}};
}

Request make_write(uint64_t sequence, const std::string& bytes, LeaseGeneration generation = kGeneration,
                   uint32_t offset = 0) {
  return {{generation, sequence, kPage, offset, static_cast<uint32_t>(bytes.size())}, bytes};
}

class PageRequestProcessorTest : public testing::Test {
 protected:
  PageRequestProcessorTest() { fence_.grant_page({kBorrower, kPage, kGeneration}); }

  PageArena arena_{kMinPageBytes, 8};
  PageFence fence_{arena_};
  Connection connection_{fence_, kBorrower};
};

TEST_F(PageRequestProcessorTest, RepliesDoNotDependOnHowBytesAreSplit) {
  const std::string expected = kOk + make_reply("world") + kOk + make_reply("hello");
  uint64_t sequence = 0;
  for (size_t chunk_bytes = 1; chunk_bytes < 100; ++chunk_bytes) {
    const std::string requests = connection_.encode_batch(
        {make_write(++sequence, "hello world"), make_read(6, 5), make_read(0, 0), make_read(0, 5)});
    std::string replies;
    for (size_t offset = 0; offset < requests.size(); offset += chunk_bytes) {
      replies +=
          connection_.process_bytes(requests.substr(offset, chunk_bytes), 1 + (chunk_bytes % 7)).value();
    }
    EXPECT_EQ(replies, expected) << chunk_bytes;
  }
}

TEST(DirectReadTest, TheBytesThatTheSocketRefusesAreInTheBuffer) {
  constexpr uint32_t kLength = kMinDirectPayloadBytes;
  const PageArena arena(4 * kLength, kPage + 1);
  PageFence fence(arena);
  fence.grant_page({kBorrower, kPage, kGeneration});
  std::string image;
  while (image.size() < kLength) image += std::to_string(image.size());
  ASSERT_EQ(Connection(fence, kBorrower).execute_batch({make_write(1, image)}), kOk);

  for (const size_t max_sent_bytes : {0U, 10U, 1000U, kLength, 2 * kLength}) {
    Connection connection(fence, kBorrower);
    const std::string requests = connection.encode_batch({make_read(0, 3), make_read(0, kLength)});
    std::span<const char> input = requests;
    std::string buffer(PageRequestProcessor::kMaxHeaderBytes + (size_t{2} * kLength), '?');
    std::string stream;
    const auto send = [&](std::span<const char> bytes, std::span<const char> later_bytes) {
      EXPECT_EQ(later_bytes.data(), arena.get_page(kPage));
      stream.assign(bytes.data(), bytes.size()).append(later_bytes.data(), later_bytes.size());
      stream.resize(std::min(stream.size(), max_sent_bytes));
      return stream.size();
    };
    const std::span<const char> batch =
        connection.processor.process_requests(input, buffer, {}, send).value();
    const std::span<const char> unsent = batch.subspan(stream.size());
    stream.append(unsent.data(), unsent.size());
    EXPECT_TRUE(connection.decode_batch(stream) ==
                make_reply(image.substr(0, 3)) + make_reply(image.substr(0, kLength)))
        << max_sent_bytes;
  }
}

TEST_F(PageRequestProcessorTest, BorrowerReadsOnlyWhatItWroteUnderThisLease) {
  std::fill_n(arena_.get_page(kPage), kMinPageBytes, 's');
  EXPECT_EQ(connection_.execute_batch({make_read(0, 4)}), make_fenced_reply(4));
  EXPECT_EQ(connection_.execute_batch({make_write(1, "abc"), make_read(0, 4)}), kOk + make_fenced_reply(4));
  fence_.grant_page({kBorrower, kPage, kGeneration + 1});
  EXPECT_EQ(connection_.execute_batch({make_read(0, 3, kGeneration + 1)}), make_fenced_reply(3));
}

TEST_F(PageRequestProcessorTest, AnotherEpochPeerOrPageIsFenced) {
  ASSERT_EQ(connection_.execute_batch({make_write(1, "abc")}), kOk);
  EXPECT_EQ(connection_.execute_batch({make_read(0, 3, kGeneration - 1)}), make_fenced_reply(3));
  EXPECT_EQ(connection_.execute_batch({make_read(0, 3, kGeneration, UINT32_MAX)}), make_fenced_reply(3));
  EXPECT_EQ(connection_.execute_batch({make_write(2, "xyz", kGeneration + 1)}), kFenced);
  Connection other_borrower(fence_, kBorrower + 1);
  EXPECT_EQ(other_borrower.execute_batch({make_read(0, 3), make_write(3, "xyz")}),
            make_fenced_reply(3) + kFenced);
  EXPECT_EQ(connection_.execute_batch({make_read(0, 3)}), make_reply("abc"));
  EXPECT_EQ(connection_.processor.take_counters().fenced_count, 3);
}

TEST_F(PageRequestProcessorTest, PeerWithoutIncarnationCannotUseAnUnlentPage) {
  fence_.revoke_page(kPage);
  Connection anonymous(fence_, 0);
  EXPECT_EQ(anonymous.execute_batch({make_write(1, "abc", 0)}), kFenced);
}

TEST_F(PageRequestProcessorTest, RevocationFailsAHalfDoneWrite) {
  const std::string write = connection_.encode_batch({make_write(1, "aaaabbbb")});
  EXPECT_EQ(connection_.process_bytes(write.substr(0, write.size() - 4)), "");
  fence_.revoke_page(kPage);
  std::fill_n(arena_.get_page(kPage), 8, 'n');
  EXPECT_EQ(connection_.process_bytes("bbbb"), kFenced);
  EXPECT_EQ(std::string_view(arena_.get_page(kPage), 8), "nnnnnnnn");
}

TEST_F(PageRequestProcessorTest, RevocationWithholdsTheRestOfAHalfDoneRead) {
  ASSERT_EQ(connection_.execute_batch({make_write(1, "aaaabbbb")}), kOk);
  const std::string read = connection_.encode_batch({make_read(0, 8)});
  std::span<const char> input = read;
  ASSERT_EQ(connection_.process_once(input, 4), "aaaa");
  fence_.revoke_page(kPage);
  EXPECT_EQ(connection_.process_bytes(""), make_fenced_reply(4));
}

TEST_F(PageRequestProcessorTest, DelayedWriteNeverOverwritesALaterOne) {
  Connection abandoned(fence_, kBorrower);
  const std::string half_done = abandoned.encode_batch({make_write(1, "oldold")});
  EXPECT_EQ(abandoned.process_bytes(half_done.substr(0, half_done.size() - 3)), "");
  EXPECT_EQ(connection_.execute_batch({make_read(0, 3)}), make_fenced_reply(3));
  EXPECT_EQ(connection_.execute_batch({make_write(3, "newnew")}), kOk);
  EXPECT_EQ(abandoned.process_bytes("old" + abandoned.encode_batch({make_write(2, "oldold")})),
            kFenced + kFenced);
  EXPECT_EQ(connection_.execute_batch({make_read(0, 6)}), make_reply("newnew"));
}

TEST_F(PageRequestProcessorTest, WriteAffectsOnlyItsOwnRange) {
  ASSERT_EQ(connection_.execute_batch({make_write(1, "abc"), make_write(2, "ghi", kGeneration, 6)}),
            kOk + kOk);
  EXPECT_EQ(connection_.execute_batch({make_read(0, 9)}), make_fenced_reply(9));
  Connection writer(fence_, kBorrower);
  const std::string write = writer.encode_batch({make_write(3, "CDEF", kGeneration, 2)});
  EXPECT_EQ(writer.process_bytes(write.substr(0, write.size() - 1)), "");
  EXPECT_EQ(connection_.execute_batch({make_read(0, 2), make_read(6, 3), make_read(0, 3)}),
            make_reply("ab") + make_reply("ghi") + make_fenced_reply(3));
  EXPECT_EQ(writer.process_bytes("F"), kOk);
  EXPECT_EQ(connection_.execute_batch({make_read(0, 9)}), make_reply("abCDEFghi"));
}

TEST_F(PageRequestProcessorTest, SeparateRangesOfAPageAreBounded) {
  for (uint32_t index = 1; index < 100; ++index)
    connection_.execute_batch({make_write(index, "x", kGeneration, 2 * index)});
  EXPECT_GT(connection_.processor.take_counters().fenced_count, 90);
}

TEST_F(PageRequestProcessorTest, ReplyStatesTheHoldTime) {
  const std::string read = connection_.encode_batch({make_read(0, 0)});
  std::span<const char> input = read;
  ASSERT_EQ(connection_.process_once(input, 1, std::chrono::milliseconds(70)), kOk);
  EXPECT_EQ(connection_.hold_microseconds, 70'000);
}

TEST_F(PageRequestProcessorTest, RequestBeyondAPageIsAProtocolError) {
  EXPECT_EQ(connection_.execute_batch({make_read(UINT32_MAX, 2)}), std::nullopt);
}

TEST_F(PageRequestProcessorTest, PayloadThatIsReceivedInThePageIsReadableOnlyOnceItIsWhole) {
  std::fill_n(arena_.get_page(kPage), kMinPageBytes, 's');
  const std::string write = connection_.encode_batch({make_write(1, "abcdef")});
  EXPECT_EQ(connection_.process_bytes(write.substr(0, write.size() - 5)), "");
  const auto receive_bytes = [&](std::string_view bytes) {
    return connection_.processor.try_receive_payload(
        100, [&](std::span<char> page) { return bytes.copy(page.data(), page.size()); });
  };
  EXPECT_TRUE(receive_bytes("bc"));
  EXPECT_EQ(connection_.process_bytes(""), "");
  EXPECT_EQ(Connection(fence_, kBorrower).execute_batch({make_read(0, 3)}), make_fenced_reply(3));
  EXPECT_TRUE(receive_bytes("def and more"));
  EXPECT_EQ(connection_.execute_batch({make_read(0, 6)}), kOk + make_reply("abcdef"));
  EXPECT_EQ(arena_.get_page(kPage)[6], 's');
}

TEST_F(PageRequestProcessorTest, RevokedPageReceivesNoPayload) {
  const std::string write = connection_.encode_batch({make_write(1, "abcdef")});
  EXPECT_EQ(connection_.process_bytes(write.substr(0, write.size() - 5)), "");
  fence_.revoke_page(kPage);
  EXPECT_FALSE(connection_.processor.try_receive_payload(100, [](std::span<char>) {
    ADD_FAILURE() << "the receiver got a revoked page";
    return size_t{0};
  }));
  EXPECT_EQ(connection_.process_bytes("bcdef"), kFenced);
}

TEST_F(PageRequestProcessorTest, ReplayedWriteChangesNothing) {
  const std::string write = connection_.encode_batch({make_write(1, "old")});
  ASSERT_EQ(connection_.process_bytes(write), kOk);
  ASSERT_EQ(connection_.execute_batch({make_write(2, "new")}), kOk);
  EXPECT_EQ(connection_.process_bytes(write), std::nullopt);
  EXPECT_EQ(Connection(fence_, kBorrower).execute_batch({make_read(0, 3)}), make_reply("new"));
}

TEST_F(PageRequestProcessorTest, NoCopyOutlastsRevocation) {
  std::atomic<LeaseGeneration> generation = kGeneration;
  std::atomic<uint64_t> write_count = 0;
  const std::jthread borrower([&](const std::stop_token& stop) {
    const std::string image(kMinPageBytes, 'b');
    for (uint64_t sequence = 1; !stop.stop_requested(); ++sequence) {
      if (connection_.execute_batch({make_write(sequence, image, generation)}) == kOk) ++write_count;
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
}  // namespace memtide::page_test
