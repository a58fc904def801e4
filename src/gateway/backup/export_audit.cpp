#include "gateway/backup/export_audit.h"

#include <absl/strings/str_split.h>

#include "common/json.h"
#include "common/passages/document_id.h"

namespace driftless {

void audit_exported_lines(AuditRecord& audit, std::string_view lines) {
  boost::json::array passage_ids;
  boost::json::array document_ids;
  constexpr size_t kIdOffset = std::string_view(R"({"id":)").size();
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(lines.data(), lines.size()), '\n', absl::SkipEmpty())) {
    boost::json::value id = parse_json({&line[kIdOffset], line.find(R"(,"text":)") - kIdOffset}).value();
    if (const std::optional<PassageLocation> location = parse_passage_id(id.as_string()); !location) {
      passage_ids.push_back(std::move(id));
    } else if (document_ids.empty() || document_ids.back().get_string() != location->document_id) {
      document_ids.emplace_back(location->document_id);
    }
  }
  audit.add_json("ids", format_json(passage_ids));
  audit.add_json("documents", format_json(document_ids));
}

}  // namespace driftless
