// Turns a planned write and the file's contents into lines of POST /v1/documents.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "cli/loading/load_plan.h"
#include "ingest/document_file.h"

namespace driftless {

struct PlannedLine {
  std::string suffix;  // See BySuffix.
  std::vector<std::string> ids;
  std::string json;
  std::string context;  // Precedes the message of a refusal.
  bool has_predecessor = false;
};

struct FileLines {
  // Send those of attachments only if the gateway has accepted that of their e-mail, or that needs none.
  std::vector<PlannedLine> lines;
  // The attachments that the file no longer has. Delete them after its lines.
  std::vector<const ListedDocument*> obsolete_documents;
  uint64_t unchanged_count = 0;
  // One for each attachment that cannot be read, or is refused.
  std::vector<std::string> errors;
  std::vector<std::string> unread_parts;  // One message for each, which does not stop its document.
  std::vector<std::string> warnings;
  bool is_complete = true;  // If false, a predecessor under another ID must stay.
};

// Returns the stored texts of the document's passages. Fails unless they have its text_hash.
using StoredTextReader = absl::FunctionRef<Result<std::vector<std::string>>(const ListedDocument&)>;

struct LineOptions {
  bool may_delete = false;  // See LoadPlan.
  // For a new document, the IDs that the gateway checks. The last one is the planned one.
  std::vector<std::string> new_ids;
  // The replaced document has been rewritten since it was listed, by adopt_document().
  bool is_adopted = false;
};

// contents must be that of the bytes with the file's digest. Calls read_texts if a sync has to keep a text
// that was amended through the API.
[[nodiscard]] Result<FileLines> build_file_lines(const FileWrite& write, const FileContents& contents,
                                                 const LoadRules& rules, const LineOptions& options,
                                                 StoredTextReader read_texts);

// The line is refused if the document has changed since it was listed.
std::string format_delete_line(const ListedDocument& document);

}  // namespace driftless
