#include "tests/transport/test_peer.h"

#include <boost/asio/use_future.hpp>

namespace memtide {

TestPeer::TestPeer(const TestPeerOptions& options) : arena_(options.page_bytes, kPageCount) {
  const TransportOptions transport_options{.listen = {"127.0.0.1", options.port},
                                           .incarnation = options.incarnation,
                                           .cluster_keys = options.keys,
                                           .thread_count = options.thread_count,
                                           .pool_bytes = 4 * kGiB,
                                           .on_message =
                                               [this](Incarnation sender, std::string_view message) {
                                                 const std::scoped_lock lock(mutex_);
                                                 messages_.push_back(fmt::format("{}:{}", sender, message));
                                               },
                                           .on_datagram =
                                               [this](std::string_view payload) {
                                                 const std::scoped_lock lock(mutex_);
                                                 datagrams_.emplace_back(payload);
                                               },
                                           .on_lender_event =
                                               [this](Incarnation, LenderEvent event) {
                                                 const std::scoped_lock lock(mutex_);
                                                 lender_events_.push_back(event);
                                               }};
  const auto open = [&] {
    // The kernel chooses a free TCP port, whose UDP counterpart may be in use.
    for (int attempt = 0; attempt < 10 && !transport_; ++attempt) {
      if (auto opened = PeerTransport::open(get_control_loop(), arena_, transport_options))
        transport_ = std::move(*opened);
    }
  };
  boost::asio::post(get_control_loop(), boost::asio::use_future(open)).get();
  if (!transport_) throw std::runtime_error("cannot bind a peer port");
  // Tests that are not about the timeout must pass on a loaded machine.
  transport_->get_page_io_settings().read_timeout = std::chrono::seconds(20);
  reader_ = transport_->create_page_reader(get_worker_loop());
}

TestPeer::~TestPeer() {
  worker_loop_.stop();
  control_loop_.stop();
}

void TestPeer::send_message(const std::string& address, const std::string& message) {
  boost::asio::post(get_control_loop(), [=, this] { transport_->send_message(address, message); });
}

void TestPeer::send_datagram(const std::string& address, const std::string& payload) {
  boost::asio::post(get_control_loop(), [=, this] { transport_->send_datagram(address, payload); });
}

std::vector<std::string> TestPeer::get_messages() const {
  const std::scoped_lock lock(mutex_);
  return messages_;
}

std::vector<std::string> TestPeer::get_datagrams() const {
  const std::scoped_lock lock(mutex_);
  return datagrams_;
}

std::vector<LenderEvent> TestPeer::get_lender_events() const {
  const std::scoped_lock lock(mutex_);
  return lender_events_;
}

void TestPeer::read_items(std::span<PageRead> reads) {
  const auto done = std::make_shared<std::promise<void>>();
  boost::asio::post(get_worker_loop(),
                    [this, reads, done] { reader_->start_reads(reads, [done] { done->set_value(); }); });
  done->get_future().get();
}

std::optional<std::string> TestPeer::read_item(const RemotePage& page, uint32_t offset, uint32_t length) {
  std::string bytes(length, '?');
  PageRead read{page.lender.get(), page.page, page.generation, offset, length, bytes.data()};
  read_items({&read, 1});
  return read.has_succeeded ? std::optional(bytes) : std::nullopt;
}

TransferBuffer TestPeer::make_buffer(std::string_view bytes) {
  TransferBuffer buffer;
  if (!wait_until([&] { return (buffer = get_page_transfer().try_reserve_buffer(bytes.size())) != nullptr; }))
    throw std::runtime_error("no transfer buffer is free");
  bytes.copy(buffer.get(), bytes.size());
  return buffer;
}

std::future<bool> TestPeer::start_write(const RemotePage& page, std::string_view image, uint32_t offset) {
  const auto outcome = std::make_shared<std::promise<bool>>();
  get_page_transfer().start_write({page, offset, static_cast<uint32_t>(image.size())}, make_buffer(image),
                                  [outcome](bool has_succeeded) { outcome->set_value(has_succeeded); });
  return outcome->get_future();
}

bool TestPeer::write_page(const RemotePage& page, std::string_view image, uint32_t offset) {
  return start_write(page, image, offset).get();
}

std::optional<std::string> TestPeer::read_extents(const std::vector<PageExtent>& extents) {
  size_t byte_count = 0;
  for (const PageExtent& extent : extents) byte_count += extent.length;
  const TransferBuffer buffer = make_buffer(std::string(byte_count, '?'));
  const auto outcome = std::make_shared<std::promise<bool>>();
  get_page_transfer().start_read(extents, buffer,
                                 [outcome](bool has_succeeded) { outcome->set_value(has_succeeded); });
  return outcome->get_future().get() ? std::optional(std::string(buffer.get(), byte_count)) : std::nullopt;
}

std::optional<std::string> TestPeer::read_page(const RemotePage& page, uint32_t length, uint32_t offset) {
  return read_extents({{page, offset, length}});
}

}  // namespace memtide
