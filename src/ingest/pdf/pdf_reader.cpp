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
// Of a page that may be a scan with a typed heading or signature.
constexpr ptrdiff_t kMaxSparseLetterCount = 200;

ptrdiff_t rate_page_readability(const PdfPage& page) {
  ptrdiff_t readability = 0;
  for (const PdfLine& line : page.lines) {
    const float middle = line.box.get_middle();
    const bool is_stamp = std::min(middle, page.height - middle) < kStampZone && middle < page.height;
    readability += is_stamp ? 0 : rate_readability(line.text);
  }
  return readability;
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
  std::vector<SparsePage> sparse_pages;
};

Result<PdfText> read_pages(std::string_view xhtml) {
  std::vector<PdfPage> pages;
  DRIFTLESS_RETURN_IF_ERROR(parse_word_boxes(xhtml, [&](PageWords words) {
    pages.push_back(group_page_lines(std::move(words), static_cast<uint32_t>(pages.size() + 1)));
  }));
  const std::string added_text = extract_margins(pages);
  std::vector<SparsePage> sparse_pages;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (const ptrdiff_t readability = rate_page_readability(pages[index]);
        readability <= kMaxSparseLetterCount) {
      sparse_pages.push_back({index + 1, readability > 0});
    }
  }
  const size_t empty_page_count = std::ranges::count(sparse_pages, false, &SparsePage::has_text);
  if (pages.empty() || empty_page_count * 2 > pages.size()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the file is a scan without text on {} of its {} pages: run text recognition (OCR) on it",
        empty_page_count, pages.size());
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
    builder.record_added_text(page.moved_text + page.added_text);
    for (const std::string& text : page.alternative_texts) {
      builder.add_alternative_text(text);
    }
  }
  Result<StructuredText> document = std::move(builder).finish_text();
  DRIFTLESS_RETURN_IF_ERROR(document);
  return PdfText{std::move(*document), std::move(sparse_pages)};
}

}  // namespace

Result<FileText> read_pdf(std::string_view file_bytes) {
  const Result<ConvertedPdf> converted = convert_to_word_boxes(file_bytes);
  DRIFTLESS_RETURN_IF_ERROR(converted);
  Result<PdfText> pages = read_pages(converted->xhtml);
  DRIFTLESS_RETURN_IF_ERROR(pages);
  FileText text{std::move(pages->document)};
  if (converted->catalog.is_dynamic_form) {
    if (is_form_placeholder(text.document.text)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the file is a dynamic XFA form, whose pages have no text: print it to a PDF file");
    }
    text.warnings.emplace_back("the file is a dynamic XFA form, and only its stored pages are read");
  }
  if (converted->catalog.has_embedded_files) {
    text.warnings.emplace_back(
        "its attached files are not read: extract them, for example with `pdfdetach -saveall`");
  }
  if (!converted->catalog.has_images) {
    std::erase_if(pages->sparse_pages, [](const SparsePage& page) { return page.has_text; });
  }
  if (const std::vector<size_t> page_numbers =
          select_scanned_pages(file_bytes, converted->xhtml, pages->sparse_pages);
      !page_numbers.empty()) {
    text.errors.push_back(fmt::format(
        "the scans or pictures on these pages are not read: {}; run text recognition (OCR) on them",
        format_page_list(page_numbers)));
  }
  return text;
}

Result<FileText> read_word_boxes(std::string_view xhtml) {
  return read_pages(xhtml).map([](PdfText pages) { return FileText{std::move(pages.document)}; });
}

}  // namespace driftless
