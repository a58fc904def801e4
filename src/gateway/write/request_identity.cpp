#include "gateway/write/request_identity.h"

#include <algorithm>
#include <map>

#include "common/hash.h"
#include "common/json.h"
#include "gateway/write/content_digest.h"

namespace driftless {
namespace {

uint64_t hash_line(const ReleasedLine& line, std::string_view metadata, std::string_view condition,
                   uint64_t seed) {
  const uint64_t hash = hash_bytes(metadata, hash_bytes(line.text, hash_bytes(line.id, seed)));
  return condition.empty() ? hash : hash_bytes(condition, hash);
}

// Whether this release may store fields of the line that the earlier ones ignored.
bool has_ignored_fields(std::string_view text, const ReleasedLine& line) {
  return line.is_reply && !parse_passage_line(text, {.date_order = DateOrderRules{DateOrder::kKeep}})
                               .map([](const PassageLine& parsed) { return parsed.is_reply; })
                               .value_or(false);
}

// Returns the same string for lines with the same content.
std::string describe_line(std::string_view text, const std::optional<ReleasedLine>& line,
                          const DateOrderRules& date_order) {
  if (!line) {
    return "line " + canonicalize_json(text);
  }
  // 5c69bda kept every value as it was sent, so its form differs from the line only in JSON syntax.
  const std::optional<std::string>& sent_metadata = line->metadata[kRelease5c69bda];
  if (!sent_metadata || has_ignored_fields(text, *line)) {
    const auto parse_values = [&](const DateOrderRules& rules) {
      return parse_passage_body(line->id, text, {.date_order = rules}).map([](const Passage& passage) {
        return passage.metadata;
      });
    };
    return "line " + canonicalize_json(text) + describe_date_order_effect(date_order, parse_values);
  }
  const auto parse_values = [&](const DateOrderRules& rules) {
    return parse_json(*sent_metadata).and_then([&](const boost::json::value& metadata) {
      return serialize_metadata(metadata, rules);
    });
  };
  return fmt::format("{} {} {}{}{}{}", line->id.size(), line->text.size(), line->id, line->text,
                     canonicalize_json(*sent_metadata), describe_date_order_effect(date_order, parse_values));
}

bool is_placeholder(const proto::Mutation& mutation) {
  return mutation.is_delete() && mutation.condition().if_match().matches_any() &&
         mutation.condition().if_none_match().matches_any();
}

// No passage satisfies an empty matcher. Unlike a placeholder, the result always needs the shard.
void cancel_mutation(proto::Mutation& mutation) {
  replace_by_placeholder(mutation);
  mutation.mutable_condition()->mutable_if_match()->Clear();
}

}  // namespace

void add_placeholder(proto::WriteBatch& batch, std::string id) {
  proto::Mutation& mutation = *batch.add_mutations();
  mutation.set_id(std::move(id));
  replace_by_placeholder(mutation);
}

void replace_by_placeholder(proto::Mutation& mutation) {
  mutation.clear_text();
  mutation.clear_metadata();
  mutation.set_is_delete(true);
  // No passage is both present and absent.
  mutation.mutable_condition()->mutable_if_match()->set_matches_any(true);
  mutation.mutable_condition()->mutable_if_none_match()->set_matches_any(true);
}

bool needs_shard(const proto::WriteBatch& batch) {
  return !batch.earlier_batches().empty() || !std::ranges::all_of(batch.mutations(), is_placeholder);
}

Result<RequestIdentity> RequestIdentity::create(const WriteOrigin& origin, uint32_t shard_count) {
  RequestIdentity identity(origin);
  // 183e2a3 read only the first line of the header.
  Result<DateOrderRules> date_order =
      parse_date_order(origin.date_order_lines.empty() ? "" : origin.date_order_lines.front());
  DRIFTLESS_RETURN_IF_ERROR(date_order);
  identity.released_date_order_ = std::move(*date_order);
  identity.released_date_order_.value_rules = ValueRules::kVersion3;
  identity.shard_count_ = shard_count;
  for (size_t release = 0; release < kReleaseCount; ++release) {
    auto filter = parse_released_filter(origin.caller.mandatory_filter, static_cast<ValueRules>(release + 1));
    DRIFTLESS_RETURN_IF_ERROR(filter);
    identity.plans_[release].mandatory_filter = std::move(*filter);
    identity.plans_[release].batches.resize(shard_count);
  }
  return identity;
}

std::optional<IdentifiedLine> RequestIdentity::add_bulk_line(const InputLine& input) {
  std::optional<ReleasedLine> line = parse_released_line(input.text, "", released_date_order_);
  add_line(input, line, "");
  if (!line) {
    return std::nullopt;
  }
  const std::optional<std::string>& metadata = line->metadata[kRelease5c69bda];
  const size_t payload_bytes = line->id.size() + line->text.size() + (metadata ? metadata->size() : 0);
  return IdentifiedLine{std::move(line->id), payload_bytes};
}

void RequestIdentity::add_passage_request(const ApiRequest& request, const proto::WriteCondition& condition) {
  const std::string& id = request.path_parameter;
  extend_digest(request_digest_, id);
  extend_digest(request_digest_, condition.SerializeAsString());
  add_line({.text = request.http.body},
           request.http.method == "DELETE" ? ReleasedLine{id}
                                           : parse_released_line(request.http.body, id, released_date_order_),
           condition.SerializeAsString());
}

void RequestIdentity::add_line(const InputLine& input, const std::optional<ReleasedLine>& line,
                               std::string_view condition) {
  const std::optional<std::string> refused;
  extend_digest(request_digest_, describe_line(input.text, line, origin_.date_order));
  LinePositions& positions = lines_.emplace_back(
      LinePositions{input.number, line ? compute_shard(line->id, shard_count_) : ShardId{}});
  for (size_t release = 0; release < kReleaseCount; ++release) {
    ReleasedPlan& plan = plans_[release];
    const std::optional<std::string>& metadata = line ? line->metadata[release] : refused;
    if (!line || !metadata || (!line->text.empty() && !plan.mandatory_filter.matches(*metadata))) {
      plan.request_hash = hash_bytes(input.text, plan.request_hash);
      continue;
    }
    std::vector<ReleasedBatch>& batches = plan.batches[to_underlying(positions.shard)];
    if (batches.empty() || is_batch_full(batches.back().mutation_count, batches.back().payload_bytes)) {
      batches.emplace_back();
    }
    ReleasedBatch& batch = batches.back();
    positions.positions[release] = {static_cast<uint32_t>(batches.size() - 1), batch.mutation_count++};
    batch.payload_bytes += line->id.size() + line->text.size() + metadata->size();
    // 41f7d39 hashed each batch by itself, and ignored conditions.
    if (release == kRelease41f7d39) {
      batch.content_hash = hash_line(*line, *metadata, "", batch.content_hash);
    } else {
      plan.request_hash = hash_line(*line, *metadata, condition, plan.request_hash);
    }
  }
}

std::string RequestIdentity::compute_request_id(size_t batch_index, std::string_view content) const {
  const std::string& key_name = origin_.caller.key_name;
  return compute_sha256(fmt::format("{} {} {} {}{}", batch_index, content, key_name.size(), key_name,
                                    origin_.idempotency_key))
      .substr(0, kRequestIdBytes);
}

void RequestIdentity::set_request_ids(proto::WriteBatch& batch, size_t batch_index,
                                      std::span<const uint64_t> line_numbers) const {
  batch.set_request_id(compute_request_id(batch_index, encode_hex(request_digest_)));
  batch.set_request_id_covers_content(true);
  if (origin_.is_cancellation) {
    std::ranges::for_each(*batch.mutable_mutations(), cancel_mutation);
  }
  // By batch index and hash. Releases that agree in both have sent the same batch.
  std::map<std::pair<uint32_t, uint64_t>, proto::EarlierBatch> earlier_batches;
  for (uint32_t index = 0; index < line_numbers.size(); ++index) {
    const LinePositions& line =
        *std::ranges::lower_bound(lines_, line_numbers[index], {}, &LinePositions::line_number);
    for (size_t release = 0; release < kReleaseCount; ++release) {
      const std::optional<BatchPosition>& position = line.positions[release];
      if (!position) {
        continue;
      }
      const ReleasedPlan& plan = plans_[release];
      const uint64_t hash = release == kRelease41f7d39
                                ? plan.batches[to_underlying(line.shard)][position->batch_index].content_hash
                                : plan.request_hash;
      proto::EarlierBatch& earlier = earlier_batches[{position->batch_index, hash}];
      if (earlier.mutation_indexes().empty() || *earlier.mutation_indexes().rbegin() != index) {
        earlier.add_mutation_indexes(index);
        earlier.add_earlier_indexes(position->mutation_index);
      }
    }
  }
  for (auto& [key, earlier] : earlier_batches) {
    earlier.set_request_id(compute_request_id(key.first, std::to_string(key.second)));
    *batch.add_earlier_batches() = std::move(earlier);
  }
}

}  // namespace driftless
