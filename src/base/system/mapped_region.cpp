#include "base/system/mapped_region.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <cerrno>
#include <system_error>

namespace memtide {

MappedRegion::MappedRegion(size_t size_bytes)
    : data_(static_cast<char*>(mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))),
      size_(size_bytes) {
  if (data_ == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot map {} bytes", size_bytes));
  }
}

MappedRegion::~MappedRegion() { munmap(data_, size_); }

}  // namespace memtide
