#include "cli/passages/text_file_plan.h"

namespace driftless {

void TextFilePlan::add_line_check(std::string_view file, const boost::json::value& check) {
  if (const boost::json::string* amended_id = check.at("amended_id").if_string()) {
    amending_files_.insert(file);
    if (check.at("removes_text").as_bool()) {
      replacing_files_by_id_.emplace(*amended_id, file);
    }
  }
  for (const boost::json::value& copied_id : check.at("copied_ids").as_array()) {
    rejected_files_by_copied_id_.emplace(copied_id.as_string(), file);
  }
}

Status TextFilePlan::check_copied_documents_are_kept() const {
  for (const auto& [id, rejected_file] : rejected_files_by_copied_id_) {
    if (const auto replacing = replacing_files_by_id_.find(id); replacing != replacing_files_by_id_.end()) {
      return make_error(
          ErrorCode::kConflict,
          "{} would replace text of the document \"{}\", of which the rejected file {} may be a "
          "copy: load each rejected file alone, as its message says, and then repeat this load",
          replacing->second, id, rejected_file);
    }
  }
  return {};
}

TextFilePlan::Phases TextFilePlan::partition_files(std::span<const std::string> files) const {
  Phases phases;
  for (const std::string& file : files) {
    if (!rejected_files_.contains(file)) {
      (amending_files_.contains(file) ? phases.amendments : phases.new_documents).push_back(&file);
    }
  }
  return phases;
}

}  // namespace driftless
