#include "replication/document_field.h"

#include <algorithm>

#include "common/json.h"
#include "common/passages/document_id.h"

namespace driftless {
namespace {

constexpr std::string_view kRejectionMessage =
    "the first passage with the field document and an ID other than ID#N needs every shard";

bool is_plain_put_with_document_field(const proto::Mutation& mutation) {
  if (mutation.metadata().find(kDocumentField) == std::string::npos || parse_passage_id(mutation.id())) {
    return false;
  }
  const Result<boost::json::value> fields = parse_json(mutation.metadata());
  return fields && fields->is_object() && fields->get_object().contains(kDocumentField);
}

}  // namespace

Status check_document_field(const proto::WriteBatch& write, const proto::ShardState& state) {
  if (state.document_field_use() != proto::DOCUMENT_FIELD_SHARED &&
      std::ranges::any_of(write.mutations(), is_plain_put_with_document_field)) {
    return make_error(ErrorCode::kConflict, "{}", kRejectionMessage);
  }
  return {};
}

bool is_document_field_rejection(const Error& error) {
  return error.code == ErrorCode::kConflict && error.message.find(kRejectionMessage) != std::string::npos;
}

}  // namespace driftless
