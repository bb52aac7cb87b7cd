#include "memory/page_arena.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <thread>
#include <utility>

namespace memtide {
namespace {

constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1, which glibc 2.36 does not define.
// A collapse fails with EAGAIN while another thread faults a page of the range in.
constexpr int kMaxCollapseAttemptCount = 16;
// So does the split of a huge page. MADV_REMOVE then only zeroes its part of that page, and reports success.
constexpr int kMaxRemovalAttemptCount = 16;

char* align_to_huge_page(char* address) {
  return address + (-reinterpret_cast<uintptr_t>(address) % kHugePageBytes);
}

// By default, a fault in shared memory gets no huge page. A collapse needs one resident page, and copies each
// further one. See journal/arena-backing.md.
void collapse_huge_page(char* address) {
  madvise(address, 1, MADV_POPULATE_WRITE);
  for (int count = 0; count < kMaxCollapseAttemptCount; ++count) {
    if (madvise(address, kHugePageBytes, kCollapseAdvice) == 0 || errno != EAGAIN) return;
  }
}

bool has_allocated_bytes(int descriptor, off_t start_offset, off_t end_offset) {
  const off_t data_offset = lseek(descriptor, start_offset, SEEK_DATA);
  return data_offset >= 0 && data_offset < end_offset;
}

}  // namespace

ArenaFile ArenaFile::create_shared(uint64_t byte_count) {
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < byte_count) return {};
  const int descriptor = memfd_create("memtide-arena", MFD_CLOEXEC);
  if (descriptor < 0) return {};
  if (ftruncate(descriptor, static_cast<off_t>(byte_count)) == 0) return {descriptor};
  close(descriptor);
  return {};
}

// Each madvise call here is a hint: the arena is correct if the kernel refuses it.
PageArena::PageArena(uint32_t page_bytes, uint32_t max_page_count, ArenaFile file) try
    : page_bytes_(page_bytes),
      max_page_count_(max_page_count),
      file_(file),
      region_((uint64_t{page_bytes} * max_page_count) + kHugePageBytes),
      base_(align_to_huge_page(region_.data())) {
  if (has_file()) {
    map_file();
  } else {
    madvise(region_.data(), region_.size(), MADV_HUGEPAGE);
  }
  madvise(region_.data(), region_.size(), MADV_DONTDUMP);
} catch (...) {
  if (file.descriptor >= 0) close(file.descriptor);
}

PageArena::~PageArena() {
  if (has_file()) close(file_.descriptor);
}

void PageArena::map_file() const {
  const uint64_t byte_count = uint64_t{page_bytes_} * max_page_count_;
  struct stat status{};
  if (fstat(file_.descriptor, &status) != 0 || std::cmp_not_equal(status.st_size, byte_count)) {
    throw std::runtime_error(
        fmt::format("the arena's file has {} bytes instead of {}", status.st_size, byte_count));
  }
  const int flags = MAP_FIXED | MAP_NORESERVE | (file_.is_private ? MAP_PRIVATE : MAP_SHARED);
  if (mmap(base_, byte_count, PROT_READ | PROT_WRITE, flags, file_.descriptor, 0) == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot map the arena's file");
}

void PageArena::populate_pages(PageIndex first_page, uint32_t page_count) const {
  if (file_.is_private) return;
  char* const start = get_page(first_page);
  char* const end = get_page(first_page + page_count);
  for (char* address = align_to_huge_page(start); has_file() && address + kHugePageBytes <= end;
       address += kHugePageBytes) {
    collapse_huge_page(address);
  }
  madvise(start, end - start, MADV_POPULATE_WRITE);
}

// In anonymous memory, khugepaged would refill a discarded page that shares a huge page with a used one.
// Marking all pages below it too keeps the arena in few mappings, of which a process has a limited number.
void PageArena::discard_pages(PageIndex first_page, uint32_t page_count) const {
  if (file_.is_private) return;
  char* const start = get_page(first_page);
  char* const end = get_page(first_page + page_count);
  if (!has_file()) {
    madvise(base_, end - base_, MADV_NOHUGEPAGE);
    madvise(start, end - start, MADV_DONTNEED);
    return;
  }
  for (int count = 0; count < kMaxRemovalAttemptCount; ++count) {
    if (madvise(start, end - start, MADV_REMOVE) != 0 ||
        !has_allocated_bytes(file_.descriptor, start - base_, end - base_)) {
      return;
    }
    std::this_thread::yield();
  }
}

}  // namespace memtide
