#include "memory/page_arena.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "tests/manifest/removal_faults.h"

namespace memtide {
namespace {

constexpr uint32_t kPageCount = 8;

int64_t get_file_bytes(const PageArena& arena) {
  struct stat status{};
  EXPECT_EQ(fstat(arena.get_descriptor(), &status), 0);
  return status.st_blocks * S_BLKSIZE;
}

TEST(PageArenaTest, AnotherMappingSeesThePagesAndAPrivateOneCannotChangeThem) {
  const PageArena arena(kMiB, kPageCount, ArenaFile::create_shared(kPageCount * kMiB));
  *arena.get_page(3) = 'a';
  arena.populate_pages(0, kPageCount);
  const PageArena validator(kMiB, kPageCount,
                            {.descriptor = dup(arena.get_descriptor()), .is_private = true});
  EXPECT_EQ(*validator.get_page(3), 'a');
  *validator.get_page(3) = 'b';
  validator.discard_pages(0, kPageCount);
  EXPECT_EQ(*PageArena(kMiB, kPageCount, {dup(arena.get_descriptor())}).get_page(3), 'a');
}

TEST(PageArenaTest, DiscardingFreesTheMemoryOfTheFile) {
  const PageArena arena(kMiB, kPageCount, ArenaFile::create_shared(kPageCount * kMiB));
  arena.populate_pages(0, 6);
  EXPECT_EQ(get_file_bytes(arena), 6 * kMiB);
  arena.discard_pages(2, 4);
  EXPECT_EQ(get_file_bytes(arena), 2 * kMiB);
}

TEST(PageArenaTest, DiscardingRepeatsARemovalThatHasFreedNoMemory) {
  const PageArena arena(kMiB, kPageCount, ArenaFile::create_shared(kPageCount * kMiB));
  arena.populate_pages(0, 6);
  inject_removal_failures(3);
  arena.discard_pages(2, 2);
  inject_removal_failures(0);
  EXPECT_EQ(get_file_bytes(arena), 4 * kMiB);
}

TEST(PageArenaTest, AFileOfAnotherSizeIsRefused) {
  EXPECT_THROW(PageArena(kMiB, kPageCount, ArenaFile::create_shared(kMiB)), std::runtime_error);
}

}  // namespace
}  // namespace memtide
