#include "cli/passages/load_report.h"

#include <filesystem>

#include "cli/standard_streams.h"
#include "common/text.h"

namespace driftless {

uint64_t get_file_size(const std::string& path) {
  std::error_code error;
  const uint64_t size_bytes = std::filesystem::file_size(path, error);
  return error ? 0 : size_bytes;
}

void LoadReport::count_submission(const BulkSender& sender, uint64_t file_offset) {
  ++submitted_count_;
  update_progress(sender, file_offset);
}

void LoadReport::complete_file(const BulkSender& sender, const std::string& path) {
  completed_bytes_ += get_file_size(path);
  update_progress(sender, 0);
}

void LoadReport::update_progress(const BulkSender& sender, uint64_t file_offset) {
  progress_.update(
      sender.get_acknowledged_count(),
      total_bytes_ == 0 ? 0 : static_cast<double>(completed_bytes_ + file_offset) / total_bytes_);
}

void LoadReport::report_rejection(const BulkSender::LineLocation& location, std::string_view message) {
  ++rejected_count_;
  print_message(location.source.empty() ? std::string(message)
                                        : fmt::format("{}: {}", location.format_location(), message));
}

void LoadReport::report_unread_part(std::string_view message) {
  ++unread_part_count_;
  print_message(message);
}

void LoadReport::record_status(const Status& status) {
  if (status) {
    return;
  }
  if (const Status previous_status = std::exchange(status_, status); !previous_status) {
    print_message(previous_status.error().message);
  }
}

void LoadReport::print_message(std::string_view message) {
  progress_.clear();
  print_diagnostic("{}\n", make_printable(message));
}

Status LoadReport::finish_report(const BulkSender& sender, bool prints_passage_count,
                                 uint64_t tolerated_count) {
  progress_.clear();
  const double seconds = progress_.get_elapsed_seconds();
  const uint64_t acknowledged_count = sender.get_acknowledged_count();
  fmt::print("{} {} submitted, {} acknowledged, {} rejected in {:.1f} s ({}{:.0f} passages/s)\n",
             submitted_count_, unit_, acknowledged_count, rejected_count_, seconds,
             prints_passage_count ? fmt::format("{} passages, ", sender.get_passage_count()) : "",
             sender.get_passage_count() / seconds);
  DRIFTLESS_RETURN_IF_ERROR(status_);
  if (acknowledged_count + tolerated_count != submitted_count_) {
    return make_error(ErrorCode::kInvalidArgument, "{} of {} {} were rejected", rejected_count_,
                      submitted_count_, unit_);
  }
  if (unread_part_count_ != 0) {
    return make_error(ErrorCode::kInvalidArgument, "the text of some {} is incomplete (unread parts: {})",
                      unit_, unread_part_count_);
  }
  return {};
}

}  // namespace driftless
