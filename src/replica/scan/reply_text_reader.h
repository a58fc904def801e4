// Adds to the replies to scan queries the texts that they ask for, except the unreadable and too large ones.
#pragma once

#include "replica/passage_reader.h"
#include "search/search_messages.h"

namespace driftless {

// Not thread-safe.
class ReplyTextReader {
 public:
  // text_counts is indexed by QueryReply::query_index.
  ReplyTextReader(const ReplicaHost& host, std::vector<QueryReply> replies,
                  std::span<const uint32_t> text_counts, const ShardMap& shard_map);

  size_t get_text_count() const { return targets_.size(); }

  // Returns false if the remaining texts would block.
  bool read_cached_texts();
  // Blocks.
  void read_remaining_texts();
  std::vector<QueryReply> take_replies();

 private:
  struct Target {
    SearchHit* hit;
    size_t reply_index;
    // The location of the text in its reply's buffer. The metadata follows it.
    size_t offset = 0;
    size_t text_bytes = 0;
    size_t metadata_bytes = 0;
  };
  // One buffer for all replies would be large enough to come from fresh pages.
  struct ReplyBuffer {
    std::shared_ptr<std::string> contents;
    size_t free_bytes = 0;
  };

  void append_row(size_t target_index, std::string_view row);

  PassageReader reader_;
  std::vector<QueryReply> replies_;
  std::vector<ReplyBuffer> buffers_;
  std::vector<Target> targets_;
  proto::StoredPassage passage_;
};

}  // namespace driftless
