#include "common/gradual_release.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <vector>

namespace driftless {
namespace {

constexpr double kBytesPerSecond = 16 << 20;
constexpr size_t kStepBytes = size_t{2} << 20;  // One huge page.
constexpr Duration kDeferralDuration = std::chrono::seconds(10);

size_t count_resident_bytes(std::span<std::byte> memory) {
  const auto page_bytes = static_cast<size_t>(getpagesize());
  std::vector<unsigned char> flags(memory.size() / page_bytes + 1);
  mincore(memory.data(), memory.size(), flags.data());
  return page_bytes * std::ranges::count(flags, 1);
}

}  // namespace

GradualRelease& GradualRelease::get_instance() {
  static auto& instance = *new GradualRelease(kBytesPerSecond);  // Outlives the static objects that use it.
  return instance;
}

void GradualRelease::expect_large_release() {
  deferral_end_time_ = Clock::now() + kDeferralDuration;
}

void GradualRelease::unmap_memory(std::span<std::byte> mapping) {
  if (Clock::now() >= deferral_end_time_.load()) {
    munmap(mapping.data(), mapping.size());
    return;
  }
  madvise(mapping.data(), mapping.size(), MADV_FREE);
  pool_.submit([this, mapping]() mutable {
    while (!mapping.empty()) {
      const size_t step_bytes = kStepBytes - reinterpret_cast<uintptr_t>(mapping.data()) % kStepBytes;
      const std::span<std::byte> step = mapping.first(std::min(step_bytes, mapping.size()));
      const size_t resident_bytes = count_resident_bytes(step);
      munmap(step.data(), step.size());
      mapping = mapping.subspan(step.size());
      pause_after_release(resident_bytes);
    }
  });
}

void GradualRelease::close_file(int descriptor) {
  struct stat status {};
  if (Clock::now() >= deferral_end_time_.load() || fstat(descriptor, &status) != 0 || status.st_nlink > 0) {
    close(descriptor);
    return;
  }
  pool_.submit([this, descriptor, step_count = status.st_size / kStepBytes]() mutable {
    while (step_count-- > 0) {
      if (ftruncate(descriptor, static_cast<off_t>(step_count * kStepBytes)) != 0) {
        break;
      }
      pause_after_release(kStepBytes);
    }
    close(descriptor);
  });
}

void GradualRelease::pause_after_release(size_t size_bytes) const {
  std::this_thread::sleep_for(
      std::chrono::duration<double>(static_cast<double>(size_bytes) / bytes_per_second_));
}

}  // namespace driftless
