// Documents of any valid UTF-8: the passages must be valid, within the limit, and lose only white space.
#include "common/json.h"
#include "common/passages/stored_text.h"
#include "ingest/splitting/document_splitter.h"

namespace driftless {
namespace {

template <typename Predicate>
std::string select_characters(std::string_view text, Predicate is_selected) {
  std::string selected;
  while (!text.empty()) {
    const char* begin = text.data();
    consume_code_point(text);
    if (const std::string_view character(begin, text.data()); is_selected(character)) {
      selected += character;
    }
  }
  return selected;
}

void check_document(std::string_view document) {
  std::string joined;
  for (const std::string& stored_text : split_document_for_storage(document)) {
    const std::string_view passage = remove_margins(stored_text);
    DRIFTLESS_CHECK(is_valid_utf8(passage) && !is_blank(passage) && passage.size() <= kMaxSplitPassageBytes);
    joined += passage;
  }
  DRIFTLESS_CHECK(select_characters(joined, std::not_fn(is_blank)) ==
                  select_characters(remove_byte_order_mark(document), std::not_fn(is_blank)));
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  driftless::check_document(driftless::select_characters(bytes, driftless::is_valid_utf8));
  return 0;
}
