// The progress, the messages and the result of one load.
#pragma once

#include <string>

#include "cli/client/progress_bar.h"
#include "cli/passages/bulk_sender.h"

namespace driftless {

// Not thread-safe.
class LoadReport {
 public:
  // unit names what is counted, in the plural.
  LoadReport(std::string unit, uint64_t total_bytes)
      : unit_(std::move(unit)), progress_(unit_), total_bytes_(total_bytes) {}

  // file_offset is the position in the current file.
  void count_submission(const BulkSender& sender, uint64_t file_offset = 0);
  void complete_file(const BulkSender& sender, const std::string& path);
  uint64_t get_submitted_count() const { return submitted_count_; }

  // An empty location means that message names it.
  void report_rejection(const BulkSender::LineLocation& location, std::string_view message);
  // Makes the load fail, although the document of that part is not rejected.
  void report_unread_part(std::string_view message);
  // The last error is the load's result, and the earlier ones are printed.
  void record_status(const Status& status);
  void print_message(std::string_view message);

  // Prints the summary. Fails unless all but tolerated_count of the submitted lines were acknowledged.
  [[nodiscard]] Status finish_report(const BulkSender& sender, bool prints_passage_count,
                                     uint64_t tolerated_count);

 private:
  void update_progress(const BulkSender& sender, uint64_t file_offset);

  const std::string unit_;
  ProgressBar progress_;
  const uint64_t total_bytes_;
  Status status_;
  uint64_t completed_bytes_ = 0;
  uint64_t submitted_count_ = 0;
  uint64_t rejected_count_ = 0;
  uint64_t unread_part_count_ = 0;
};

// Returns 0 for a pipe.
uint64_t get_file_size(const std::string& path);

}  // namespace driftless
