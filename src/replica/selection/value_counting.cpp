#include "replica/selection/value_counting.h"

#include <map>
#include <set>

#include "common/json.h"
#include "common/passages/document_id.h"
#include "index/attributes/field_reader.h"
#include "index/store/segment.h"
#include "replica/selection/stored_passages.h"
#include "schema/attribute_layout.h"
#include "schema/value_tally.h"

namespace driftless {
namespace {

constexpr size_t kStepsPerClockRead = 4096;
// Their set then takes 150 MB.
constexpr size_t kMaxGroupedDocumentCount = 14'000'000;

Status check_deadline(TimePoint deadline) {
  return Clock::now() <= deadline
             ? Status()
             : make_error(ErrorCode::kOverloaded, "a node could not evaluate group_by and distinct in time");
}

RowId get_id(RowLocation location) {
  return location.segment->get_id(location.row);
}

// Calls visit(view, row) for those of the rows that are not deleted, until it fails.
template <typename Visitor>
Status visit_visible_rows(const IndexSnapshot& snapshot, const SegmentRows& rows, TimePoint deadline,
                          const Visitor& visit) {
  Status status;
  for (size_t index = 0; const SegmentView& view : snapshot.get_segments()) {
    rows[index++].visit_rows([&](uint32_t row) {
      if (status && is_row_visible(view, row)) {
        if (Status row_status = visit(view, row); !row_status) {
          status = std::move(row_status);
        }
      }
    });
    DRIFTLESS_RETURN_IF_ERROR(status ? check_deadline(deadline) : status);
  }
  return {};
}

// Returns the largest key of the request's page of groups, or empty if that is the last page.
Result<std::string> find_last_group_key(const IndexSnapshot& snapshot, const SegmentRows& rows,
                                        const proto::SelectRequest& request, TimePoint deadline) {
  const proto::GroupPage& page = request.group_page();
  std::set<std::string, std::less<>> keys;  // The smallest, up to one more than the page has.
  FieldReader reader(request.group_field(), [&](std::string_view key) {
    if (key > page.after_key() && (keys.size() <= page.limit() || key < *keys.rbegin()) &&
        keys.emplace(key).second && keys.size() > page.limit() + 1) {
      keys.erase(std::prev(keys.end()));
    }
    return FieldReader::kNoValue;
  });
  DRIFTLESS_RETURN_IF_ERROR(
      visit_visible_rows(snapshot, rows, deadline, [&](const SegmentView& view, uint32_t row) {
        return reader.read_row(*view.attributes, row).map([](bool /*has_other_values*/) {});
      }));
  return keys.size() > std::max(1U, page.limit()) ? *std::next(keys.rbegin()) : std::string();
}

// Numbers the documents that no other shard can count.
class DocumentNumbering {
 public:
  explicit DocumentNumbering(const proto::DocumentCounting& counting) {
    for (const std::string& key : counting.shared_keys()) {
      shared_ids_.insert(get_attribute_text(key));
    }
  }

  // Returns nothing for a plain passage, and for a document that has to be counted by its key.
  std::optional<uint32_t> number_document(RowLocation location) {
    const RowLocation previous = std::exchange(previous_location_, location);
    if (previous.segment == location.segment && previous.row + 1 == location.row &&
        location.segment->get_sequence().continues_previous_row(location.row)) {
      return number_;
    }
    const RowId id = location.segment->get_verified_id(location.row);
    const bool is_local =
        id.has_index() &&
        (shared_ids_.empty() || !shared_ids_.contains(absl::string_view(id.stem.data(), id.stem.size())));
    number_ =
        is_local ? std::optional(numbers_.try_emplace(id.stem, numbers_.size()).first->second) : std::nullopt;
    return number_;
  }

  size_t get_document_count() const { return numbers_.size(); }

 private:
  absl::flat_hash_set<std::string> shared_ids_;
  absl::flat_hash_map<std::string_view, uint32_t> numbers_;
  RowLocation previous_location_;
  std::optional<uint32_t> number_;  // Of previous_location_.
};

class ValueCounter {
 public:
  // last_group_key is a result of find_last_group_key().
  ValueCounter(const proto::SelectRequest& request, std::string_view last_group_key, TimePoint deadline)
      : grouping_(request.group_field()),
        after_group_key_(request.group_page().after_key()),
        last_group_key_(last_group_key),
        deadline_(deadline),
        group_reader_(request.group_field(), std::bind_front(&ValueCounter::add_group, this)),
        distinct_reader_(request.distinct_field(),
                         std::bind_front(&ValueTally::add_distinct_value, &tally_)) {
    if (request.has_document_counting()) {
      documents_.emplace(request.document_counting());
    }
  }

  Status add_row(const SegmentView& view, uint32_t row) {
    const RowLocation location{view.segment.get(), row};
    const std::optional<uint32_t> document =
        documents_ ? documents_->number_document(location) : std::nullopt;
    if (document && grouping_.get_field().empty()) {
      return {};
    }
    const Result<bool> has_other_groups = group_reader_.read_row(*view.attributes, row);
    DRIFTLESS_RETURN_IF_ERROR(has_other_groups);
    const Result<bool> has_other_values = document ? false : distinct_reader_.read_row(*view.attributes, row);
    DRIFTLESS_RETURN_IF_ERROR(has_other_values);
    const bool has_new_pairs =
        std::exchange(previous_document_, document) != document || *has_other_groups || *has_other_values;
    const auto values = document ? std::span<const uint32_t>() : std::span(distinct_reader_.get_values());
    for (const uint32_t group : group_reader_.get_values()) {
      ++tally_.get_group(group).passage_count;
      if (std::optional<RowLocation>& first_row = spelling_rows_[group];
          first_row && (first_row->segment == nullptr || get_id(location) < get_id(*first_row))) {
        first_row = location;
      }
      if (has_new_pairs) {
        DRIFTLESS_RETURN_IF_ERROR(add_to_group(group, document, values));
      }
    }
    return count_steps(1 + group_reader_.get_values().size() * std::max<size_t>(1, values.size()));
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
      message.set_document_count(group.document_count);
      message.mutable_distinct_indexes()->Assign(group.distinct_indexes.begin(),
                                                 group.distinct_indexes.end());
      message.set_value(std::move(group.value));
      message.set_spelling_id(std::move(group.spelling_id));
    }
    response.set_document_count(documents_ ? documents_->get_document_count() : 0);
    response.set_last_group_key(std::string(last_group_key_));
    response.mutable_distinct_keys()->Assign(tally_.get_distinct_keys().begin(),
                                             tally_.get_distinct_keys().end());
    return {};
  }

 private:
  Status add_to_group(uint32_t group, std::optional<uint32_t> document, std::span<const uint32_t> values) {
    if (document && grouped_documents_.emplace(group, *document).second) {
      ++tally_.get_group(group).document_count;
    }
    if (grouped_documents_.size() > kMaxGroupedDocumentCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the document counts of the groups add up to more than the limit of {} on one shard: "
                        "request the groups in smaller pages, with limit and cursor",
                        kMaxGroupedDocumentCount);
    }
    for (const uint32_t value : values) {
      DRIFTLESS_RETURN_IF_ERROR(tally_.add_value_to_group(group, value));
    }
    return {};
  }

  Result<uint32_t> add_group(std::string_view key) {
    if (key <= after_group_key_ || (!last_group_key_.empty() && key > last_group_key_)) {
      return FieldReader::kNoValue;
    }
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

  Status count_steps(size_t step_count) {
    step_count_ += step_count;
    if (step_count_ < kStepsPerClockRead) {
      return {};
    }
    step_count_ = 0;
    return check_deadline(deadline_);
  }

  const Grouping grouping_;
  const std::string_view after_group_key_;
  const std::string_view last_group_key_;
  const TimePoint deadline_;
  ValueTally tally_;
  FieldReader group_reader_;
  FieldReader distinct_reader_;
  std::optional<DocumentNumbering> documents_;
  std::optional<uint32_t> previous_document_;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> grouped_documents_;
  // By group: the row with the smallest ID so far, if the group's key does not give its value.
  std::vector<std::optional<RowLocation>> spelling_rows_;
  size_t step_count_ = 0;
};

}  // namespace

Status count_values(const IndexSnapshot& snapshot, const ShardStore& store, const SegmentRows& rows,
                    const proto::SelectRequest& request, TimePoint deadline,
                    proto::SelectResponse& response) {
  const Result<std::string> last_group_key =
      request.has_group_page() ? find_last_group_key(snapshot, rows, request, deadline) : std::string();
  DRIFTLESS_RETURN_IF_ERROR(last_group_key);
  ValueCounter counter(request, *last_group_key, deadline);
  DRIFTLESS_RETURN_IF_ERROR(
      visit_visible_rows(snapshot, rows, deadline,
                         [&](const SegmentView& view, uint32_t row) { return counter.add_row(view, row); }));
  DRIFTLESS_RETURN_IF_ERROR(counter.read_spellings(store));
  return counter.fill_response(response);
}

}  // namespace driftless
