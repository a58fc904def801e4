// Adds to the reply to a scan query the texts that it asks for, except the unreadable and too large ones.
#pragma once

#include "replica/passage_reader.h"
#include "search/search_messages.h"

namespace driftless {

// Not thread-safe.
class ReplyTextReader {
 public:
  // text_count is that of the query's ScanLimits.
  ReplyTextReader(const ReplicaHost& host, QueryReply reply, uint32_t text_count, const ShardMap& shard_map);

  size_t get_text_count() const { return locations_.size(); }

  // Returns false if the remaining texts would block.
  bool read_cached_texts();
  // Blocks.
  void read_remaining_texts();
  QueryReply take_reply();

 private:
  // Of a hit's text in contents_. The metadata follows it.
  struct TextLocation {
    size_t offset = 0;
    size_t text_bytes = 0;
    size_t metadata_bytes = 0;
  };

  void append_row(size_t hit_index, std::string_view row);

  PassageReader reader_;
  QueryReply reply_;
  std::vector<TextLocation> locations_;
  std::string contents_;
  size_t free_bytes_ = 0;
};

}  // namespace driftless
