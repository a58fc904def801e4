#include "replica/selection/value_counting.h"

#include <map>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "index/attributes/field_reader.h"
#include "index/store/segment.h"
#include "replica/selection/stored_passages.h"
#include "schema/value_tally.h"

namespace driftless {
namespace {

constexpr size_t kStepsPerClockRead = 4096;

RowId get_id(RowLocation location) {
  return location.segment->get_id(location.row);
}

class ValueCounter {
 public:
  ValueCounter(const proto::SelectRequest& request, TimePoint deadline)
      : grouping_(request.group_field()),
        deadline_(deadline),
        group_reader_(request.group_field(), std::bind_front(&ValueCounter::add_group, this)),
        distinct_reader_(request.distinct_field(),
                         std::bind_front(&ValueTally::add_distinct_value, &tally_)) {}

  Status add_row(const SegmentView& view, uint32_t row) {
    const Result<bool> has_other_groups = group_reader_.read_row(*view.attributes, row);
    DRIFTLESS_RETURN_IF_ERROR(has_other_groups);
    const Result<bool> has_other_values = distinct_reader_.read_row(*view.attributes, row);
    DRIFTLESS_RETURN_IF_ERROR(has_other_values);
    const RowLocation location{view.segment.get(), row};
    for (const uint32_t group : group_reader_.get_values()) {
      ++tally_.get_group(group).passage_count;
      if (std::optional<RowLocation>& first_row = spelling_rows_[group];
          first_row && (first_row->segment == nullptr || get_id(location) < get_id(*first_row))) {
        first_row = location;
      }
      if (*has_other_groups || *has_other_values) {
        for (const uint32_t value : distinct_reader_.get_values()) {
          DRIFTLESS_RETURN_IF_ERROR(tally_.add_value_to_group(group, value));
        }
      }
    }
    return check_deadline(1 + group_reader_.get_values().size() * distinct_reader_.get_values().size());
  }

  // Sets the values of the groups that have a spelling row.
  Status read_spellings(const ShardStore& store) {
    std::map<Version, std::vector<uint32_t>> groups_by_version;
    for (uint32_t group = 0; group < spelling_rows_.size(); ++group) {
      if (const std::optional<RowLocation>& location = spelling_rows_[group]) {
        groups_by_version[location->segment->get_version(location->row)].push_back(group);
      }
    }
    std::vector<Version> versions;
    versions.reserve(groups_by_version.size());
    for (const auto& [version, groups] : groups_by_version) {
      versions.push_back(version);
    }
    return visit_stored_passages(store, versions, [&](size_t index, const proto::StoredPassage& passage) {
      absl::flat_hash_map<std::string, std::string> spellings = list_spellings(passage);
      for (const uint32_t group : groups_by_version.at(versions[index])) {
        tally_.get_group(group).value = std::move(spellings[tally_.get_group_keys()[group]]);
        tally_.get_group(group).spelling_id = passage.id();
      }
    });
  }

  Status fill_response(proto::SelectResponse& response) {
    for (size_t index = 0; const std::string& key : tally_.get_group_keys()) {
      ValueGroup& group = tally_.get_group(index++);
      if (group.value.empty()) {
        return make_error(ErrorCode::kUnavailable,
                          "the metadata index of a replica differs from its passages");
      }
      proto::SelectedGroup& message = *response.add_groups();
      message.set_key(key);
      message.set_passage_count(group.passage_count);
      message.mutable_distinct_indexes()->Assign(group.distinct_indexes.begin(),
                                                 group.distinct_indexes.end());
      message.set_value(std::move(group.value));
      message.set_spelling_id(std::move(group.spelling_id));
    }
    response.mutable_distinct_keys()->Assign(tally_.get_distinct_keys().begin(),
                                             tally_.get_distinct_keys().end());
    return {};
  }

 private:
  Result<uint32_t> add_group(std::string_view key) {
    Result<uint32_t> group = tally_.add_group(key);
    if (group == spelling_rows_.size()) {
      const std::optional<std::string> text = find_key_string(key);
      spelling_rows_.push_back(text ? std::nullopt : std::optional(RowLocation()));
      if (text) {
        append_json_string(tally_.get_group(*group).value, *text);
      }
    }
    return group;
  }

  // Returns the JSON of each value of the group field, by its key.
  absl::flat_hash_map<std::string, std::string> list_spellings(const proto::StoredPassage& passage) const {
    absl::flat_hash_map<std::string, std::string> spellings;
    boost::json::value fields = parse_json(passage.metadata()).value_or(boost::json::object());
    if (const std::optional<PassageLocation> location = parse_passage_id(passage.id())) {
      fields.as_object()[kDocumentField] = location->document_id;
    }
    for (const auto& [name, values] : fields.as_object()) {
      if (encode_field(name) != grouping_.get_field()) {
        continue;
      }
      for (const boost::json::value& value : view_elements(values)) {
        for (const FieldAttributes& field :
             extract_attributes(format_json(boost::json::object{{name, value}}))) {
          for (const std::string& attribute : field.attributes) {
            spellings.try_emplace(grouping_.make_value_key(attribute).value_or(""), format_json(value));
          }
        }
      }
    }
    return spellings;
  }

  Status check_deadline(size_t step_count) {
    step_count_ += step_count;
    if (step_count_ < kStepsPerClockRead) {
      return {};
    }
    step_count_ = 0;
    return Clock::now() <= deadline_ ? Status()
                                     : make_error(ErrorCode::kOverloaded,
                                                  "a node could not evaluate group_by and distinct in time");
  }

  const Grouping grouping_;
  const TimePoint deadline_;
  ValueTally tally_;
  FieldReader group_reader_;
  FieldReader distinct_reader_;
  // By group: the row with the smallest ID so far, if the group's key does not give its value.
  std::vector<std::optional<RowLocation>> spelling_rows_;
  size_t step_count_ = 0;
};

}  // namespace

Status count_values(const IndexSnapshot& snapshot, const ShardStore& store, const SegmentRows& rows,
                    const proto::SelectRequest& request, TimePoint deadline,
                    proto::SelectResponse& response) {
  ValueCounter counter(request, deadline);
  Status status;
  for (size_t index = 0; const SegmentView& view : snapshot.get_segments()) {
    rows[index++].visit_rows([&](uint32_t row) {
      if (status && is_row_visible(view, row)) {
        status = counter.add_row(view, row);
      }
    });
    DRIFTLESS_RETURN_IF_ERROR(status);
  }
  DRIFTLESS_RETURN_IF_ERROR(counter.read_spellings(store));
  return counter.fill_response(response);
}

}  // namespace driftless
