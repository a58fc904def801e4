#include "storage/texts/metadata_runs.h"

#include <algorithm>

namespace driftless {

std::string_view find_metadata_field(std::string_view row) {
  thread_local proto::StoredPassage passage;
  if (!passage.ParseFromArray(row.data(), static_cast<int>(row.size()))) {
    return {};
  }
  passage.clear_id();
  passage.clear_version();
  passage.clear_text();
  const std::string field = passage.SerializeAsString();
  return row.ends_with(field) ? row.substr(row.size() - field.size()) : std::string_view();
}

MetadataRuns::MetadataRuns(const MetadataRunList& runs) {
  runs_.reserve(runs.size());
  for (const proto::MetadataRun& run : runs) {
    add_run(run.begin_version(), run.end_version(), run.field());
  }
  fields_.shrink_to_fit();
}

void MetadataRuns::add_run(Version begin, Version end, std::string_view field) {
  if (runs_.empty() || runs_.back().begin + runs_.back().version_count != begin ||
      get_field(runs_.size() - 1) != field) {
    runs_.push_back({.begin = begin, .end_offset = static_cast<uint32_t>(fields_.append(field).size())});
  }
  runs_.back().version_count = end - runs_.back().begin;
}

void MetadataRuns::add_runs(const MetadataRuns& later) {
  for (size_t index = 0; index < later.runs_.size(); ++index) {
    const Run& run = later.runs_[index];
    add_run(run.begin, run.begin + run.version_count, later.get_field(index));
  }
}

std::string_view MetadataRuns::find_field(Version version) const {
  const size_t count = std::ranges::upper_bound(runs_, version, {}, &Run::begin) - runs_.begin();
  const bool is_in_run = count != 0 && version - runs_[count - 1].begin < runs_[count - 1].version_count;
  return is_in_run ? get_field(count - 1) : std::string_view();
}

std::string_view MetadataRuns::remove_field(Version version, std::string_view row) const {
  const std::string_view field = find_field(version);
  return field.empty() || find_metadata_field(row) != field ? row : row.substr(0, row.size() - field.size());
}

MetadataRunList MetadataRuns::encode_runs() const {
  MetadataRunList runs;
  for (size_t index = 0; index < runs_.size(); ++index) {
    proto::MetadataRun& run = *runs.Add();
    run.set_begin_version(runs_[index].begin);
    run.set_end_version(runs_[index].begin + runs_[index].version_count);
    run.set_field(std::string(get_field(index)));
  }
  return runs;
}

std::string_view MetadataRuns::get_field(size_t run_index) const {
  const size_t offset = run_index == 0 ? 0 : runs_[run_index - 1].end_offset;
  return std::string_view(fields_).substr(offset, runs_[run_index].end_offset - offset);
}

}  // namespace driftless
