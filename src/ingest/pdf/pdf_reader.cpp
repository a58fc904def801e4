#include "ingest/pdf/pdf_reader.h"

#include <fmt/ranges.h>
#include <utf8proc.h>

#include "common/text.h"
#include "ingest/pdf/footnotes.h"
#include "ingest/pdf/page_margins.h"
#include "ingest/pdf/pdf_converter.h"
#include "ingest/pdf/reading_order.h"

namespace driftless {
namespace {

// Where a service stamps a scan, in points from its top or bottom.
constexpr float kStampZone = 40;

// A font without a mapping to Unicode gives private characters, symbols and replacement characters.
bool has_readable_text(const PdfPage& page) {
  size_t readable_count = 0;
  size_t unmapped_count = 0;
  for (const PdfLine& line : page.lines) {
    if (std::min(line.box.get_middle(), page.height - line.box.get_middle()) < kStampZone &&
        line.box.get_middle() < page.height) {
      continue;
    }
    for (std::string_view rest = line.text; !rest.empty();) {
      const int32_t code_point = consume_code_point(rest);
      const utf8proc_category_t category = utf8proc_category(code_point);
      readable_count += category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_NO ? 1 : 0;
      unmapped_count += category == UTF8PROC_CATEGORY_CO || code_point == 0xFFFD ? 1 : 0;
    }
  }
  return readable_count > unmapped_count;
}

// In each language, the page that stands in for a dynamic form asks for Adobe's viewer.
bool is_form_placeholder(std::string_view text) {
  constexpr size_t kMaxPlaceholderBytes = 2000;
  return text.size() <= kMaxPlaceholderBytes &&
         (text.find("Adobe") != std::string_view::npos || text.find("Acrobat") != std::string_view::npos);
}

std::string format_page_list(std::span<const size_t> page_numbers) {
  constexpr size_t kMaxListedCount = 20;
  return fmt::format("{}{}",
                     fmt::join(page_numbers.first(std::min(page_numbers.size(), kMaxListedCount)), ", "),
                     page_numbers.size() > kMaxListedCount ? ", ..." : "");
}

}  // namespace

Result<FileText> read_pdf(std::string_view file_bytes) {
  const Result<ConvertedPdf> converted = convert_to_word_boxes(file_bytes);
  DRIFTLESS_RETURN_IF_ERROR(converted);
  Result<FileText> text = read_word_boxes(converted->xhtml);
  if (text && converted->is_dynamic_form) {
    if (is_form_placeholder(text->document.text)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the file is a dynamic XFA form, whose pages have no text: print it to a PDF file");
    }
    text->warnings.emplace_back("the file is a dynamic XFA form, and only its stored pages are read");
  }
  return text;
}

Result<FileText> read_word_boxes(std::string_view xhtml) {
  std::vector<PdfPage> pages;
  DRIFTLESS_RETURN_IF_ERROR(parse_word_boxes(xhtml, [&](PageWords words) {
    pages.push_back(group_page_lines(std::move(words), static_cast<uint32_t>(pages.size() + 1)));
  }));
  const std::string added_text = extract_margins(pages);
  std::vector<size_t> empty_page_numbers;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (!has_readable_text(pages[index])) {
      empty_page_numbers.push_back(index + 1);
    }
  }
  if (pages.empty() || empty_page_numbers.size() * 2 > pages.size()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the file is a scan without text on {} of its {} pages: run text recognition (OCR) on it",
        empty_page_numbers.size(), pages.size());
  }
  extract_footnotes(pages);
  TextBuilder builder;
  builder.record_added_text(added_text);
  for (const PdfPage& page : pages) {
    for (const std::string& margin : page.margins) {
      TextBuilder margin_builder;
      margin_builder.append_text(margin);
      builder.add_margin(std::move(margin_builder).flatten_text());
    }
  }
  write_in_reading_order(pages, builder);
  Result<StructuredText> document = std::move(builder).finish_text();
  DRIFTLESS_RETURN_IF_ERROR(document);
  FileText result{std::move(*document)};
  if (!empty_page_numbers.empty()) {
    result.warnings.push_back(fmt::format("these pages are blank or scanned, and have no text: {}",
                                          format_page_list(empty_page_numbers)));
  }
  return result;
}

}  // namespace driftless
