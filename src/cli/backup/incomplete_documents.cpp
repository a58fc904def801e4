#include "cli/backup/incomplete_documents.h"

#include <map>

#include "common/backup_headers.h"
#include "common/json.h"
#include "common/passages/document_id.h"
#include "schema/date_order.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

namespace json = boost::json;

// By document and index, the line of each passage that the backup leaves in place.
using DocumentLines = std::map<std::string, std::map<uint64_t, std::string>>;

Result<DocumentLines> collect_lines(const std::filesystem::path& directory, const BackupManifest& manifest) {
  DocumentLines documents;
  const auto collect_line = [&](const InputLine& line) {
    return parse_json(line.text).map([&](const json::value& fields) {
      const std::optional<PassageLocation> location = parse_passage_id(fields.at("id").as_string());
      if (location &&
          manifest.incomplete_documents.contains(compute_document_digest(location->document_id))) {
        auto& lines = documents[std::string(location->document_id)];
        if (fields.as_object().contains("text")) {
          lines[location->index] = line.text;
        } else {
          lines.erase(location->index);
        }
      }
    });
  };
  for (const BackupFile& file : manifest.passage_files) {
    DRIFTLESS_RETURN_IF_ERROR(visit_file_lines(directory / file.name, collect_line));
  }
  return documents;
}

// Returns false if the cluster refuses the line, as it has done before under --skip-invalid.
Result<bool> put_marked_line(GatewayClient& client, const std::string& line, uint64_t attempt_id) {
  HttpRequest request{"POST", "/v1/bulk", line};
  request.headers = {{std::string(kRestoreAttemptHeader), std::to_string(attempt_id)},
                     {std::string(kIncompleteDocumentsHeader), "all"},
                     {std::string(kDateOrderHeader), "keep"}};
  return retry_transient_errors([&]() -> Result<bool> {
    const Result<json::object> reply = client.request_json(request);
    DRIFTLESS_RETURN_IF_ERROR(reply);
    const json::array& errors = reply->at("errors").as_array();
    if (errors.empty() || errors.front().at("code") == "invalid_argument") {
      return errors.empty();
    }
    return make_error(ErrorCode::kUnavailable, "cannot mark an incomplete document: {}",
                      format_json(errors.front()));
  });
}

}  // namespace

Status mark_incomplete_documents(GatewayClient& client, const std::filesystem::path& directory,
                                 const BackupManifest& manifest, uint64_t attempt_id) {
  if (manifest.incomplete_documents.empty()) {
    return {};
  }
  const Result<DocumentLines> documents = collect_lines(directory, manifest);
  DRIFTLESS_RETURN_IF_ERROR(documents);
  for (const auto& [document_id, lines] : *documents) {
    for (const auto& [index, line] : lines) {
      const Result<bool> is_marked = put_marked_line(client, line, attempt_id);
      DRIFTLESS_RETURN_IF_ERROR(is_marked);
      if (*is_marked) {
        break;
      }
    }
  }
  return {};
}

}  // namespace driftless
