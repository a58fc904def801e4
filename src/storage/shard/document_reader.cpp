#include "storage/shard/document_reader.h"

#include "common/passages/document_id.h"
#include "storage/shard/change_rows.h"
#include "storage/shard/store_rows.h"
#include "storage/tables/row_cursor.h"

namespace driftless {
namespace {

// About the size of a serialized DocumentPassage.
constexpr size_t kPassageBytes = 32;

class DocumentReader {
 public:
  DocumentReader(const Tables& tables, ShardId shard, size_t max_bytes)
      : tables_(tables), shard_(shard), max_bytes_(max_bytes) {}

  Result<proto::DocumentResponse> read_documents(const proto::DocumentRequest& request) && {
    Result<proto::ChangeState> state = read_change_rows(tables_, shard_, request.state(), snapshot_.get());
    DRIFTLESS_RETURN_IF_ERROR(state);
    *response_.mutable_state() = std::move(*state);
    for (int index = 0; index < request.document_ids_size() && !response_.is_truncated(); ++index) {
      DRIFTLESS_RETURN_IF_ERROR(read_document(index, request.document_ids(index),
                                              index == 0 ? request.after_id() : std::string_view()));
    }
    for (const std::string& id : request.passage_ids()) {
      const Result<std::optional<PassageRecord>> found = reader_.find_record(id);
      DRIFTLESS_RETURN_IF_ERROR(found);
      const std::optional<PassageRecord>& record = *found;
      response_.add_passage_metadata(!record ? "" : record->metadata.empty() ? "{}" : record->metadata);
    }
    return std::move(response_);
  }

 private:
  Status read_document(uint32_t document_index, std::string_view document_id, std::string_view after_id) {
    const Key begin =
        after_id.empty() ? Key(shard_).append(document_id).append("#0") : Key(shard_).append(after_id);
    const Key end = Key(shard_).append(document_id).append("#9").get_prefix_end();
    const size_t prefix_bytes = Key(shard_).view().size();
    Status status;
    DRIFTLESS_RETURN_IF_ERROR(scanner_.visit_keys(begin, end, [&](std::string_view key) {
      const std::string_view id = key.substr(prefix_bytes);
      // The range also holds the passages of a document such as "ID#1".
      if (const auto location = parse_passage_id(id);
          location && location->document_id == document_id && id != after_id) {
        status = add_passage(id, document_index, location->index);
      }
      return status && !response_.is_truncated();
    }));
    return status;
  }

  Status add_passage(std::string_view id, uint32_t document_index, uint64_t passage_index) {
    Result<std::optional<PassageRecord>> record = reader_.find_record(id);
    DRIFTLESS_RETURN_IF_ERROR(record);
    if (!*record) {
      return {};
    }
    if (response_.metadata().empty() || *response_.metadata().rbegin() != (*record)->metadata) {
      size_bytes_ += (*record)->metadata.size();
      response_.add_metadata(std::move((*record)->metadata));
    }
    proto::DocumentPassage& passage = *response_.add_passages();
    passage.set_document_index(document_index);
    passage.set_passage_index(passage_index);
    passage.set_version((*record)->version);
    passage.set_metadata_index(response_.metadata_size() - 1);
    passage.set_text_digest(encode_value_digest((*record)->get_indexed_text_digest()));
    size_bytes_ += kPassageBytes;
    response_.set_is_truncated(size_bytes_ >= max_bytes_);
    return {};
  }

  const Tables& tables_;
  const ShardId shard_;
  const size_t max_bytes_;
  const PinnedSnapshot snapshot_{tables_, get_stripe(Table::kIds, Key(shard_).view())};
  const StoreReader reader_{tables_, shard_, snapshot_.get()};
  KeyScanner scanner_{tables_, Table::kIds, snapshot_.get()};
  proto::DocumentResponse response_;
  size_t size_bytes_ = 0;
};

}  // namespace

Result<proto::DocumentResponse> read_document_passages(const Tables& tables, ShardId shard,
                                                       const proto::DocumentRequest& request,
                                                       size_t max_bytes) {
  return DocumentReader(tables, shard, max_bytes).read_documents(request);
}

}  // namespace driftless
