#include "memory/page_arena.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

namespace memtide {
namespace {

constexpr uint32_t kPageCount = 8;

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
  const auto get_file_bytes = [&] {
    struct stat status{};
    EXPECT_EQ(fstat(arena.get_descriptor(), &status), 0);
    return status.st_blocks * S_BLKSIZE;
  };
  arena.populate_pages(0, 6);
  EXPECT_EQ(get_file_bytes(), 6 * kMiB);
  arena.discard_pages(2, 4);
  EXPECT_EQ(get_file_bytes(), 2 * kMiB);
}

TEST(PageArenaTest, AFileOfAnotherSizeIsRefused) {
  EXPECT_THROW(PageArena(kMiB, kPageCount, ArenaFile::create_shared(kMiB)), std::runtime_error);
}

}  // namespace
}  // namespace memtide
