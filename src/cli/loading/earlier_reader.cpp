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

// Whether removing the subsequence omitted from stored can leave a subsequence of current. Also returns false
// if the search exceeds kMaxStepCount. Requires stored.size() <= current.size() + omitted.size().
bool has_same_order(const CodePoints& stored, const CodePoints& omitted, const CodePoints& current) {
  constexpr size_t kMaxStepCount = size_t{1} << 30;
  struct Alignment {
    size_t omitted_count = 0;
    size_t current_count = 0;
  };
  const size_t added_count = current.size() + omitted.size() - stored.size();
  // Sorted by omitted_count, with the lowest current_count for each.
  std::vector<Alignment> alignments(1);
  std::vector<Alignment> next_alignments;
  const auto add_alignment = [&](const Alignment& alignment) {
    if (next_alignments.empty() || next_alignments.back().omitted_count != alignment.omitted_count) {
      next_alignments.push_back(alignment);
    } else if (alignment.current_count < next_alignments.back().current_count) {
      next_alignments.back() = alignment;
    }
  };
  size_t step_count = 0;
  for (size_t index = 0; index < stored.size(); ++index) {
    for (const auto [omitted_count, current_count] : alignments) {
      // At most added_count code points of current are skipped.
      const size_t end = std::min(current.size(), index - omitted_count + added_count + 1);
      size_t match = current_count;
      while (match < end && current[match] != stored[index]) {
        ++match;
      }
      if (match < end) {
        add_alignment({omitted_count, match + 1});
      }
      if (omitted_count < omitted.size() && omitted[omitted_count] == stored[index]) {
        add_alignment({omitted_count + 1, current_count});
      }
      step_count += match - current_count + 1;
    }
    if (next_alignments.empty() || step_count > kMaxStepCount) {
      return false;
    }
    alignments.swap(next_alignments);
    next_alignments.clear();
  }
  return alignments.back().omitted_count == omitted.size();
}

}  // namespace

bool is_text_of_earlier_reader(const ListedDocument& document, std::span<const std::string> stored_texts,
                               const FileDocument& converted) {
  const CodePoints stored = list_visible_code_points(stored_texts);
  const CodePoints current = list_visible_code_points(*converted.passages);
  const CodePoints omitted = list_visible_code_points({&converted.omitted_text, 1});
  if (compute_sorted_sum(stored, list_visible_code_points({&converted.added_text, 1})) !=
      compute_sorted_sum(current, omitted)) {
    return false;
  }
  // An amendment may have swapped two names or digits, so the others must keep their order.
  if (!has_same_order(stored, omitted, current)) {
    return false;
  }
  // An amendment through the API puts kDocumentField before the fields that it keeps.
  const boost::json::object metadata = parse_metadata(document.metadata);
  return metadata.find(kDigestField) < metadata.find(kDocumentField);
}

}  // namespace driftless
