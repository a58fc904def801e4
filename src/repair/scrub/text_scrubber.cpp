#include "repair/scrub/text_scrubber.h"

namespace driftless {

bool TextScrubber::run_step() {
  const MutexLock lock(mutex_, std::try_to_lock);
  if (!lock || (next_version_ == 0 && Clock::now() < next_pass_time_)) {
    return false;
  }
  if (next_version_ == 0) {
    next_pass_time_ = Clock::now() + kPeriodFactor * replica_.node.scrub_period;
  }
  const size_t text_count = has_finished_pass_ ? kStepTextCount : kFirstPassStepTextCount;
  if (const Result<Version> next_version = replica_.store->check_texts(next_version_, text_count)) {
    next_version_ = *next_version;
    if (next_version_ == 0) {
      has_finished_pass_ = true;
    }
  } else {
    replica_.report_source_damage(next_version.error());
  }
  return true;
}

}  // namespace driftless
