#include "benchmark/records.h"

#include "common/json.h"

namespace driftless {

Result<Answer> parse_answer(std::string_view body) {
  boost::json::monotonic_resource memory(2 * body.size() + 4096);
  const Result<boost::json::value> root = parse_json(body, &memory);
  DRIFTLESS_RETURN_IF_ERROR(root);
  try {
    const Result<SpaceId> space = parse_space_id(root->at("space").as_string());
    DRIFTLESS_RETURN_IF_ERROR(space);
    const boost::json::value& shards = root->at("shards");
    Answer answer{*space, root->at("partial").as_bool(), shards.at("total").to_number<uint32_t>()};
    for (const boost::json::value& excluded : shards.at("excluded").as_array()) {
      answer.excluded_shards.push_back(excluded.at("shard").to_number<uint32_t>());
    }
    for (const boost::json::value& hit : root->at("hits").as_array()) {
      answer.hits.push_back({std::string(hit.at("id").as_string()), hit.at("distance").to_number<uint32_t>(),
                             hash_bytes(hit.at("text").as_string())});
    }
    return answer;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInternal, "malformed search response: {}", exception.what());
  }
}

}  // namespace driftless
