#include "replica/scan/reply_text_reader.h"

#include "search/scan_codec.h"
#include "search/scan_plan.h"

namespace driftless {

ReplyTextReader::ReplyTextReader(const ReplicaHost& host, QueryReply reply, uint32_t text_count,
                                 const ShardMap& shard_map)
    : reader_(host),
      reply_(std::move(reply)),
      locations_(count_hits_with_text(reply_.hits, text_count)),
      free_bytes_(get_max_inline_text_bytes(std::max<size_t>(text_count, locations_.size()))) {
  for (const SearchHit& hit : std::span(reply_.hits).first(locations_.size())) {
    reader_.add_passage(shard_map.find_passage_shard(hit.id), hit.version);
  }
  contents_.reserve(locations_.size() * kTypicalPassageBytes);
}

bool ReplyTextReader::read_cached_texts() {
  return reader_.visit_cached_passages(std::bind_front(&ReplyTextReader::append_row, this));
}

void ReplyTextReader::read_remaining_texts() {
  std::ignore = reader_.visit_remaining_passages(std::bind_front(&ReplyTextReader::append_row, this));
}

// The hits get their texts only now: the atomic increment of a reference count would wait for the copy.
QueryReply ReplyTextReader::take_reply() {
  const auto contents = std::make_shared<const std::string>(std::move(contents_));
  for (size_t index = 0; const auto& [offset, text_bytes, metadata_bytes] : locations_) {
    SearchHit& hit = reply_.hits[index++];
    hit.text = {contents, offset, text_bytes};
    hit.metadata = {contents, offset + text_bytes, metadata_bytes};
  }
  return std::move(reply_);
}

void ReplyTextReader::append_row(size_t hit_index, std::string_view row) {
  thread_local proto::StoredPassage passage;  // Parsing into it again allocates nothing.
  if (row.size() <= free_bytes_ && passage.ParseFromArray(row.data(), static_cast<int>(row.size())) &&
      passage.id() == std::string_view(reply_.hits[hit_index].id)) {
    free_bytes_ -= row.size();
    locations_[hit_index] = {contents_.size(), passage.text().size(), passage.metadata().size()};
    contents_.append(passage.text()).append(passage.metadata());
  }
}

}  // namespace driftless
