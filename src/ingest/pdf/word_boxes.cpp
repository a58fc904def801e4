#include "ingest/pdf/word_boxes.h"

#include <charconv>
#include <cmath>
#include <pugixml.hpp>

#include "common/text.h"
#include "ingest/file_limits.h"
#include "ingest/pdf/ligature_marks.h"

namespace driftless {
namespace {

constexpr float kMaxCoordinate = 1e6F;
constexpr float kMinWordHeight = 0.1F;

// Unlike strtod, it ignores the locale.
float parse_coordinate(pugi::xml_node element, const char* name) {
  const std::string_view text = element.attribute(name).value();
  float value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return std::isfinite(value) ? std::clamp(value, -kMaxCoordinate, kMaxCoordinate) : 0;
}

Result<PageWords> parse_page(std::string_view xml, size_t page_number) {
  // Each word has two tags, and so has the page.
  if (const size_t word_count = (std::ranges::count(xml, '<') - 1) / 2; word_count > kMaxPdfPageWordCount) {
    return make_error(ErrorCode::kTooLarge, "page {} has {} words, the limit is {}", page_number, word_count,
                      kMaxPdfPageWordCount);
  }
  pugi::xml_document tree;
  if (const pugi::xml_parse_result result = tree.load_buffer(
          xml.data(), xml.size(), pugi::parse_escapes | pugi::parse_embed_pcdata, pugi::encoding_utf8);
      !result) {
    return make_error(ErrorCode::kInvalidArgument, "page {} is damaged: {}", page_number,
                      result.description());
  }
  const pugi::xml_node root = tree.document_element();
  PageWords page{parse_coordinate(root, "width"), parse_coordinate(root, "height")};
  for (const pugi::xml_node element : root.children("word")) {
    std::string text = element.text().get();
    const size_t ligature_count = expand_ligature_marks(text);
    text = make_printable(text);
    if (is_blank(text)) {
      continue;
    }
    const auto [left, right] =
        std::minmax({parse_coordinate(element, "xMin"), parse_coordinate(element, "xMax")});
    const auto [top, bottom] =
        std::minmax({parse_coordinate(element, "yMin"), parse_coordinate(element, "yMax")});
    page.words.push_back({std::string(trim_white_space(text)),
                          {left, top, right, std::max(bottom, top + kMinWordHeight)},
                          /*may_be_frame=*/false,
                          ligature_count});
  }
  return page;
}

}  // namespace

Status parse_word_boxes(std::string_view xhtml, absl::FunctionRef<void(PageWords)> visit_page) {
  constexpr std::string_view kPageEnd = "</page>";
  size_t page_count = 0;
  for (size_t begin = xhtml.find("<page "); begin != std::string_view::npos;
       begin = xhtml.find("<page ", begin)) {
    if (++page_count > kMaxPdfPageCount) {
      return make_error(ErrorCode::kTooLarge, "the file has more pages than the limit of {}",
                        kMaxPdfPageCount);
    }
    const size_t end = xhtml.find(kPageEnd, begin);
    if (end == std::string_view::npos) {
      return make_error(ErrorCode::kTooLarge,
                        "the output of pdftotext ends within page {}; its limit is {} MiB", page_count,
                        kMaxConverterOutputBytes >> 20);
    }
    Result<PageWords> page = parse_page(xhtml.substr(begin, end + kPageEnd.size() - begin), page_count);
    DRIFTLESS_RETURN_IF_ERROR(page);
    visit_page(std::move(*page));
    begin = end;
  }
  return {};
}

}  // namespace driftless
