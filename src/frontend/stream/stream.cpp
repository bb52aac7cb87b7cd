#include "frontend/stream/stream.h"

#include <algorithm>
#include <cerrno>

namespace memtide {

bool Stream::is_admitted_by(const AccessPolicy& policy) const {
  const IpAddress& address = socket_->get_address();
  return policy.allows_client(address, socket_->get_origin()) && !policy.requires_tls(address);
}

ssize_t Stream::write_paced_parts(std::span<iovec> parts) {
  size_t total_bytes = 0;
  for (const iovec& part : parts) total_bytes += part.iov_len;
  if (total_bytes == 0) return send_parts(parts);
  const size_t allowed_bytes = pacing_.acquire_bytes(total_bytes);
  if (allowed_bytes == 0) {
    errno = EAGAIN;
    return -1;
  }
  size_t part_count = 0;
  for (size_t remaining_bytes = allowed_bytes; remaining_bytes > 0; ++part_count) {
    parts[part_count].iov_len = std::min(parts[part_count].iov_len, remaining_bytes);
    remaining_bytes -= parts[part_count].iov_len;
  }
  const ssize_t result = send_parts(parts.first(part_count));
  const int error = errno;
  if (std::cmp_less(result, allowed_bytes))
    pacing_.return_bytes(allowed_bytes - std::max<ssize_t>(result, 0));
  errno = error;
  return result;
}

}  // namespace memtide
