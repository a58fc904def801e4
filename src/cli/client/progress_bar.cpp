#include "cli/client/progress_bar.h"

#include <unistd.h>

#include <algorithm>

#include "cli/standard_streams.h"

namespace driftless {

ProgressBar::ProgressBar(std::string_view unit) : unit_(unit), is_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressBar::update(uint64_t count, double fraction) {
  const TimePoint now = Clock::now();
  if (now - last_draw_time_ < std::chrono::milliseconds(is_terminal_ ? 100 : 10000)) {
    return;
  }
  last_draw_time_ = now;
  constexpr size_t kWidth = 30;
  fraction = std::clamp(fraction, 0.0, 1.0);
  clear();
  print_diagnostic("[{:<{}}] {:3.0f}%  {} {}  {:.0f}/s{}",
                   std::string(static_cast<size_t>(fraction * kWidth), '#'), kWidth, 100 * fraction, count,
                   unit_, count / get_elapsed_seconds(), is_terminal_ ? "" : "\n");
}

void ProgressBar::clear() const {
  if (is_terminal_) {
    print_diagnostic("\r\x1b[K");
  }
}

double ProgressBar::get_elapsed_seconds() const {
  return std::chrono::duration<double>(Clock::now() - start_time_).count();
}

}  // namespace driftless
