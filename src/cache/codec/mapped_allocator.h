// An allocator for the large, short-lived tables of a training. malloc would keep their memory resident.
//
// A training survives std::bad_alloc, so its containers must be exception-safe. Abseil's hash tables are not:
// after a failed growth they free their old array with the new size.
#pragma once

#include <sys/mman.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>
#include <cstdint>
#include <new>
#include <vector>

namespace memtide {

template <typename T>
struct MappedAllocator {
  using value_type = T;

  MappedAllocator() = default;
  template <typename Other>
  MappedAllocator(const MappedAllocator<Other>&) {}

  T* allocate(size_t count) {
    void* data = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (data == MAP_FAILED) throw std::bad_alloc();
    return static_cast<T*>(data);
  }
  void deallocate(T* data, size_t count) { munmap(data, count * sizeof(T)); }
  bool operator==(const MappedAllocator&) const = default;
};

template <typename T>
using MappedVector = std::vector<T, MappedAllocator<T>>;

using MappedHashSet =
    boost::unordered_flat_set<uint64_t, boost::hash<uint64_t>, std::equal_to<>, MappedAllocator<uint64_t>>;

}  // namespace memtide
