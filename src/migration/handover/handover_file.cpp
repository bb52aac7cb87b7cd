#include "migration/handover/handover_file.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <boost/endian/conversion.hpp>

#include "serialization/checked_state.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

constexpr size_t kLengthBytes = 8;

bool write_bytes(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = write(descriptor, bytes.data(), bytes.size());
    if (byte_count <= 0) return false;
    bytes.remove_prefix(byte_count);
  }
  return true;
}

// Throws StateError.
std::string_view take_bytes(std::string_view& bytes, uint64_t byte_count) {
  require_state(byte_count <= bytes.size(), "{} bytes remain for a field of {}", bytes.size(), byte_count);
  const std::string_view taken = bytes.substr(0, byte_count);
  bytes.remove_prefix(byte_count);
  return taken;
}

}  // namespace

Result<UniqueDescriptor> create_handover_file() {
  UniqueDescriptor file(memfd_create("memtide-handover", MFD_CLOEXEC));
  if (!file) return make_error("cannot create a memfd for the server's state: {}", describe_errno());
  return file;
}

Result<> write_handover(int descriptor, const Envelope& envelope, std::span<const std::string> parts) {
  std::vector<uint64_t> part_sizes;
  for (const std::string& part : parts) part_sizes.push_back(part.size());
  const std::string header = append_state_trailer(encode_state(envelope, part_sizes));
  std::string length(kLengthBytes, '\0');
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(length.data()), header.size());
  bool is_written = write_bytes(descriptor, length) && write_bytes(descriptor, header);
  for (const std::string& part : parts) is_written = is_written && write_bytes(descriptor, part);
  if (!is_written) return make_error("cannot write the server's state to a memfd: {}", describe_errno());
  return {};
}

Result<Handover> read_handover(UniqueDescriptor owned_file) {
  // A parameter can live until the end of the caller's expression, by when another file may have its number.
  const UniqueDescriptor file = std::move(owned_file);
  struct stat status{};
  void* const address = fstat(file.get(), &status) != 0 ? MAP_FAILED
                                                        : mmap(nullptr, status.st_size, PROT_READ,
                                                               MAP_PRIVATE | MAP_POPULATE, file.get(), 0);
  if (address == MAP_FAILED) return make_error("cannot map the server's state: {}", describe_errno());
  const auto byte_count = static_cast<size_t>(status.st_size);
  const std::shared_ptr<void> mapping(address, [byte_count](void* start) { munmap(start, byte_count); });
  Result<Handover> handover = decode_handover({static_cast<const char*>(address), byte_count});
  if (handover) handover->mapping = mapping;
  return handover;
}

Result<Handover> decode_handover(std::string_view bytes) {
  Handover handover;
  const Result<> decoded = catch_state_error([&] {
    const uint64_t header_bytes = boost::endian::load_little_u64(
        reinterpret_cast<const unsigned char*>(take_bytes(bytes, kLengthBytes).data()));
    std::vector<uint64_t> part_sizes;
    read_state(verify_state_trailer(take_bytes(bytes, header_bytes)), handover.envelope, part_sizes);
    for (const uint64_t part_bytes : part_sizes) handover.parts.push_back(take_bytes(bytes, part_bytes));
  });
  if (!decoded) return make_error("cannot read the server's state: {}", decoded.error());
  return handover;
}

}  // namespace memtide
