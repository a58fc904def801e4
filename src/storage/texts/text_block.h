// The texts of one large write, until a pack takes them. Private to this module.
//
// A load fills a pack within a second, and a row per text would cost more than the rest of storing it. So the
// texts stay in memory, and the database gets one row with the compressed log entry.
#pragma once

#include <memory>
#include <vector>

#include "storage/passage_record.h"
#include "storage/tables/tables.h"

namespace driftless {

// Returns the serialized StoredPassage.
std::string encode_text_row(const PassageRecord& record, const std::string& text);

inline Key make_text_block_key(ShardId shard, LogPosition position) {
  return std::move(Key(shard, StateRow::kTextBlock).append(position));
}

class TextBlock {
 public:
  explicit TextBlock(LogPosition position) : position_(position) {}
  TextBlock(const TextBlock&) = delete;
  TextBlock& operator=(const TextBlock&) = delete;
  ~TextBlock();

  // Whether the blocks of this process are below their memory limit.
  static bool has_free_memory();
  // value is a serialized TextBlockRow.
  [[nodiscard]] static Result<std::shared_ptr<const TextBlock>> load(const Tables& tables,
                                                                     LogPosition position,
                                                                     std::string_view value);

  // Versions must ascend.
  void append_text(const PassageRecord& record, const std::string& text);

  LogPosition get_position() const { return position_; }
  const std::vector<std::pair<Version, std::string>>& get_rows() const { return rows_; }

 private:
  const LogPosition position_;
  std::vector<std::pair<Version, std::string>> rows_;
  size_t size_bytes_ = 0;
};

// By ascending position. None is empty.
using BlockList = std::vector<std::shared_ptr<const TextBlock>>;

// Returns null if no block has the version.
const std::string* find_text_row(const BlockList& blocks, Version version);

}  // namespace driftless
