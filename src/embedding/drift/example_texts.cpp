#include "embedding/drift/example_texts.h"

#include <utility>

#include "common/json.h"
#include "common/text.h"

namespace driftless {
namespace {

constexpr size_t kMaxExampleBytes = 120;

}  // namespace

std::string replace_example_texts(const std::string& explanation, const ModelBundle* bundle) {
  boost::json::value document = parse_json(explanation).value_or(nullptr);
  boost::system::error_code error;
  boost::json::value* examples = document.find_pointer("/examples", error);
  if (examples == nullptr || !examples->is_array()) {
    return explanation;
  }
  bool is_changed = false;
  for (boost::json::value& example : examples->get_array()) {
    const boost::json::value* anchor = example.find_pointer("/anchor", error);
    if (anchor == nullptr) {
      continue;
    }
    const auto anchor_index = anchor->to_number<size_t>(error);
    const std::string text =
        bundle != nullptr && !error && anchor_index < kAnchorCount
            ? make_printable(abbreviate_text(bundle->get_anchor_texts()[anchor_index], kMaxExampleBytes))
            : "";
    is_changed |= std::exchange(example.get_object()["text"], text) != boost::json::value(text);
  }
  return is_changed ? boost::json::serialize(document) : explanation;
}

}  // namespace driftless
