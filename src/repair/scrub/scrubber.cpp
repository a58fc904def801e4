#include "repair/scrub/scrubber.h"

#include "common/metrics.h"

namespace driftless {

bool Scrubber::run_step(SpaceVectors& vectors) {
  static prometheus::Counter& scrubbed_vectors = get_counter("scrubbed_vectors_total", "Vectors scrubbed.");
  const MutexLock lock(mutex_, std::try_to_lock);
  const bool is_attribute_check_due = lock && Clock::now() >= next_attribute_check_time_;
  if (is_attribute_check_due) {
    next_attribute_check_time_ = Clock::now() + kAttributeCheckInterval;
    vectors.check_next_attribute_tables();
    vectors.check_row_count();
    vectors.check_segments(segment_check_count_++);
  }
  if (!lock || (next_version_ == 0 && Clock::now() < next_pass_time_) || !vectors.is_reported_verified()) {
    return is_attribute_check_due;
  }
  const auto view = vectors.create_view();
  if (!view) {
    return false;
  }
  if (next_version_ == 0) {
    next_pass_time_ = Clock::now() + period_;
  }
  // This first look takes no lock, so a concurrent write can make a sound vector look suspect.
  std::vector<Version> suspects;
  size_t passage_count = 0;
  Status status = view->visit_vectors(vectors.get_space(), {.begin = next_version_},
                                      [&](const PassageRecord& record, const StoredVector* stored)
                                          EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
                                            if (!vectors.is_intact(record, stored)) {
                                              suspects.push_back(record.version);
                                            }
                                            next_version_ = record.version + 1;
                                            return ++passage_count < kStepPassageCount;
                                          });
  if (passage_count < kStepPassageCount) {
    next_version_ = 0;
  }
  scrubbed_vectors.Increment(static_cast<double>(passage_count));
  if (status && !suspects.empty()) {
    status = vectors.check_versions(suspects, Detector::kScrub).map([](size_t) {});
  }
  if (!status) {
    vectors.get_replica().report_source_damage(status.error());
  }
  return true;
}

}  // namespace driftless
