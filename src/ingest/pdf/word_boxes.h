// Parses the output of `pdftotext -bbox`.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "ingest/pdf/page_box.h"

namespace driftless {

struct WordBox {
  std::string text;           // Valid UTF-8 that is not blank, with the characters from left to right.
  PageBox box;                // Finite. Its height is positive.
  bool may_be_frame = false;  // See FormValues.
  size_t ligature_count = 0;  // See ligature_marks.h.
};

struct PageWords {
  float width = 0;
  float height = 0;
  std::vector<WordBox> words;  // In the order in which the file draws them.
};

// Visits the pages in order, so that only one is held as words. Enforces the limits on pages and words.
[[nodiscard]] Status parse_word_boxes(std::string_view xhtml, absl::FunctionRef<void(PageWords)> visit_page);

}  // namespace driftless
