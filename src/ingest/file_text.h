// What a reader returns for one document.
#pragma once

#include <string>
#include <vector>

#include "ingest/structured_text.h"

namespace driftless {

struct FileText {
  StructuredText document;
  std::vector<std::string> warnings;  // What was left out. Like a reader's errors, they do not name the file.
};

}  // namespace driftless
