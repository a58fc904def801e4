#include "gateway/documents/document_decision.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "access/declared_fields.h"
#include "access/file_line.h"
#include "access/wall_guard.h"
#include "common/json.h"
#include "common/passages/document_hash.h"
#include "common/passages/document_id.h"
#include "common/passages/document_limits.h"
#include "gateway/documents/metadata_hash.h"
#include "gateway/write/content_digest.h"
#include "schema/document_source.h"
#include "schema/passage.h"
#include "schema/schema.h"

namespace driftless {
namespace {

namespace json = boost::json;

// About what a passage's vector and rows take on a disk.
constexpr size_t kPassageOverheadBytes = 256;

// Puts may have left several sources, or removed one from some passages.
StoredDocument describe_source(std::string_view id, std::span<const std::string> metadata,
                               std::string_view line_metadata) {
  if (metadata.size() <= 1) {
    return {id, metadata.empty() ? std::nullopt : std::optional<std::string_view>(metadata.front())};
  }
  const std::string line_source = find_document_source(line_metadata);
  return {id, *std::ranges::max_element(metadata, {}, [&](const std::string& candidate) {
            const std::string source = find_document_source(candidate);
            return std::pair(!source.empty(), source == line_source);
          })};
}

// Returns the stored fields that named_metadata lacks. Fails unless each has one value throughout. A field
// that is absent has the value null.
Result<json::object> find_kept_fields(const json::object& named_metadata,
                                      std::span<const std::string> stored) {
  absl::flat_hash_set<std::string> named_fields;
  for (const json::key_value_pair& member : named_metadata) {
    named_fields.insert(encode_field(member.key()));
  }
  json::object kept_fields;
  for (const std::string& metadata : stored) {
    json::object fields = parse_metadata(metadata);
    for (const auto& [field, value] : fields) {
      if (!named_fields.contains(encode_field(field))) {
        kept_fields.emplace(field, &metadata == stored.data() ? value : json::value());
      }
    }
    for (const auto& [field, value] : kept_fields) {
      if (fields[field] != value) {
        return make_error(
            ErrorCode::kConflict,
            "the stored passages of the document differ in metadata.{}, which is {} and {}: give "
            "that field its new value, or null",
            abbreviate_text(field, 80), abbreviate_json(value), abbreviate_json(fields[field]));
      }
    }
  }
  return kept_fields;
}

// A load of release 0.3.0 writes no kContentField, and keeps that of a file's earlier bytes.
bool is_file_without_text_hash(std::string_view metadata) {
  const std::string digest = find_document_digest(metadata);
  json::object fields = parse_metadata(metadata);
  const std::span<const json::value> content = view_elements(fields[kContentField]);
  return !digest.empty() && (content.empty() || content.front() != json::value(get_bytes_digest(digest)));
}

Result<std::string> build_metadata(std::string_view line_metadata, std::string_view id,
                                   std::span<const std::string> stored) {
  json::object metadata = parse_metadata(line_metadata);
  if (const auto [member, is_added] = metadata.emplace(kDocumentField, id);
      !is_added && !has_document_field(id, line_metadata)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "metadata.document is {}, but that field holds the document's id: rename it",
                      abbreviate_json(member->value()));
  }
  if (!stored.empty()) {
    const Result<json::object> kept_fields = find_kept_fields(metadata, stored);
    DRIFTLESS_RETURN_IF_ERROR(kept_fields);
    metadata.insert(kept_fields->begin(), kept_fields->end());
    // Shards compare deleted metadata as text, so equal fields keep their order. In a file that 0.3.0 has
    // loaded, which records no hash of its text, the new order tells a sync that the text has been amended.
    if (!kept_fields->empty() && !is_file_without_text_hash(stored.front()) &&
        canonicalize_json(format_json(metadata)) == canonicalize_json(stored.front())) {
      return stored.front();
    }
  }
  std::string text = format_json(std::move(metadata));
  if (text.size() > kMaxMetadataBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "metadata has {} bytes with the field document and the stored fields, the limit is {}",
                      text.size(), kMaxMetadataBytes);
  }
  return text;
}

Status make_unrelated_passages_error(std::string_view id, const proto::DocumentState& stored) {
  uint32_t passage_count = 0;
  for (int bound = 0; bound + 1 < stored.index_bounds_size(); bound += 2) {
    passage_count += stored.index_bounds(bound + 1) - stored.index_bounds(bound);
  }
  return make_error(
      ErrorCode::kConflict,
      "the document \"{0}\" would replace {1} passages that were not written as a document, such as "
      "\"{0}#{2}\": choose another id, or delete them first",
      id, passage_count, stored.index_bounds(0));
}

uint64_t hash_replacement_texts(const proto::DocumentMutation& mutation) {
  std::vector<std::string> texts;
  for (const proto::Mutation& passage : mutation.replacement().passages()) {
    texts.push_back(passage.text());
  }
  return hash_document_texts(texts);
}

}  // namespace

void DocumentDecider::add_stored_document(std::string id, proto::DocumentState state) {
  Document& document = documents_[std::move(id)];
  document.metadata.assign(std::make_move_iterator(state.mutable_metadata()->begin()),
                           std::make_move_iterator(state.mutable_metadata()->end()));
  state.clear_metadata();
  document.stored = std::move(state);
}

LineDecision DocumentDecider::decide_line(DocumentLine line) {
  const std::string& id = line.ids[choose_id_index(line)];
  Document& document = documents_.at(id);
  Result<std::string> metadata = validate_line(line, id);
  const Result<size_t> excess_bytes = metadata.and_then(
      [&](const std::string& text) { return reserve_excess(line, id.size() + text.size(), text.size()); });
  proto::DocumentMutation& mutation = prepare_mutation(line, id);
  proto::DocumentLineOutcome& outcome = *mutation.add_lines();
  outcome.set_line_index(line.line_index);
  if (!excess_bytes) {
    outcome.set_error_code(static_cast<uint32_t>(excess_bytes.error().code));
    return {tl::unexpected(excess_bytes.error())};
  }
  outcome.set_passage_count(line.texts.size());
  document.is_changed = true;
  if (!line.texts.empty() || !document.metadata.empty()) {
    document.deleted_metadata =
        line.texts.empty() ? std::move(document.metadata) : std::vector<std::string>();
  }
  document.metadata.clear();
  mutation.mutable_removal();
  mutation.clear_deleted_index_bounds();
  for (const uint32_t bound : document.stored.index_bounds()) {
    mutation.add_deleted_index_bounds(std::max<uint32_t>(bound, line.texts.size()));
  }
  if (!line.texts.empty()) {
    proto::DocumentMutation::Replacement& replacement = *mutation.mutable_replacement();
    replacement.set_metadata(document.metadata.emplace_back(std::move(*metadata)));
    for (std::string& text : line.texts) {
      replacement.add_passages()->set_text(std::move(text));
    }
    document.is_written = true;
    // The shard sees only the last line's metadata, which need not repeat the record.
    if (const std::string& record = document.stored.deleted_wall_values(); !record.empty()) {
      proto::WallVerdict& verdict = *replacement.mutable_passages(0)->add_wall_verdicts();
      verdict.set_outcome(proto::WallVerdict::ADMITTED);
      verdict.set_deleted_wall_values(record);
    }
  }
  return {Status(), *excess_bytes};
}

Status DocumentDecider::check_line(const DocumentLine& line) const {
  return validate_line(line, line.ids[choose_id_index(line)]).map([](const std::string& /*metadata*/) {});
}

bool DocumentDecider::is_document_valid(const std::string& id, const Schema* schema) const {
  const Document& document = documents_.at(id);
  return !document.is_changed || document.metadata.empty() ||
         (schema != nullptr && schema->check_metadata(document.metadata.front()));
}

size_t DocumentDecider::choose_id_index(const DocumentLine& line) const {
  if (line.chosen_id_index || line.ids.size() == 1) {
    return line.chosen_id_index.value_or(0);
  }
  std::vector<StoredDocument> candidates;
  candidates.reserve(line.ids.size());
  for (const std::string& id : line.ids) {
    candidates.push_back(describe_source(id, documents_.at(id).metadata, line.metadata));
  }
  return find_target_index(line.metadata, candidates);
}

bool DocumentRules::is_caller_restricted() const {
  return wall_guard != nullptr && wall_guard->is_caller_restricted();
}

Result<std::string> DocumentDecider::validate_line(const DocumentLine& line, const std::string& id) const {
  if (rules_.is_cancellation) {
    return make_error(ErrorCode::kConflict, "the write with this Idempotency-Key is cancelled");
  }
  DRIFTLESS_RETURN_IF_ERROR(line.shard_refusal);
  const Document& document = documents_.at(id);
  if (rules_.is_caller_restricted() &&
      !std::ranges::all_of(document.metadata, std::bind_front(&WallGuard::may_change_passage,
                                                              rules_.wall_guard, format_passage_id({id})))) {
    return make_error(ErrorCode::kForbidden, "the API key may not change the document with this id");
  }
  if (line.texts.empty() && !line.amendment.has_condition() && !rules_.is_caller_restricted()) {
    return std::string();
  }
  if (!line.texts.empty() && !document.metadata.empty() &&
      std::ranges::none_of(document.metadata,
                           [&](const std::string& stored) { return has_document_field(id, stored); })) {
    DRIFTLESS_RETURN_IF_ERROR(make_unrelated_passages_error(id, document.stored));
  }
  if (document.stored.has_more_metadata() && !document.is_changed) {
    return make_error(
        ErrorCode::kConflict,
        "the stored passages of the document have too many different metadata to compare: delete "
        "them with the filter document=ID first");
  }
  DRIFTLESS_RETURN_IF_ERROR(check_hashes(line, id));
  if (line.texts.empty()) {
    return std::string();
  }
  if (const size_t id_bytes = format_passage_id({id, line.texts.size() - 1}).size(); id_bytes > kMaxIdBytes) {
    return make_error(ErrorCode::kInvalidArgument, "id has {} bytes with the suffix #{}, the limit is {}",
                      id_bytes, line.texts.size() - 1, kMaxIdBytes);
  }
  DRIFTLESS_RETURN_IF_ERROR(check_file(line, id));
  Result<std::string> metadata =
      build_metadata(line.amendment.keeps_metadata ? select_load_fields(line.metadata) : line.metadata, id,
                     get_base_metadata(line, id));
  if (!metadata || rules_.wall_guard == nullptr) {
    return metadata;
  }
  DRIFTLESS_RETURN_IF_ERROR(rules_.wall_guard->check_new_metadata(format_passage_id({id}), *metadata));
  Status status = check_replacement(line, id, *metadata);
  // A given base, or a document without a source, may have values that no update has set. Those are kept only
  // where they hide more.
  const bool keeps_updates =
      rules_.keeps_later_walls && !line.amendment.base_metadata && !find_document_load(line.metadata).empty();
  if ((!status || keeps_updates) && rules_.keeps_later_walls && !line.amendment.keeps_metadata &&
      !get_base_metadata(line, id).empty() && is_file_line(line.has_id_list, line.metadata)) {
    if (Result<std::string> kept_metadata = keep_later_walls(line, id, *metadata)) {
      metadata = std::move(kept_metadata);
      status = {};
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(status);
  DRIFTLESS_RETURN_IF_ERROR(check_deleted_walls(id, *metadata));
  return metadata;
}

Status DocumentDecider::check_hashes(const DocumentLine& line, const std::string& id) const {
  const Document& document = documents_.at(id);
  const LineAmendment& expected = line.amendment;
  const bool is_absent = document.metadata.empty();
  if (!expected.has_condition() || (is_absent && line.texts.empty())) {
    return {};
  }
  const bool has_other_metadata =
      expected.metadata_hash &&
      *expected.metadata_hash !=
          (is_absent ? "" : compute_metadata_hash(document.metadata, rules_.wall_guard));
  const bool has_other_text =
      expected.text_hash &&
      (document.is_changed || *expected.text_hash != format_text_hash(document.stored.text_hash()));
  if (has_other_metadata || has_other_text) {
    return make_error(
        ErrorCode::kConflict,
        "{} is outdated: the document was not {}, because its {} has changed since it was listed",
        kMetadataHashField, line.texts.empty() ? "deleted" : "written",
        has_other_metadata ? "metadata or a wall on its ID" : "text");
  }
  return {};
}

std::span<const std::string> DocumentDecider::get_base_metadata(const DocumentLine& line,
                                                                const std::string& id) const {
  const std::optional<std::string>& base = line.amendment.base_metadata;
  return base ? std::span(&*base, 1) : std::span<const std::string>(documents_.at(id).metadata);
}

Status DocumentDecider::check_replacement(const DocumentLine& line, const std::string& id,
                                          std::string_view metadata) const {
  if (const std::optional<std::string>& base = line.amendment.base_metadata) {
    DRIFTLESS_RETURN_IF_ERROR(rules_.wall_guard->check_replacement(format_passage_id({id}), *base, metadata));
  }
  for (const std::string& stored : documents_.at(id).metadata) {
    DRIFTLESS_RETURN_IF_ERROR(
        rules_.wall_guard->check_replacement(format_passage_id({id}), stored, metadata));
  }
  return {};
}

Result<std::string> DocumentDecider::keep_later_walls(const DocumentLine& line, const std::string& id,
                                                      std::string_view declared_metadata) const {
  WallGuard& guard = *rules_.wall_guard;
  const std::span<const std::string> stored = get_base_metadata(line, id);
  Result<std::string> metadata =
      build_metadata(remove_recorded_wall_fields(find_document_digest(stored.front()), line.metadata,
                                                 guard.get_wall_fields()),
                     id, stored);
  DRIFTLESS_RETURN_IF_ERROR(metadata);
  DRIFTLESS_RETURN_IF_ERROR(guard.check_new_metadata(format_passage_id({id}), *metadata));
  DRIFTLESS_RETURN_IF_ERROR(guard.check_replacement(format_passage_id({id}), declared_metadata, *metadata));
  DRIFTLESS_RETURN_IF_ERROR(check_replacement(line, id, *metadata));
  return metadata;
}

Status DocumentDecider::check_deleted_walls(const std::string& id, std::string_view metadata) const {
  const Document& document = documents_.at(id);
  WallGuard& guard = *rules_.wall_guard;
  for (const std::string& deleted : document.deleted_metadata) {
    DRIFTLESS_RETURN_IF_ERROR(has_delete_mark(deleted)
                                  ? Status()
                                  : guard.check_replacement(format_passage_id({id}), deleted, metadata));
  }
  return document.is_written ? Status()
                             : guard.check_creation(id, document.stored.deleted_wall_values(), metadata);
}

bool DocumentDecider::compares_text(const DocumentLine& line, const std::string& id) const {
  return !rules_.allows_source_change &&
         needs_text_comparison(describe_source(id, documents_.at(id).metadata, line.metadata)) &&
         is_file_line(line.has_id_list, line.metadata);
}

Status DocumentDecider::check_file(const DocumentLine& line, const std::string& id) const {
  if (!is_file_line(line.has_id_list, line.metadata)) {
    return {};
  }
  const Document& document = documents_.at(id);
  if (!rules_.allows_source_change) {
    const bool has_same_text =
        compares_text(line, id) &&
        hash_document_texts(line.texts) ==
            (document.is_changed ? hash_replacement_texts(mutations_[document.mutation_index.value()])
                                 : document.stored.text_hash());
    DRIFTLESS_RETURN_IF_ERROR(check_same_file(line.metadata, line.ids.size(),
                                              describe_source(id, document.metadata, line.metadata),
                                              has_same_text));
  }
  DRIFTLESS_RETURN_IF_ERROR(rules_.schema ? check_declared_fields(line.metadata, *rules_.schema) : Status());
  return rules_.wall_guard != nullptr ? rules_.wall_guard->check_file_fields(line.metadata) : Status();
}

Result<size_t> DocumentDecider::reserve_excess(const DocumentLine& line, size_t repeated_bytes,
                                               size_t metadata_bytes) {
  if (line.texts.size() * repeated_bytes > kMaxRepeatedBytes) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "id and metadata have {} bytes, which is {} bytes for the {} passages; the limit is {} (128 MiB): "
        "shorten the metadata, or divide the document",
        repeated_bytes, line.texts.size() * repeated_bytes, line.texts.size(), kMaxRepeatedBytes);
  }
  size_t input_bytes = metadata_bytes;
  for (const std::string& text : line.texts) {
    input_bytes += text.size();
  }
  const size_t stored_bytes = line.texts.size() * (repeated_bytes + kPassageOverheadBytes);
  const size_t excess_bytes = stored_bytes - std::min(stored_bytes, kMaxExpansionFactor * input_bytes);
  if (excess_bytes > remaining_excess_bytes_) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "metadata has {} bytes and is stored with each of {} passages, which takes {} bytes; the limit "
        "is {} times the document's {} bytes, plus 16 MiB for each request: shorten the metadata{}",
        metadata_bytes, line.texts.size(), stored_bytes, kMaxExpansionFactor, input_bytes,
        excess_bytes > kMaxExcessBytes ? "" : ", or send the document alone");
  }
  remaining_excess_bytes_ -= excess_bytes;
  return excess_bytes;
}

proto::DocumentMutation& DocumentDecider::prepare_mutation(const DocumentLine& line, const std::string& id) {
  Document& document = documents_.at(id);
  if (!document.mutation_index) {
    document.mutation_index = mutations_.size();
    mutations_.emplace_back().set_id(id);
  }
  proto::DocumentMutation& mutation = mutations_[*document.mutation_index];
  const bool is_plain_delete = line.texts.empty() && line.ids.size() == 1 &&
                               !line.amendment.has_condition() && !rules_.is_caller_restricted();
  const bool depends_on_stored_state =
      !document.is_changed || (rules_.wall_guard != nullptr && document.metadata.empty());
  if (depends_on_stored_state && !is_plain_delete && !rules_.is_cancellation) {
    mutation.set_expected_metadata_digest(document.stored.metadata_digest());
    if (line.amendment.text_hash || compares_text(line, id)) {
      mutation.set_expected_text_hash(document.stored.text_hash());
    }
  }
  return mutation;
}

}  // namespace driftless
