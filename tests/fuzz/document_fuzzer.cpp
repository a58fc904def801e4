// Documents of any valid UTF-8: the passages must be valid, within the limit, and lose only white space.
#include "common/json.h"
#include "common/passages/stored_text.h"
#include "embedding/phrases/phrase_characters.h"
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

// Removes and returns text up to and including its first soft hyphen, or else all of it.
std::string_view consume_segment(std::string_view& text) {
  const char* begin = text.data();
  while (!text.empty() && !ends_with_soft_hyphen({begin, text.data()})) {
    consume_code_point(text);
  }
  return {begin, text.data()};
}

// actual must equal expected, except that one "-" may be added directly after a soft hyphen.
void check_characters(std::string_view actual, std::string_view expected) {
  DRIFTLESS_CHECK(consume_segment(actual) == consume_segment(expected));
  while (!actual.empty() || !expected.empty()) {
    const std::string_view actual_segment = consume_segment(actual);
    const std::string expected_segment(consume_segment(expected));
    DRIFTLESS_CHECK(actual_segment == expected_segment || actual_segment == "-" + expected_segment);
  }
}

void check_document(std::string_view document) {
  std::string joined;
  for (const std::string& stored_text : split_document_for_storage(document)) {
    const std::string_view passage = remove_margins(stored_text);
    DRIFTLESS_CHECK(is_valid_utf8(passage) && !is_blank(passage) && passage.size() <= kMaxSplitPassageBytes);
    joined += passage;
  }
  check_characters(select_characters(joined, std::not_fn(is_blank)),
                   select_characters(remove_byte_order_mark(document), std::not_fn(is_blank)));
}

}  // namespace
}  // namespace driftless

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  driftless::check_document(driftless::select_characters(bytes, driftless::is_valid_utf8));
  return 0;
}
