#include "gateway/documents/hidden_documents.h"

#include <map>

#include "common/passages/document_id.h"
#include "gateway/documents/document_change.h"
#include "gateway/selection/document_selection.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/request_identity.h"

namespace driftless {
namespace {

struct WrittenDocuments {
  Filter mandatory_filter;
  std::vector<std::string> ids;
  std::vector<std::vector<size_t>> mutation_indexes;  // Parallel to ids.
};

Result<WrittenDocuments> list_written_documents(const Caller& caller,
                                                std::span<proto::Mutation* const> mutations) {
  std::map<std::string_view, std::vector<size_t>> indexes_by_id;
  for (size_t index = 0; index < mutations.size(); ++index) {
    if (const std::optional<PassageLocation> location = parse_passage_id(mutations[index]->id())) {
      indexes_by_id[location->document_id].push_back(index);
    }
  }
  return parse_filter_text(indexes_by_id.empty() ? "" : caller.mandatory_filter).map([&](Filter filter) {
    WrittenDocuments documents{std::move(filter)};
    for (auto& [id, indexes] : indexes_by_id) {
      documents.ids.emplace_back(id);
      documents.mutation_indexes.push_back(std::move(indexes));
    }
    return documents;
  });
}

// What the passages of one document show that have the same metadata.
struct PassageFacts {
  size_t document_index = 0;
  bool has_document_field = false;
  bool is_hidden = false;
};

std::vector<PassageFacts> inspect_page(const proto::DocumentResponse& page,
                                       const WrittenDocuments& documents) {
  std::vector<PassageFacts> facts;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> inspected;
  for (const proto::DocumentPassage& passage : page.passages()) {
    if (inspected.emplace(passage.document_index(), passage.metadata_index()).second) {
      const std::string& metadata = page.metadata(static_cast<int>(passage.metadata_index()));
      facts.push_back({passage.document_index(),
                       has_document_field(documents.ids[passage.document_index()], metadata),
                       !check_metadata_visible(metadata, documents.mandatory_filter)});
    }
  }
  return facts;
}

}  // namespace

Task<Status> refuse_hidden_documents(const GatewayContext& context, const Caller& caller,
                                     std::span<proto::Mutation* const> mutations) {
  if (caller.mandatory_filter.empty()) {
    co_return Status();
  }
  const Result<WrittenDocuments> documents =
      co_await run_sized_work(context, mutations.size() * kMaxIdBytes + caller.mandatory_filter.size(),
                              [&] { return list_written_documents(caller, mutations); });
  if (!documents) {
    co_return tl::unexpected(documents.error());
  }
  // IDs such as invoice#1041 may name unrelated passages, which no document write would replace.
  std::vector<bool> is_document(documents->ids.size());
  std::vector<bool> is_hidden(documents->ids.size());
  const DocumentPageVisitor add_page = [&](const proto::DocumentResponse& page) -> Task<Status> {
    const std::vector<PassageFacts> page_facts =
        co_await run_sized_work(context, page.ByteSizeLong(), [&] { return inspect_page(page, *documents); });
    for (const PassageFacts& facts : page_facts) {
      is_document[facts.document_index] = is_document[facts.document_index] || facts.has_document_field;
      is_hidden[facts.document_index] = is_hidden[facts.document_index] || facts.is_hidden;
    }
    co_return Status();
  };
  const ShardVisitor read_shard = [&](ShardId shard) {
    return visit_document_passages(context, shard, documents->ids, add_page, &is_document);
  };
  if (const Status status = co_await visit_shards(context, kMaxConcurrentReadCount, read_shard); !status) {
    co_return tl::unexpected(status.error());
  }
  for (size_t document_index = 0; document_index < documents->ids.size(); ++document_index) {
    for (const size_t index : documents->mutation_indexes[document_index]) {
      if (is_document[document_index] && is_hidden[document_index]) {
        replace_by_placeholder(*mutations[index]);
        mutations[index]->set_is_document_hidden(true);
      }
    }
  }
  co_return Status();
}

Task<Status> refuse_hidden_documents(const GatewayContext& context, const Caller& caller, BulkPlan& plan) {
  std::vector<proto::Mutation*> mutations;
  for (std::vector<BulkBatch>& batches : plan.batches) {
    for (BulkBatch& batch : batches) {
      auto& batch_mutations = *batch.batch.mutable_mutations();
      mutations.insert(mutations.end(), batch_mutations.pointer_begin(), batch_mutations.pointer_end());
    }
  }
  co_return co_await refuse_hidden_documents(context, caller, mutations);
}

}  // namespace driftless
