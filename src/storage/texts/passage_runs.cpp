#include "storage/texts/passage_runs.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "common/passages/document_id.h"
#include "proto/write.pb.h"

namespace driftless {
namespace {

// A pack holds a run's metadata in memory, which fewer rows do not justify.
constexpr size_t kMinRunRowCount = 4;

constexpr uint32_t kLengthDelimited = 2;
constexpr uint32_t kIdTag = proto::StoredPassage::kIdFieldNumber << 3 | kLengthDelimited;
constexpr uint32_t kVersionTag = proto::StoredPassage::kVersionFieldNumber << 3;
constexpr uint32_t kTextTag = proto::StoredPassage::kTextFieldNumber << 3 | kLengthDelimited;
constexpr uint32_t kMetadataTag = proto::StoredPassage::kMetadataFieldNumber << 3 | kLengthDelimited;

// The fields of a serialized StoredPassage, which the generated parser would copy.
struct RowFields {
  std::string_view id;
  std::string_view text;
  std::string_view metadata;
  std::string_view without_metadata;
};

// Returns nothing unless row is the usual serialization of a passage of this version.
std::optional<RowFields> split_row(Version version, std::string_view row) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(row.data()),
                                               static_cast<int>(row.size()));
  const auto read_bytes = [&](uint32_t tag) {
    int size_bytes = 0;
    const bool exists = input.ExpectTag(tag) && input.ReadVarintSizeAsInt(&size_bytes);
    const std::string_view bytes = row.substr(input.CurrentPosition(), size_bytes);
    return exists && input.Skip(size_bytes) ? bytes : "";
  };
  RowFields fields{.id = read_bytes(kIdTag)};
  if (uint64_t stored_version = 0;
      !input.ExpectTag(kVersionTag) || !input.ReadVarint64(&stored_version) || stored_version != version) {
    return std::nullopt;
  }
  fields.text = read_bytes(kTextTag);
  fields.without_metadata = row.substr(0, input.CurrentPosition());
  fields.metadata = read_bytes(kMetadataTag);
  return std::cmp_equal(input.CurrentPosition(), row.size()) ? std::optional(fields) : std::nullopt;
}

void append_number_field(uint32_t tag, uint64_t number, std::string& row) {
  std::array<uint8_t, 16> bytes{static_cast<uint8_t>(tag)};
  const uint8_t* end = google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, &bytes[1]);
  row.append(reinterpret_cast<const char*>(bytes.data()), end - bytes.data());
}

void append_bytes_field(uint32_t tag, std::string_view bytes, std::string& row) {
  if (!bytes.empty()) {
    append_number_field(tag, bytes.size(), row);
    row.append(bytes);
  }
}

}  // namespace

std::string_view find_row_id(std::string_view row) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(row.data()),
                                               static_cast<int>(row.size()));
  int size_bytes = 0;
  return input.ExpectTag(kIdTag) && input.ReadVarintSizeAsInt(&size_bytes)
             ? row.substr(input.CurrentPosition(), size_bytes)
             : "";
}

PassageRuns::PassageRuns(const PassageRunList& runs) {
  runs_.reserve(runs.size());
  for (Version end = 0; const proto::PassageRun& run : runs) {
    add_run(end + run.version_gap(), run.version_count(),
            {run.document_id(), run.metadata(), run.first_passage_index()});
    end += run.version_gap() + run.version_count();
  }
  bytes_.shrink_to_fit();
}

PassageRuns PassageRuns::find_runs(const TextRows& rows) {
  struct Row {
    std::optional<RowFields> fields;
    std::optional<PassageLocation> location;
    bool has_next_metadata = false;  // Whether the next version has the same.
    size_t passage_count = 1;        // Of its document, in succession from it on.
  };
  std::vector<Row> parsed(rows.size() + 1);
  for (size_t index = rows.size(); index-- > 0;) {
    Row& row = parsed[index];
    const Row& next = parsed[index + 1];
    row.fields = split_row(rows[index].first, rows[index].second);
    row.location = row.fields ? parse_passage_id(row.fields->id) : std::nullopt;
    row.has_next_metadata = row.fields && next.fields && rows[index + 1].first == rows[index].first + 1 &&
                            next.fields->metadata == row.fields->metadata;
    if (row.has_next_metadata && row.location && next.location &&
        next.location->document_id == row.location->document_id &&
        next.location->index == row.location->index + 1) {
      row.passage_count = next.passage_count + 1;
    }
  }
  PassageRuns runs;
  for (size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
    if (const Row& row = parsed[begin]; row.passage_count >= kMinRunRowCount) {
      end = begin + row.passage_count;
      runs.add_run(rows[begin].first, end - begin,
                   {row.location->document_id, row.fields->metadata, row.location->index});
      continue;
    }
    for (end = begin + 1; parsed[end - 1].has_next_metadata && parsed[end].passage_count < kMinRunRowCount;) {
      ++end;
    }
    if (end - begin >= kMinRunRowCount && !parsed[begin].fields->metadata.empty()) {
      runs.add_run(rows[begin].first, end - begin, {.metadata = parsed[begin].fields->metadata});
    }
  }
  return runs;
}

PassageRuns PassageRuns::extract_runs(TextRows& rows) {
  PassageRuns runs = find_runs(rows);
  for (auto& [version, row] : rows) {
    row = std::string(runs.strip_row(version, row));
  }
  return runs;
}

void PassageRuns::add_run(Version begin, uint32_t version_count, const RunFields& fields) {
  begin_ = runs_.empty() ? begin : begin_;
  end_ = begin + version_count;
  if (!runs_.empty() && runs_.back().begin + runs_.back().version_count == begin &&
      get_fields(runs_.size() - 1, begin) == fields) {
    runs_.back().version_count += version_count;
    return;
  }
  bytes_.append(fields.document_id).append(fields.metadata);
  runs_.push_back({begin, version_count, static_cast<uint32_t>(fields.passage_index),
                   static_cast<uint32_t>(fields.document_id.size()), static_cast<uint32_t>(bytes_.size())});
}

void PassageRuns::add_runs(const PassageRuns& later) {
  for (size_t index = 0; index < later.runs_.size(); ++index) {
    const Run& run = later.runs_[index];
    add_run(run.begin, run.version_count, later.get_fields(index, run.begin));
  }
}

std::string_view PassageRuns::strip_row(Version version, std::string_view row) const {
  const std::optional<RunFields> run = find_fields(version);
  const std::optional<RowFields> fields = run ? split_row(version, row) : std::nullopt;
  return !fields ? row : run->document_id.empty() ? fields->without_metadata : fields->text;
}

void PassageRuns::restore_row(Version version, std::string_view stored_form, std::string& row) const {
  const RunFields run = find_fields(version).value_or(RunFields());
  if (run.document_id.empty()) {
    row = stored_form;
  } else {
    const fmt::format_int digits(run.passage_index);
    row.clear();
    append_number_field(kIdTag, run.document_id.size() + 1 + digits.size(), row);
    row.append(run.document_id).append("#").append(digits.data(), digits.size());
    append_number_field(kVersionTag, version, row);
    append_bytes_field(kTextTag, stored_form, row);
  }
  append_bytes_field(kMetadataTag, run.metadata, row);
}

PassageRunList PassageRuns::encode_runs(const std::vector<Version>& versions) const {
  PassageRunList encoded_runs;
  Version end = 0;
  for (size_t index = 0; index < runs_.size(); ++index) {
    const Run& run = runs_[index];
    const auto first = std::ranges::lower_bound(versions, run.begin);
    const auto last = std::ranges::lower_bound(versions, run.begin + run.version_count);
    if (first == last) {
      continue;
    }
    const RunFields fields = get_fields(index, *first);
    proto::PassageRun& encoded = *encoded_runs.Add();
    encoded.set_version_gap(*first - end);
    end = *std::prev(last) + 1;
    encoded.set_version_count(end - *first);
    encoded.set_metadata(std::string(fields.metadata));
    encoded.set_document_id(std::string(fields.document_id));
    encoded.set_first_passage_index(fields.passage_index);
  }
  return encoded_runs;
}

PassageRuns::RunFields PassageRuns::get_fields(size_t run_index, Version version) const {
  const Run& run = runs_[run_index];
  const size_t offset = run_index == 0 ? 0 : runs_[run_index - 1].end_offset;
  const auto bytes = std::string_view(bytes_).substr(offset, run.end_offset - offset);
  return {bytes.substr(0, run.document_id_bytes), bytes.substr(run.document_id_bytes),
          run.document_id_bytes == 0 ? 0 : run.first_passage_index + (version - run.begin)};
}

size_t PassageRuns::estimate_run_index(Version version) const {
  return version < begin_ || version >= end_ ? 0 : (version - begin_) * runs_.size() / (end_ - begin_);
}

// A binary search of all runs would wait for one cache miss after another.
size_t PassageRuns::count_started_runs(Version version) const {
  size_t begin = estimate_run_index(version);
  size_t end = std::min(begin + 1, runs_.size());
  for (size_t step = 1; begin > 0 && runs_[begin].begin > version; step *= 2) {
    end = std::exchange(begin, begin - std::min(begin, step));
  }
  for (size_t step = 1; end < runs_.size() && runs_[end].begin <= version; step *= 2) {
    begin = std::exchange(end, std::min(runs_.size(), end + step));
  }
  const auto candidates = std::span(runs_).subspan(begin, end - begin);
  return begin + (std::ranges::upper_bound(candidates, version, {}, &Run::begin) - candidates.begin());
}

void PassageRuns::prefetch_fields(Version version) const {
  constexpr size_t kLineBytes = 64;
  constexpr size_t kMaxPrefetchedBytes = 512;
  if (const std::optional<RunFields> fields = find_fields(version)) {
    const size_t size_bytes = fields->document_id.size() + fields->metadata.size();
    for (size_t offset = 0; offset < std::min(size_bytes + kLineBytes, kMaxPrefetchedBytes);
         offset += kLineBytes) {
      __builtin_prefetch(fields->document_id.data() + offset);
    }
  }
}

std::optional<PassageRuns::RunFields> PassageRuns::find_fields(Version version) const {
  const size_t count = count_started_runs(version);
  const bool is_in_run = count != 0 && version - runs_[count - 1].begin < runs_[count - 1].version_count;
  return is_in_run ? std::optional(get_fields(count - 1, version)) : std::nullopt;
}

}  // namespace driftless
