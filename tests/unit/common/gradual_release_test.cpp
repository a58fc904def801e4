#include "common/gradual_release.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <functional>

#include "support/temporary_directory.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSizeBytes = size_t{8} << 20;

class GradualReleaseTest : public testing::Test {
 protected:
  static std::span<std::byte> map_memory() {
    void* address =
        mmap(nullptr, kSizeBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    return {static_cast<std::byte*>(address), kSizeBytes};
  }

  static bool is_last_page_mapped(std::span<std::byte> mapping) {
    return msync(mapping.last(getpagesize()).data(), getpagesize(), MS_ASYNC) == 0;
  }

  Duration measure_time_until(const std::function<bool()>& is_released) const {
    while (!is_released() && Clock::now() < start_time + 30s) {
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_TRUE(is_released());
    return Clock::now() - start_time;
  }

  GradualRelease release{/*bytes_per_second=*/4.0 * kSizeBytes};
  const TimePoint start_time = Clock::now();
};

TEST_F(GradualReleaseTest, unmaps_at_once_by_default) {
  const auto mapping = map_memory();
  release.unmap_memory(mapping);
  EXPECT_FALSE(is_last_page_mapped(mapping));
}

TEST_F(GradualReleaseTest, unmaps_an_expected_release_at_the_limited_rate) {
  const auto mapping = map_memory();
  release.expect_large_release();
  release.unmap_memory(mapping);
  EXPECT_GE(measure_time_until([&] { return !is_last_page_mapped(mapping); }), 180ms);
}

TEST_F(GradualReleaseTest, truncates_only_a_deleted_file) {
  const TemporaryDirectory directory;
  const auto create_file = [&](const char* name) {
    const int descriptor = open((directory.get_path() / name).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRWXU);
    EXPECT_EQ(ftruncate(descriptor, kSizeBytes), 0);
    return descriptor;
  };
  const int deleted_descriptor = create_file("deleted");
  remove(directory.get_path() / "deleted");
  release.expect_large_release();
  release.close_file(create_file("kept"));
  release.close_file(fcntl(deleted_descriptor, F_DUPFD_CLOEXEC, 0));
  EXPECT_GE(measure_time_until([&] { return lseek(deleted_descriptor, 0, SEEK_END) == 0; }), 180ms);
  EXPECT_EQ(file_size(directory.get_path() / "kept"), kSizeBytes);
  close(deleted_descriptor);
}

}  // namespace
}  // namespace driftless
