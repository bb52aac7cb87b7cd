// Page operations between a borrower and lenders on loopback.
#include <gtest/gtest.h>

#include <algorithm>
#include <boost/asio/ip/udp.hpp>
#include <random>

#include "tests/transport/test_peer.h"
#include "transport/peer/peer_connection.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

constexpr Incarnation kBorrower = 1;
constexpr uint32_t kPageBytes = kMiB;

std::string make_image(uint32_t seed) {
  std::minstd_rand random(seed + 1);
  std::string image(kPageBytes, '\0');
  std::ranges::generate(image, [&] { return static_cast<char>(random()); });
  return image;
}

// Blocks a loop while it exists. A lender whose control loop is blocked completes no handshake.
class LoopPause {
 public:
  explicit LoopPause(boost::asio::io_context& loop)
      : LoopPause([&](const std::function<void()>& block) { boost::asio::post(loop, block); }) {}

  // `schedule` has the loop call its argument.
  explicit LoopPause(const std::function<void(const std::function<void()>&)>& schedule) {
    const auto paused = std::make_shared<std::promise<void>>();
    schedule([paused, resumed = resume_.get_future().share()] {
      paused->set_value();
      resumed.wait();
    });
    paused->get_future().wait();
  }

 private:
  std::promise<void> resume_;
};

struct TestLender {
  explicit TestLender(Incarnation incarnation)
      : peer(std::make_unique<TestPeer>(
            TestPeerOptions{.incarnation = incarnation, .page_bytes = kPageBytes})),
        handle(std::make_shared<Lender>(incarnation, peer->get_address())) {
    handle->set_lease_deadline(TimePoint::max());
  }

  RemotePage grant_page(PageIndex page) const {
    peer->get_transport().get_fence().grant_page({kBorrower, page, 7});
    return {handle, page, 7};
  }

  std::unique_ptr<TestPeer> peer;
  std::shared_ptr<Lender> handle;
};

class PageIoTest : public testing::Test {
 protected:
  PageIoSettings& get_settings() { return borrower_.get_transport().get_page_io_settings(); }

  // Of the 5 bytes that a test has written to `page_`.
  PageRead make_required_read() {
    return {lender_.handle.get(), page_.page, page_.generation,    0, 5,
            bytes_.data(),        false,      /*is_required=*/true};
  }

  // From the lender, as for its renewals.
  void open_control_connection() {
    lender_.peer->send_message(borrower_.get_address(), "renewal");
    ASSERT_TRUE(wait_until([&] { return !borrower_.get_messages().empty(); }));
  }

  std::string bytes_ = "?????";
  TestPeer borrower_{{.incarnation = kBorrower, .page_bytes = kPageBytes}};
  TestLender lender_{2};
  TestLender other_lender_{3};
  RemotePage page_ = lender_.grant_page(5);
};

TEST_F(PageIoTest, ReadsBackWhatWasWritten) {
  const std::string image = make_image(0);
  ASSERT_TRUE(borrower_.write_page(page_, image));
  EXPECT_EQ(borrower_.read_item(page_, 1000, 100), image.substr(1000, 100));
  EXPECT_TRUE(borrower_.read_item(page_, 0, kPageBytes) == image);
  EXPECT_TRUE(borrower_.read_page(page_, kPageBytes) == image);
  EXPECT_EQ(lender_.peer->get_transport().get_page_server_counters().written_bytes, kPageBytes);
}

TEST_F(PageIoTest, ConcurrentWritesToDisjointRangesOfAPageAllSucceed) {
  constexpr uint32_t kSegmentBytes = 64 * kKiB;
  const std::string image = make_image(5);
  std::vector<std::jthread> writers;
  for (uint32_t offset = 0; offset < kPageBytes; offset += kSegmentBytes) {
    writers.emplace_back([&, offset] {
      EXPECT_TRUE(borrower_.write_page(page_, image.substr(offset, kSegmentBytes), offset));
    });
  }
  writers.clear();
  EXPECT_TRUE(borrower_.read_page(page_, kPageBytes) == image);
  EXPECT_TRUE(borrower_.read_page(page_, 100, kSegmentBytes) == image.substr(kSegmentBytes, 100));
}

TEST_F(PageIoTest, EmptyBatchCompletes) {
  borrower_.read_items({});
  EXPECT_EQ(lender_.peer->get_transport().get_page_server_counters().read_count, 0);
}

TEST_F(PageIoTest, OneBatchSpansLendersAndExceedsTheSocketBuffers) {
  const std::array pages = {page_, other_lender_.grant_page(9)};
  const std::array images = {make_image(1), make_image(2)};
  for (size_t index = 0; index < 2; ++index) ASSERT_TRUE(borrower_.write_page(pages[index], images[index]));
  std::minstd_rand random(1);
  std::vector<std::string> results(20000);
  std::vector<PageRead> reads;
  for (size_t index = 0; index < results.size(); ++index) {
    const RemotePage& page = pages[index % 2];
    results[index].resize(1 + (random() % 3000));
    reads.push_back({page.lender.get(), page.page, page.generation,
                     static_cast<uint32_t>(random() % (kPageBytes / 2)),
                     static_cast<uint32_t>(results[index].size()), results[index].data()});
  }
  borrower_.read_items(reads);
  for (size_t index = 0; index < reads.size(); ++index) {
    ASSERT_TRUE(reads[index].has_succeeded);
    ASSERT_EQ(results[index], images[index % 2].substr(reads[index].offset, reads[index].length));
  }
}

TEST_F(PageIoTest, RevokedPageFailsWithoutSuspicion) {
  ASSERT_TRUE(borrower_.write_page(page_, "bytes"));
  lender_.peer->get_transport().get_fence().revoke_page(page_.page);
  EXPECT_EQ(borrower_.read_item(page_, 0, 5), std::nullopt);
  PageRead read = make_required_read();
  borrower_.read_items({&read, 1});
  EXPECT_TRUE(!read.has_succeeded && read.was_fenced);
  EXPECT_EQ(borrower_.read_page(page_, 5), std::nullopt);
  EXPECT_FALSE(borrower_.write_page(page_, "bytes"));
  EXPECT_FALSE(lender_.handle->is_suspect());
}

TEST_F(PageIoTest, ResetMakesOnlyThatLenderSuspectAndARestartDoesNotClearIt) {
  const RemotePage other_page = other_lender_.grant_page(0);
  for (const RemotePage& page : {page_, other_page}) {
    ASSERT_TRUE(borrower_.write_page(page, "bytes"));
    ASSERT_EQ(borrower_.read_item(page, 0, 5), "bytes");
  }
  const uint16_t port = lender_.peer->get_transport().get_port();
  open_control_connection();
  get_settings().read_timeout = std::chrono::seconds(2);  // The wait for a datagram, if ICMP is limited.
  lender_.peer.reset();
  ASSERT_TRUE(wait_until([&] { return lender_.handle->is_suspect(); }));
  EXPECT_EQ(borrower_.read_item(other_page, 0, 5), "bytes");
  EXPECT_TRUE(wait_until([&] { return lender_.handle->has_crashed(); }));

  TestPeer restarted({.incarnation = 4, .page_bytes = kPageBytes, .port = port});
  restarted.get_transport().get_fence().grant_page({kBorrower, page_.page, page_.generation});
  EXPECT_FALSE(borrower_.write_page(page_, "bytes"));
  EXPECT_TRUE(lender_.handle->is_suspect());
}

TEST_F(PageIoTest, RefusedConnectionsAloneAreNoCrash) {
  ASSERT_TRUE(borrower_.write_page(page_, "bytes"));
  lender_.peer.reset();
  PageRead read = make_required_read();
  borrower_.read_items({&read, 1});
  EXPECT_TRUE(lender_.handle->is_silent());
  EXPECT_FALSE(lender_.handle->has_crashed());
}

// As behind a TCP proxy that has stopped.
TEST_F(PageIoTest, LenderThatAnswersDatagramsHasNotCrashed) {
  namespace asio = boost::asio;
  const uint16_t port = lender_.peer->get_transport().get_port();
  open_control_connection();
  lender_.peer.reset();
  asio::io_context context;
  asio::ip::udp::socket socket(context, {asio::ip::address_v4::loopback(), port});
  EXPECT_FALSE(borrower_.write_page(page_, "bytes"));
  for (int count = 0; count < 5; ++count) {
    ASSERT_TRUE(wait_until([&] { return socket.available() > 0; }));
    asio::ip::udp::endpoint source;
    socket.receive_from(asio::buffer(bytes_), source);
    socket.send_to(asio::buffer(bytes_), source);
  }
  EXPECT_FALSE(lender_.handle->has_crashed());
}

TEST_F(PageIoTest, SilentLenderTimesOutAndRecovers) {
  ASSERT_TRUE(borrower_.write_page(page_, "bytes"));
  get_settings().read_timeout = milliseconds(20);
  {
    const LoopPause pause(lender_.peer->get_control_loop());
    EXPECT_EQ(borrower_.read_item(page_, 0, 5), std::nullopt);
    EXPECT_TRUE(lender_.handle->is_suspect());
    ASSERT_TRUE(wait_until([&] { return !borrower_.get_lender_events().empty(); }));
    get_settings().read_timeout = std::chrono::seconds(20);
  }
  ASSERT_TRUE(wait_until([&] { return borrower_.get_lender_events().size() == 2; }));
  EXPECT_EQ(borrower_.get_lender_events(), (std::vector{LenderEvent::kUnreachable, LenderEvent::kReachable}));
  EXPECT_FALSE(lender_.handle->is_suspect());
  // A probe can be answered before the overdue read, whose connection refuses reads until then.
  const TimePoint start = Clock::now();
  ASSERT_TRUE(wait_until([&] { return borrower_.read_item(page_, 0, 5) == "bytes"; }));
  EXPECT_LT(Clock::now() - start, kIdleTimeout / 2) << "only the idle timeout has replaced that connection";
  EXPECT_EQ(borrower_.get_lender_events().size(), 2);
}

TEST_F(PageIoTest, RequiredReadWaitsUntilTheLenderHasBeenSilentForTheWholeWait) {
  ASSERT_TRUE(borrower_.write_page(page_, "bytes"));
  get_settings().read_timeout = milliseconds(20);
  PageRead read = make_required_read();
  {
    const LoopPause pause(lender_.peer->get_control_loop());
    const TimePoint start = Clock::now();
    borrower_.read_items({&read, 1});
    EXPECT_GE(Clock::now() - start, kMaxOutageWait);
    EXPECT_TRUE(!read.has_succeeded && !read.was_fenced && read.was_delayed);
    EXPECT_GE(read.wait_time, kMaxOutageWait);
    EXPECT_TRUE(lender_.handle->is_silent() && !lender_.handle->has_crashed());
    get_settings().read_timeout = std::chrono::seconds(20);
  }
  ASSERT_TRUE(wait_until([&] { return !lender_.handle->is_suspect(); }));
  EXPECT_FALSE(lender_.handle->is_silent());
}

// The two copies differ, which shows whose reply is in the destination.
TEST_F(PageIoTest, TheLateReplyToAHedgedReadIsDiscarded) {
  get_settings().read_timeout = std::chrono::minutes(10);
  const RemotePage replica = other_lender_.grant_page(9);
  ASSERT_TRUE(borrower_.write_page(page_, "first"));
  ASSERT_TRUE(borrower_.write_page(replica, "other"));
  std::vector<PageRead> reads(20, make_required_read());  // They earn one hedge.
  for (PageRead& read : reads) read.alternative = {replica.lender.get(), replica.page, replica.generation};
  PageRead read = reads.front();
  for (PageRead& earlier : reads) earlier.switch_to_alternative();
  borrower_.read_items(reads);
  bytes_ = "?????";
  {
    const LoopPause pause(lender_.peer->get_control_loop());
    borrower_.read_items({&read, 1});
  }
  EXPECT_TRUE(read.has_succeeded);
  EXPECT_EQ(borrower_.read_item(page_, 0, 5), "first");  // Its reply follows the late one.
  EXPECT_EQ(bytes_, "other");
  EXPECT_EQ(borrower_.get_transport().get_borrower_counters().hedged_read_count, 1);
}

TEST_F(PageIoTest, AllReadsFailOverFromALenderThatIsGone) {
  get_settings().read_timeout = std::chrono::minutes(10);
  const RemotePage replica = other_lender_.grant_page(9);
  ASSERT_TRUE(borrower_.write_page(replica, "other"));
  lender_.peer.reset();
  std::vector<PageRead> reads(100, make_required_read());
  for (size_t index = 0; index < reads.size(); ++index) {
    reads[index].is_required = index % 2 == 0;
    reads[index].alternative = {replica.lender.get(), replica.page, replica.generation};
  }
  borrower_.read_items(reads);
  EXPECT_TRUE(std::ranges::all_of(reads, &PageRead::has_succeeded));
  EXPECT_EQ(bytes_, "other");
}

TEST_F(PageIoTest, WaitForOneLenderFindsOtherSilentOnes) {
  for (const RemotePage& page : {page_, other_lender_.grant_page(0)})
    ASSERT_TRUE(borrower_.write_page(page, "bytes"));
  get_settings().read_timeout = milliseconds(20);
  const LoopPause pause(lender_.peer->get_control_loop());
  const LoopPause other_pause(other_lender_.peer->get_control_loop());
  EXPECT_EQ(borrower_.read_item(page_, 0, 5), std::nullopt);
  EXPECT_TRUE(wait_until([&] { return other_lender_.handle->is_suspect(); }));
}

TEST_F(PageIoTest, LongSuspicionEndsTheWaitOfBegunReplies) {
  ASSERT_TRUE(borrower_.write_page(page_, "bytes"));
  get_settings().read_timeout = milliseconds(20);
  get_settings().long_outage_time = milliseconds(100);
  {
    const LoopPause pause(lender_.peer->get_control_loop());
    EXPECT_EQ(borrower_.read_item(page_, 0, 5), std::nullopt);
    EXPECT_TRUE(wait_until([&] { return lender_.handle->has_long_outage(); }));
    get_settings().read_timeout = std::chrono::seconds(20);
  }
  EXPECT_TRUE(wait_until([&] { return !lender_.handle->has_long_outage(); }));
}

TEST_F(PageIoTest, SuspectLenderThatAnswersServesRequiredReads) {
  ASSERT_TRUE(borrower_.write_page(page_, "bytes"));
  lender_.handle->set_suspect(true);
  PageRead read = make_required_read();
  borrower_.read_items({&read, 1});
  EXPECT_EQ(bytes_, "bytes");
}

TEST_F(PageIoTest, PausedBorrowerDoesNotBlameTheLender) {
  const std::string image = make_image(3);
  ASSERT_TRUE(borrower_.write_page(page_, image));
  ASSERT_TRUE(borrower_.read_item(page_, 0, 5));
  get_settings().read_timeout = milliseconds(10);
  std::string bytes(100, '?');
  PageRead read{lender_.handle.get(), page_.page, page_.generation, 0, 100, bytes.data()};
  std::promise<void> done;
  boost::asio::post(borrower_.get_worker_loop(), [&] {
    borrower_.get_reader().start_reads({&read, 1}, [&] { done.set_value(); });
    boost::asio::post(borrower_.get_worker_loop(), [&] {
      wait_until([&] { return lender_.peer->get_transport().get_page_server_counters().read_count == 2; });
      std::this_thread::sleep_for(milliseconds(200));
    });
  });
  done.get_future().wait();
  EXPECT_TRUE(read.has_succeeded);
  EXPECT_LT(read.wait_time, milliseconds(200));
  EXPECT_FALSE(lender_.handle->is_suspect());
}

TEST_F(PageIoTest, OneReadGathersExtentsOfSeveralPagesAndLenders) {
  const RemotePage other_page = other_lender_.grant_page(0);
  const std::vector<RemotePage> pages{page_, other_page, lender_.grant_page(7)};
  for (size_t index = 0; index < pages.size(); ++index)
    ASSERT_TRUE(borrower_.write_page(pages[index], make_image(index)));
  std::vector<PageExtent> extents;
  std::string expected;
  for (uint32_t index = 0; index < 1000; ++index) {
    const PageExtent& extent =
        extents.emplace_back(PageExtent{pages[index % 3], index * 97, index == 500 ? 100'000 : index % 700});
    expected += make_image(index % 3).substr(extent.offset, extent.length);
  }
  EXPECT_TRUE(borrower_.read_extents(extents) == expected);
  other_lender_.peer->get_transport().get_fence().revoke_page(other_page.page);
  EXPECT_EQ(borrower_.read_extents(extents), std::nullopt);
}

TEST_F(PageIoTest, OneBufferGoesToTwoLenders) {
  const std::array pages{page_, other_lender_.grant_page(0)};
  const std::string image = make_image(1);
  const TransferBuffer buffer = borrower_.make_buffer(image);
  const auto success_count = std::make_shared<std::atomic<int>>();
  for (const RemotePage& page : pages) {
    borrower_.get_page_transfer().start_write(
        {page, 0, static_cast<uint32_t>(image.size())}, buffer,
        [success_count](bool has_succeeded) { *success_count += has_succeeded ? 1 : 0; });
  }
  ASSERT_TRUE(wait_until([&] { return *success_count == 2; }));
  EXPECT_EQ(buffer.use_count(), 1);
  for (const RemotePage& page : pages) EXPECT_TRUE(borrower_.read_page(page, image.size()) == image);
}

TEST_F(PageIoTest, ALenderThatAnswersNoHandshakeFailsItsTransfersUntilItAnswers) {
  get_settings().read_timeout = milliseconds(50);
  PageTransfer& transfer = borrower_.get_page_transfer();
  {
    const LoopPause pause(lender_.peer->get_control_loop());
    EXPECT_FALSE(borrower_.write_page(page_, make_image(1)));
    EXPECT_EQ(lender_.handle->get_state(Clock::now()), LenderState::kUnavailable);
    EXPECT_FALSE(transfer.has_capacity(*lender_.handle, Clock::now()));
    get_settings().read_timeout = std::chrono::seconds(20);
    EXPECT_TRUE(borrower_.write_page(other_lender_.grant_page(0), "bytes"));
  }
  ASSERT_TRUE(wait_until([&] { return transfer.has_capacity(*lender_.handle, Clock::now()); }));
  EXPECT_TRUE(borrower_.write_page(page_, "bytes"));
}

// The fence's lock stops the lender's transfer loop, as a pause of its process would.
TEST_F(PageIoTest, AStalledLenderReleasesItsBuffersAndALateWriteOverwritesNoLaterOne) {
  const std::string image = make_image(1);
  const auto length = static_cast<uint32_t>(image.size());
  for (int count = 0; count < 50; ++count) ASSERT_TRUE(borrower_.write_page(page_, image));
  get_settings().read_timeout = milliseconds(50);
  PageTransfer& transfer = borrower_.get_page_transfer();
  const TransferBuffer buffer = borrower_.make_buffer(image);
  PageFence& fence = lender_.peer->get_transport().get_fence();
  const RemotePage locked_page = lender_.grant_page(7);
  const PageCapability capability{kBorrower, locked_page.page, locked_page.generation};
  ASSERT_TRUE(fence.receive_bytes(capability, 0, 0, 0, [&](std::span<char>) {
    const auto failure_count = std::make_shared<std::atomic<int>>();
    const auto count_failure = [failure_count](bool has_succeeded) {
      *failure_count += has_succeeded ? 0 : 1;
    };
    transfer.start_read({{locked_page, 0, 100}}, buffer, count_failure);
    for (int count = 0; count < 20; ++count) transfer.start_write({page_, 0, length}, buffer, count_failure);
    EXPECT_TRUE(wait_until([&] { return *failure_count == 21; }));
    EXPECT_EQ(buffer.use_count(), 1);
    std::fill_n(buffer.get(), length, '!');
    return 0;
  }));
  get_settings().read_timeout = std::chrono::seconds(20);
  ASSERT_TRUE(wait_until([&] { return transfer.has_capacity(*lender_.handle, Clock::now()); }));
  ASSERT_TRUE(borrower_.write_page(page_, make_image(2)));
  EXPECT_TRUE(borrower_.read_page(page_, length) == make_image(2));
  EXPECT_EQ(std::string_view(buffer.get(), length).find_first_not_of('!'), std::string_view::npos);
}

TEST_F(PageIoTest, InjectedLatencyDelaysOperationsWithoutTimingThemOut) {
  get_settings().injected_latency = milliseconds(100);
  get_settings().injected_jitter = milliseconds(1);
  const TimePoint start = Clock::now();
  ASSERT_TRUE(borrower_.write_page(page_, "bytes"));
  EXPECT_EQ(borrower_.read_item(page_, 0, 5), "bytes");
  EXPECT_GE(Clock::now() - start, milliseconds(200));
}

TEST_F(PageIoTest, MaxBandwidthPacesTransfers) {
  get_settings().max_bandwidth = 10 * kMiB;
  const std::string image = make_image(4);
  const TimePoint start = Clock::now();
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(borrower_.write_page(page_, image));
  EXPECT_GE(Clock::now() - start, milliseconds(290));
}

TEST_F(PageIoTest, HigherMaxBandwidthEndsTheWaitUnderALowOne) {
  const std::string image = make_image(4);
  const auto get_written_bytes = [&] {
    return lender_.peer->get_transport().get_page_server_counters().written_bytes;
  };
  for (const uint64_t max_bandwidth : {uint64_t{0}, uint64_t{1024} * kMiB}) {
    get_settings().max_bandwidth = 1;
    const uint64_t old_bytes = get_written_bytes();
    std::future<bool> outcome = borrower_.start_write(page_, image);
    ASSERT_TRUE(wait_until([&] { return get_written_bytes() > old_bytes; }));
    get_settings().max_bandwidth = max_bandwidth;
    ASSERT_EQ(outcome.wait_for(std::chrono::seconds(30)), std::future_status::ready);
    EXPECT_TRUE(outcome.get());
  }
}

}  // namespace
}  // namespace memtide
