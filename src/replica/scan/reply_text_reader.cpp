#include "replica/scan/reply_text_reader.h"

#include "search/scan_codec.h"
#include "search/scan_plan.h"

namespace driftless {

ReplyTextReader::ReplyTextReader(const ReplicaHost& host, std::vector<QueryReply> replies,
                                 std::span<const uint32_t> text_counts, const ShardMap& shard_map)
    : reader_(host), replies_(std::move(replies)), buffers_(replies_.size()) {
  for (size_t index = 0; index < replies_.size(); ++index) {
    std::vector<SearchHit>& hits = replies_[index].hits;
    const uint32_t document_count = text_counts[replies_[index].query_index];
    const size_t text_count = count_hits_with_text(hits, document_count);
    if (text_count == 0) {
      continue;
    }
    for (SearchHit& hit : std::span(hits).first(text_count)) {
      reader_.add_passage(shard_map.find_passage_shard(hit.id), hit.version);
      targets_.push_back({&hit, index});
    }
    buffers_[index] = {std::make_shared<std::string>(),
                       get_max_inline_text_bytes(std::max<size_t>(document_count, text_count))};
    buffers_[index].contents->reserve(text_count * kTypicalPassageBytes);
  }
}

bool ReplyTextReader::read_cached_texts() {
  return reader_.visit_cached_passages(std::bind_front(&ReplyTextReader::append_row, this));
}

void ReplyTextReader::read_remaining_texts() {
  std::ignore = reader_.visit_remaining_passages(std::bind_front(&ReplyTextReader::append_row, this));
}

// The hits get their texts only now: the atomic increment of a reference count would wait for the copy.
std::vector<QueryReply> ReplyTextReader::take_replies() {
  for (const auto& [hit, reply_index, offset, text_bytes, metadata_bytes] : targets_) {
    hit->text = {buffers_[reply_index].contents, offset, text_bytes};
    hit->metadata = {buffers_[reply_index].contents, offset + text_bytes, metadata_bytes};
  }
  return std::move(replies_);
}

void ReplyTextReader::append_row(size_t target_index, std::string_view row) {
  Target& target = targets_[target_index];
  auto& [contents, free_bytes] = buffers_[target.reply_index];
  if (row.size() <= free_bytes && passage_.ParseFromArray(row.data(), static_cast<int>(row.size())) &&
      passage_.id() == std::string_view(target.hit->id)) {
    free_bytes -= row.size();
    target.offset = contents->size();
    target.text_bytes = passage_.text().size();
    target.metadata_bytes = passage_.metadata().size();
    contents->append(passage_.text()).append(passage_.metadata());
  }
}

}  // namespace driftless
