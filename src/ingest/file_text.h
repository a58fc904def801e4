// What a reader returns for one document.
#pragma once

#include <string>
#include <vector>

#include "ingest/structured_text.h"

namespace driftless {

struct FileText {
  StructuredText document;
  // Both say what was left out, and do not name the file. An error is about content that the file shows.
  std::vector<std::string> warnings;
  std::vector<std::string> errors;
};

}  // namespace driftless
