#include "cli/loading/earlier_reader.h"

#include <algorithm>
#include <vector>

#include "common/passages/document_id.h"
#include "common/passages/stored_text.h"
#include "common/text.h"
#include "schema/document_source.h"
#include "schema/passage.h"

namespace driftless {
namespace {

using CodePoints = std::vector<int32_t>;

CodePoints list_visible_code_points(std::span<const std::string> texts) {
  CodePoints code_points;
  for (const std::string& text : texts) {
    for (std::string_view rest = remove_margins(text); !rest.empty();) {
      const char* begin = rest.data();
      const int32_t code_point = consume_code_point(rest);
      if (const std::string_view character(begin, rest.data());
          character != kPhraseBarrier && !is_blank(character)) {
        code_points.push_back(code_point);
      }
    }
  }
  return code_points;
}

CodePoints compute_sorted_sum(CodePoints left, const CodePoints& right) {
  left.insert(left.end(), right.begin(), right.end());
  std::ranges::sort(left);
  return left;
}

}  // namespace

bool is_text_of_earlier_reader(const ListedDocument& document, std::span<const std::string> stored_texts,
                               const FileDocument& converted) {
  const CodePoints stored = list_visible_code_points(stored_texts);
  const CodePoints current = list_visible_code_points(*converted.passages);
  const CodePoints omitted = compute_sorted_sum(list_visible_code_points({&converted.omitted_text, 1}), {});
  if (compute_sorted_sum(stored, list_visible_code_points({&converted.added_text, 1})) !=
      compute_sorted_sum(current, omitted)) {
    return false;
  }
  // An amendment may have swapped two names or digits, so the others must keep their order.
  auto position = current.begin();
  for (const int32_t code_point : stored) {
    if (!std::ranges::binary_search(omitted, code_point)) {
      position = std::find(position, current.end(), code_point);
      if (position == current.end()) {
        return false;
      }
      ++position;
    }
  }
  // An amendment through the API puts kDocumentField before the fields that it keeps.
  const boost::json::object metadata = parse_metadata(document.metadata);
  return metadata.find(kDigestField) < metadata.find(kDocumentField);
}

}  // namespace driftless
