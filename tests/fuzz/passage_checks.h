// What the fuzzers of the file readers require of any result.
#pragma once

#include "common/passages/stored_text.h"
#include "common/text.h"
#include "ingest/file_text.h"
#include "ingest/splitting/document_splitter.h"

#include "common/result.h"

namespace driftless {

inline void check_passages(const Result<FileText>& text) {
  if (!text) {
    DRIFTLESS_CHECK(is_valid_utf8(text.error().message));
    return;
  }
  for (const std::string& stored_text : split_structured_text(text->document)) {
    const std::string_view passage = remove_margins(stored_text);
    DRIFTLESS_CHECK(is_valid_utf8(passage) && !is_blank(passage) && passage.size() <= kMaxSplitPassageBytes);
    std::string encoded(passage);
    append_layout(encoded, decode_layout(stored_text));
    DRIFTLESS_CHECK(encoded == stored_text);
  }
}

}  // namespace driftless
