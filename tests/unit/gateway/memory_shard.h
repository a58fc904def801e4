// The applied state of a shard in memory, for the simulation of changes by filter.
#pragma once

#include <map>
#include <set>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "schema/schema_state.h"
#include "storage/changes/change_applier.h"
#include "storage/shard_store.h"

namespace driftless {

// A copy is a snapshot. A passage's text is its ID.
class MemoryShard final : public ShardView {
 public:
  // Returns the rejection, if any. A write has only mutations, or one document.
  std::optional<Error> apply_record(proto::LogRecord record, ChangeCache& cache) {
    state_.set_applied_position(state_.applied_position() + 1);
    if (record.has_filter_change()) {
      return apply_change(*record.mutable_filter_change(), cache);
    }
    if (record.has_schema_change()) {
      schema_ = record.schema_change().copy();
      state_.set_schema_revision(state_.schema_revision() + 1);
      return std::nullopt;
    }
    std::optional<Error> rejection = admit_write(*this, cache, state_, record.write()).value();
    if (!rejection) {
      const std::map<std::string, PassageRecord> previous_records = records_;
      apply_write(record.write());
      std::vector<PassageChange> changes;
      for (const auto& [id, previous] : previous_records) {
        if (const auto found = records_.find(id);
            found == records_.end() || found->second.version != previous.version) {
          changes.push_back({previous});
        }
      }
      DRIFTLESS_CHECK(count_replaced_matches(*this, cache, state_, changes));
    }
    return rejection;
  }

  const std::map<std::string, PassageRecord>& get_records() const { return records_; }
  size_t get_definition_count() const { return definitions_.size(); }
  size_t get_document_read_count() const { return document_read_count_; }
  void set_damaged_ids(std::set<std::string> ids) { damaged_ids_ = std::move(ids); }
  const proto::ShardState& get_state() const override { return state_; }

  Result<std::vector<PassageRecord>> read_document_records(std::string_view passage_id) const override {
    ++document_read_count_;
    return list_document_records(passage_id);
  }

  Result<Version> read_document_version(std::string_view passage_id) const override {
    const std::vector<PassageRecord> records = list_document_records(passage_id);
    return records.empty() ? 0 : std::ranges::max(records, {}, &PassageRecord::version).version;
  }

  Result<proto::FilterChangeOutcome> read_change_outcome(std::string_view change_id) const override {
    const auto found = outcomes_.find(std::string(change_id));
    return found == outcomes_.end() ? proto::FilterChangeOutcome() : found->second;
  }

  Result<proto::FilterChangeDefinition> read_change_definition(std::string_view change_id) const override {
    return definitions_.at(std::string(change_id));
  }

  Result<proto::SchemaState> read_schema() const override { return schema_; }

  Result<std::optional<PassageRecord>> find_record(Version version) const override {
    for (const auto& [id, record] : records_) {
      if (record.version == version) {
        return record;
      }
    }
    return std::nullopt;
  }

  Status visit_records(VersionRange range, Callback<bool(PassageRecord&)> visitor) const override {
    for (Version version = range.begin; version < range.end && version <= state_.last_version(); ++version) {
      if (std::optional<PassageRecord> record = find_record(version).value(); record && !visitor(*record)) {
        break;
      }
    }
    return {};
  }

  Result<std::vector<std::string>> read_texts(std::span<const PassageRecord> records) const override {
    std::vector<std::string> texts;
    for (const PassageRecord& record : records) {
      if (damaged_ids_.contains(record.id)) {
        return make_error(ErrorCode::kUnavailable, "the text of {} is damaged", record.id);
      }
      texts.push_back(record.id);
    }
    return texts;
  }

 private:
  std::vector<PassageRecord> list_document_records(std::string_view passage_id) const {
    std::vector<PassageRecord> records;
    for (const auto& [id, record] : records_) {
      if (get_routing_key(id) == get_routing_key(passage_id) &&
          parse_passage_id(id).has_value() == parse_passage_id(passage_id).has_value()) {
        records.push_back(record);
      }
    }
    return records;
  }

  static tl::unexpected<Error> make_unused_error() {
    return make_error(ErrorCode::kInternal, "changes by filter do not use this read");
  }

  Result<std::optional<PassageRecord>> find_record(std::string_view /*id*/) const override {
    return make_unused_error();
  }
  Result<proto::DocumentRow> find_document_row(std::string_view /*document_id*/) const override {
    return make_unused_error();
  }
  Result<std::vector<std::string>> read_unfinished_documents() const override { return make_unused_error(); }
  Result<std::optional<StoredVector>> find_vector(SpaceId /*space*/, Version /*version*/) const override {
    return make_unused_error();
  }
  Status visit_vectors(SpaceId /*space*/, VersionRange /*range*/,
                       Callback<bool(PassageRecord&, const StoredVector*)> /*visitor*/) const override {
    return make_unused_error();
  }
  Status visit_stored_vectors(SpaceId /*space*/, VersionRange /*range*/,
                              Callback<void(const StoredVector&) const> /*visitor*/) const override {
    return make_unused_error();
  }
  Status visit_texts(VersionRange /*range*/,
                     Callback<bool(PassageRecord&, std::string_view)> /*visitor*/) const override {
    return make_unused_error();
  }

  std::optional<Error> apply_change(proto::FilterChangeRecord& record, ChangeCache& cache) {
    const ChangeEffects effects = apply_filter_change(*this, cache, state_, record).value();
    for (const auto& [previous, current, text] : effects.changes) {
      DRIFTLESS_CHECK(previous && records_.erase(previous->id) == 1);
      if (current) {
        DRIFTLESS_CHECK(text == current->id);
        records_[current->id] = *current;
      }
    }
    if (effects.outcome) {
      outcomes_[record.change_id()] = *effects.outcome;
    }
    if (effects.added_definition != nullptr) {
      definitions_[record.change_id()] = *effects.added_definition;
    }
    if (effects.removes_definition) {
      definitions_.erase(record.change_id());
    }
    return effects.rejection;
  }

  void apply_write(const proto::WriteBatch& write) {
    for (const proto::Mutation& mutation : write.mutations()) {
      put_passage(mutation.id(), mutation.metadata());
      if (mutation.is_delete()) {
        records_.erase(mutation.id());
      }
    }
    for (const proto::DocumentMutation& document : write.documents()) {
      state_.set_last_version(state_.last_version() + 1);
      std::erase_if(records_,
                    [&](const auto& entry) { return entry.first.starts_with(document.id() + '#'); });
      for (int index = 0; index < document.replacement().passages_size(); ++index) {
        put_passage(fmt::format("{}#{}", document.id(), index), document.replacement().metadata());
      }
    }
  }

  void put_passage(const std::string& id, const std::string& metadata) {
    state_.set_last_version(state_.last_version() + 1);
    records_[id] = {state_.last_version(), id, metadata, hash_bytes(id)};
  }

  proto::ShardState state_;
  std::map<std::string, PassageRecord> records_;
  std::map<std::string, proto::FilterChangeOutcome> outcomes_;
  std::map<std::string, proto::FilterChangeDefinition> definitions_;
  proto::SchemaState schema_;
  std::set<std::string> damaged_ids_;
  mutable size_t document_read_count_ = 0;
};

// Returns an entry that makes the declaration of field as a date pending, or with an empty field ends that.
inline proto::LogRecord make_pending_declaration(const std::string& field) {
  proto::LogRecord record;
  proto::SchemaState& schema = *record.mutable_schema_change()->mutable_copy();
  if (!field.empty()) {
    schema.mutable_pending()->set_field(field);
    schema.mutable_pending()->set_type("date");
  }
  return record;
}

}  // namespace driftless
