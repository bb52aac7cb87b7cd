#include "tools/bench/link/packet_relay.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <sys/ioctl.h>

#include <cstring>

namespace memtide::bench {
namespace {

// The host at index i has the address 10.0.0.1 + i.
constexpr uint32_t kFirstAddress = (10U << 24) + 1;

// Returns SIZE_MAX unless `packet` is an IPv4 packet.
size_t get_destination_index(std::string_view packet) {
  iphdr header{};
  if (packet.size() < sizeof(header)) return SIZE_MAX;
  std::memcpy(&header, packet.data(), sizeof(header));
  return header.version == IPVERSION ? ntohl(header.daddr) - kFirstAddress : SIZE_MAX;
}

}  // namespace

std::string get_relay_address(size_t host_index) { return fmt::format("10.0.0.{}", host_index + 1); }

Result<> PacketRelay::add_device() {
  const int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) return make_error("cannot open /dev/net/tun: {}", describe_errno());
  ifreq request{};
  kRelayDeviceName.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (ioctl(descriptor, TUNSETIFF, &request) != 0) {
    const std::string cause = describe_errno();
    close(descriptor);
    return make_error("cannot create a TUN device: {}", cause);
  }
  devices_.push_back({{io_context_, descriptor}, std::string(IP_MAXPACKET, '\0')});
  return {};
}

void PacketRelay::start_forwarding() {
  for (size_t index = 0; index < devices_.size(); ++index) start_read(index);
  thread_ = std::jthread([this] { io_context_.run(); });
}

void PacketRelay::start_read(size_t host_index) {
  const auto handle_read = [this, host_index](const boost::system::error_code& error, size_t byte_count) {
    if (error) return;
    const std::string_view bytes(devices_[host_index].read_buffer.data(), byte_count);
    if (const size_t destination_index = get_destination_index(bytes); destination_index < devices_.size()) {
      model_.send_packet(host_index, {destination_index, std::string(bytes)}, Clock::now());
      deliver_packets();
    }
    start_read(host_index);
  };
  Device& device = devices_[host_index];
  device.descriptor.async_read_some(boost::asio::buffer(device.read_buffer), handle_read);
}

void PacketRelay::deliver_packets() {
  const TimePoint now = Clock::now();
  while (const std::optional<Packet> packet = model_.receive_packet(now)) {
    boost::system::error_code ignored;  // A packet that the kernel refuses is lost.
    delivered_bytes_ += devices_[packet->destination_index].descriptor.write_some(
        boost::asio::buffer(packet->bytes), ignored);
  }
  const TimePoint next_time = model_.get_next_event_time();
  if (next_time == timer_.expiry()) return;
  timer_.expires_at(next_time);
  timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) deliver_packets();
  });
}

}  // namespace memtide::bench
