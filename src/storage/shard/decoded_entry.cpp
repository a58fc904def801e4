#include "storage/shard/decoded_entry.h"

#include "common/hash.h"
#include "common/passages/stored_text.h"
#include "common/unknown_fields.h"
#include "replication/batch_compression.h"
#include "replication/batch_passages.h"

namespace driftless {

Result<DecodedEntry> decode_entry(const Tables& tables, std::string_view payload) {
  Result<proto::LogRecord> record = tables.parse_row<proto::LogRecord>(payload);
  DRIFTLESS_RETURN_IF_ERROR(record);
  DRIFTLESS_RETURN_IF_ERROR(check_fields_known(*record));
  DecodedEntry decoded{.record = std::move(*record)};
  if (decoded.record.has_legacy_write()) {
    DRIFTLESS_RETURN_IF_ERROR(expand_batch(*decoded.record.mutable_legacy_write()));
  } else if (decoded.record.has_write()) {
    DRIFTLESS_RETURN_IF_ERROR(expand_batch(*decoded.record.mutable_write()));
    complete_document_passages(*decoded.record.mutable_write());
  }
  for (const proto::Mutation* passage : list_batch_passages(decoded.get_write())) {
    decoded.text_hashes.push_back(hash_bytes(passage->text()));
    decoded.text_digests.push_back(compute_value_digest(remove_margins(passage->text())));
  }
  return decoded;
}

}  // namespace driftless
