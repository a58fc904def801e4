#include "replica/scan/entry_footprint.h"

#include <algorithm>
#include <array>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "common/passages/stored_text.h"
#include "proto/storage.pb.h"
#include "replication/batch_compression.h"
#include "replication/batch_passages.h"
#include "schema/document_attributes.h"

namespace driftless {
namespace {

bool has_only_known_fields(const proto::WriteBatch& write) {
  using Batch = proto::WriteBatch;
  constexpr std::array kKnownNumbers{Batch::kRequestIdFieldNumber,
                                     Batch::kSpacesFieldNumber,
                                     Batch::kMutationsFieldNumber,
                                     Batch::kCompressedFieldNumber,
                                     Batch::kDocumentsFieldNumber,
                                     Batch::kLineIndexesFieldNumber,
                                     Batch::kWallProtectionFieldNumber,
                                     Batch::kRecordsRefusalsFieldNumber,
                                     Batch::kSeparatesPlainPassagesFieldNumber};
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  Batch::GetReflection()->ListFields(write, &fields);
  return std::ranges::all_of(fields, [&](const google::protobuf::FieldDescriptor* field) {
    return std::ranges::count(kKnownNumbers, field->number()) != 0;
  });
}

}  // namespace

FootprintPointer EntryFootprint::compute(std::string_view payload) {
  proto::LogRecord record;
  if (!record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return nullptr;
  }
  auto footprint = std::make_shared<EntryFootprint>();
  if (record.has_epoch_floors()) {
    return footprint;
  }
  if (record.has_digest_update()) {
    footprint->updated_space_ = SpaceId{record.digest_update().space()};
    return footprint;
  }
  if (!record.has_write() || !has_only_known_fields(record.write()) ||
      !expand_batch(*record.mutable_write())) {
    return nullptr;
  }
  proto::WriteBatch& write = *record.mutable_write();
  for (const uint64_t space : write.spaces()) {
    footprint->spaces_.push_back(SpaceId{space});
  }
  for (const proto::Mutation& mutation : write.mutations()) {
    footprint->keys_.emplace_back(get_routing_key(mutation.id()));
    footprint->has_partial_document_ |= parse_passage_id(mutation.id()).has_value();
  }
  for (const proto::DocumentMutation& document : write.documents()) {
    footprint->keys_.push_back(document.id());
  }
  // The passages of a document usually follow each other.
  footprint->keys_.erase(std::ranges::unique(footprint->keys_).begin(), footprint->keys_.end());
  complete_document_passages(write);
  for (proto::Mutation* passage : list_batch_passages(write)) {
    if (!passage->is_delete()) {
      const ValueDigest text_digest = compute_value_digest(remove_margins(passage->text()));
      footprint->candidates_.push_back({std::move(*passage->mutable_id()),
                                        std::move(*passage->mutable_metadata()),
                                        std::move(*passage->mutable_text()),
                                        text_digest,

                                        {passage->code_digests().begin(), passage->code_digests().end()}});
    }
  }
  return footprint;
}

std::span<const DecodedPassage> EntryFootprint::find_vectors(SpaceId space, const SpaceScorer& scorer,
                                                             const CandidateEmbedder& embed) const {
  const MutexLock lock(mutex_);
  const auto [entry, is_new] = vectors_.try_emplace(space);
  if (!is_new) {
    return entry->second;
  }
  const auto space_index = static_cast<size_t>(std::ranges::find(spaces_, space) - spaces_.begin());
  std::vector<std::string_view> texts;
  std::vector<uint64_t> digests;
  for (const Candidate& candidate : candidates_) {
    if (space_index >= std::min(spaces_.size(), candidate.vector_digests.size())) {
      return {};
    }
    texts.push_back(candidate.text);
    digests.push_back(candidate.vector_digests[space_index]);
  }
  const Result<std::vector<EncodedVector>> vectors = embed(space, texts, digests);
  const auto has_logged_digest = [&](const EncodedVector& vector, const Candidate& candidate) {
    return compute_vector_digest(vector) == candidate.vector_digests[space_index];
  };
  if (vectors && std::ranges::equal(*vectors, candidates_, has_logged_digest)) {
    for (const EncodedVector& vector : *vectors) {
      scorer.decode_passage(vector, entry->second.emplace_back());
    }
  }
  return entry->second;
}

const std::vector<FieldAttributes>& EntryFootprint::get_attributes(size_t candidate_index) const {
  const MutexLock lock(mutex_);
  const auto [entry, is_new] = attributes_.try_emplace(candidate_index);
  if (is_new) {
    const Candidate& candidate = candidates_[candidate_index];
    entry->second = extract_passage_attributes(candidate.id, candidate.metadata);
  }
  return entry->second;
}

}  // namespace driftless
