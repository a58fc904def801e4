#include "storage/texts/text_block.h"

#include <algorithm>

#include "replication/batch_passages.h"
#include "storage/shard/decoded_entry.h"

namespace driftless {
namespace {

// Enough for the unfinished packs of about 20 shards.
constexpr size_t kMaxTotalBytes = size_t{128} << 20;

std::atomic<size_t> total_bytes = 0;

}  // namespace

std::string encode_text_row(const PassageRecord& record, const std::string& text) {
  thread_local proto::StoredPassage passage;
  passage.set_id(record.id);
  passage.set_version(record.version);
  passage.set_text(text);
  passage.set_metadata(record.metadata);
  return passage.SerializeAsString();
}

TextBlock::~TextBlock() {
  total_bytes -= size_bytes_;
}

bool TextBlock::has_free_memory() {
  return total_bytes < kMaxTotalBytes;
}

Result<std::shared_ptr<const TextBlock>> TextBlock::load(const Tables& tables, LogPosition position,
                                                         std::string_view value) {
  const auto row = tables.parse_row<proto::TextBlockRow>(value);
  DRIFTLESS_RETURN_IF_ERROR(row);
  const Result<DecodedEntry> entry = decode_entry(tables, row->payload());
  DRIFTLESS_RETURN_IF_ERROR(entry);
  const std::vector<const proto::Mutation*> passages = list_batch_passages(entry->get_write());
  auto block = std::make_shared<TextBlock>(position);
  for (int index = 0; index < std::min(static_cast<int>(passages.size()), row->versions_size()); ++index) {
    if (const proto::Mutation& mutation = *passages[index]; row->versions(index) != 0) {
      block->append_text({row->versions(index), mutation.id(), mutation.metadata()}, mutation.text());
    }
  }
  if (block->rows_.empty()) {
    return tables.report_corruption(fmt::format("the text block of position {} is empty", position));
  }
  return block;
}

void TextBlock::append_text(const PassageRecord& record, const std::string& text) {
  const std::string& row = rows_.emplace_back(record.version, encode_text_row(record, text)).second;
  const size_t row_bytes = row.size() + sizeof(rows_[0]);
  size_bytes_ += row_bytes;
  total_bytes += row_bytes;
}

const std::string* find_text_row(const BlockList& blocks, Version version) {
  const auto block = std::ranges::lower_bound(
      blocks, version, {}, [](const auto& candidate) { return candidate->get_rows().back().first; });
  if (block == blocks.end()) {
    return nullptr;
  }
  const auto row =
      std::ranges::lower_bound((*block)->get_rows(), version, {}, &std::pair<Version, std::string>::first);
  return row->first == version ? &row->second : nullptr;
}

}  // namespace driftless
