#include "storage/page_cache_warmer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <unistd.h>

#include "common/files/file.h"
#include "support/temporary_directory.h"

namespace driftless {
namespace {

constexpr size_t kFileBytes = size_t{1} << 20;

class PageCacheWarmerTest : public testing::Test {
 protected:
  PageCacheWarmerTest() {
    create_directories(get_path("texts/0"));
    for (const char* name : {"texts/0/000000.pack", "texts/0/000001.pack", "000007.sst", "0.vectors"}) {
      EXPECT_TRUE(write_file_atomically(get_path(name), std::string(kFileBytes, 'x')));
    }
  }

  std::filesystem::path get_path(const char* name) const { return directory_.get_path() / name; }

  // Returns false if the file system keeps its files in memory.
  bool evict_file(const char* name) const {
    const int descriptor = open(get_path(name).c_str(), O_RDONLY | O_CLOEXEC);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    struct statfs file_system = {};
    fstatfs(descriptor, &file_system);
    close(descriptor);
    return file_system.f_type != TMPFS_MAGIC;
  }

  TemporaryDirectory directory_;
  MemoryState memory_{.cache_capacity_bytes = 10 * kFileBytes};
  PageCacheWarmer warmer_{directory_.get_path(), 0, [this] { return memory_; }};
};

TEST_F(PageCacheWarmerTest, reads_packs_and_tables_once_and_again_after_their_eviction) {
  EXPECT_EQ(warmer_.warm_files(), 3 * kFileBytes);
  EXPECT_EQ(warmer_.warm_files(), 0);
  if (!evict_file("texts/0/000001.pack")) {
    GTEST_SKIP() << "tmpfs evicts nothing";
  }
  EXPECT_EQ(warmer_.warm_files(), kFileBytes);
  EXPECT_EQ(warmer_.warm_files(), 0);
}

TEST_F(PageCacheWarmerTest, leaves_out_the_tables_if_only_the_packs_fit) {
  memory_.cache_capacity_bytes = 2 * kFileBytes;
  EXPECT_EQ(warmer_.warm_files(), 2 * kFileBytes);
}

TEST_F(PageCacheWarmerTest, packs_that_do_not_all_fit_take_only_free_memory) {
  if (!evict_file("texts/0/000000.pack") || !evict_file("texts/0/000001.pack")) {
    GTEST_SKIP() << "tmpfs evicts nothing";
  }
  memory_.cache_capacity_bytes = kFileBytes;
  EXPECT_EQ(warmer_.warm_files(), 0);
  memory_.free_bytes = kFileBytes;
  EXPECT_EQ(warmer_.warm_files(), kFileBytes);
  EXPECT_EQ(warmer_.warm_files(), 0);
}

TEST_F(PageCacheWarmerTest, waits_until_the_memory_of_the_process_is_steady) {
  for (const size_t process_bytes : {size_t{2} << 30, size_t{3} << 30, size_t{1} << 30}) {
    memory_.process_bytes = process_bytes;
    EXPECT_EQ(warmer_.warm_files(), std::nullopt);
  }
  EXPECT_EQ(warmer_.warm_files(), 3 * kFileBytes);
}

TEST(MemoryStateTest, has_the_memory_of_the_process_and_of_the_machine) {
  const MemoryState memory = read_memory_state();
  EXPECT_GT(memory.process_bytes, size_t{100} << 10);
  EXPECT_GT(memory.cache_capacity_bytes, 0);
}

}  // namespace
}  // namespace driftless
