#include "ingest/pdf/pdf_reader.h"

#include <fmt/ranges.h>

#include "ingest/pdf/footnotes.h"
#include "ingest/pdf/page_margins.h"
#include "ingest/pdf/pdf_converter.h"
#include "ingest/pdf/reading_order.h"
#include "ingest/pdf/scanned_pages.h"

namespace driftless {
namespace {

// Where a service stamps a scan, in points from its top or bottom.
constexpr float kStampZone = 40;

bool has_readable_text(const PdfPage& page) {
  ptrdiff_t readability = 0;
  for (const PdfLine& line : page.lines) {
    const float middle = line.box.get_middle();
    const bool is_stamp = std::min(middle, page.height - middle) < kStampZone && middle < page.height;
    readability += is_stamp ? 0 : rate_readability(line.text);
  }
  return readability > 0;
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

struct PdfText {
  StructuredText document;
  std::vector<size_t> empty_page_numbers;
};

Result<PdfText> read_pages(std::string_view xhtml) {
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
  for (const PdfPage& page : pages) {
    builder.add_omitted_text(page.moved_text);
    builder.record_added_text(page.moved_text);
    for (const std::string& text : page.alternative_texts) {
      builder.add_alternative_text(text);
    }
  }
  Result<StructuredText> document = std::move(builder).finish_text();
  DRIFTLESS_RETURN_IF_ERROR(document);
  return PdfText{std::move(*document), std::move(empty_page_numbers)};
}

}  // namespace

Result<FileText> read_pdf(std::string_view file_bytes) {
  const Result<ConvertedPdf> converted = convert_to_word_boxes(file_bytes);
  DRIFTLESS_RETURN_IF_ERROR(converted);
  Result<PdfText> pages = read_pages(converted->xhtml);
  DRIFTLESS_RETURN_IF_ERROR(pages);
  FileText text{std::move(pages->document)};
  if (converted->is_dynamic_form) {
    if (is_form_placeholder(text.document.text)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the file is a dynamic XFA form, whose pages have no text: print it to a PDF file");
    }
    text.warnings.emplace_back("the file is a dynamic XFA form, and only its stored pages are read");
  }
  if (converted->has_embedded_files) {
    text.warnings.emplace_back(
        "its attached files are not read: extract them, for example with `pdfdetach -saveall`");
  }
  if (const std::vector<size_t> page_numbers =
          select_scanned_pages(file_bytes, converted->xhtml, pages->empty_page_numbers);
      !page_numbers.empty()) {
    text.errors.push_back(fmt::format(
        "these pages are scans or pictures, and have no text: {}; run text recognition (OCR) on them",
        format_page_list(page_numbers)));
  }
  return text;
}

Result<FileText> read_word_boxes(std::string_view xhtml) {
  return read_pages(xhtml).map([](PdfText pages) { return FileText{std::move(pages.document)}; });
}

}  // namespace driftless
