#include "gateway/api/passage_page_json.h"

#include "common/json.h"
#include "gateway/api/search_json.h"

namespace driftless {

std::string format_passage_page(const PassagePage& page, const Caller& caller, const ShardMap& shard_map,
                                std::string_view other_members_json,
                                std::span<const std::string> passage_members) {
  constexpr size_t kSyntaxBytes = 64;
  std::string output = R"({"passages":[)";
  // Growing by steps would copy the page about twice. The quarter more is for escapes.
  size_t size_bytes = 0;
  for (const proto::StoredPassage& passage : page.passages) {
    size_bytes += kSyntaxBytes + passage.id().size() + passage.text().size() + passage.metadata().size();
  }
  output.reserve(size_bytes + size_bytes / 4);
  boost::json::array ids;
  for (size_t index = 0; index < page.passages.size(); ++index) {
    const proto::StoredPassage& passage = page.passages[index];
    output += index == 0 ? R"({"id":)" : R"(,{"id":)";
    if (caller.audit) {
      ids.emplace_back(passage.id());
    }
    append_json_string(output, passage.id());
    output += ',';
    append_passage_content(output, passage.text(), passage.metadata());
    if (!passage_members.empty()) {
      output += passage_members[index];
    }
    // It tells `load` that the version is no column of an export.
    output += fmt::format(R"(,"shard":{})", to_underlying(shard_map.find_passage_shard(passage.id())));
    append_version(output, passage.version(), caller.may_see_versions());
    output += '}';
  }
  if (caller.audit) {
    caller.audit->add_json("ids", format_json(std::move(ids)));
  }
  output += fmt::format("],{}}}", other_members_json);
  return output;
}

}  // namespace driftless
