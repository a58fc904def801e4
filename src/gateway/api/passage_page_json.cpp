#include "gateway/api/passage_page_json.h"

#include "common/json.h"
#include "gateway/api/search_json.h"

namespace driftless {

std::string format_passage_page(const PassagePage& page, const Caller& caller,
                                std::string_view continuation_field, std::string_view continuation_json) {
  std::string output = R"({"passages":[)";
  boost::json::array ids;
  for (const proto::StoredPassage& passage : page.passages) {
    output += ids.empty() ? R"({"id":)" : R"(,{"id":)";
    ids.emplace_back(passage.id());
    append_json_string(output, passage.id());
    output += ',';
    append_passage_content(output, passage.text(), passage.metadata());
    append_version(output, passage.version(), caller.may_see_versions());
    output += '}';
  }
  if (caller.audit) {
    caller.audit->add_json("ids", format_json(std::move(ids)));
  }
  return output += fmt::format(R"(],"{}":{}}})", continuation_field, continuation_json);
}

}  // namespace driftless
