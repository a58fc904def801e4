// Word files. An input that is no ZIP archive is one XML tree, which serves as every part.
#include "fuzz/passage_checks.h"
#include "ingest/docx/docx_reader.h"
#include "ingest/docx/word_package.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  driftless::WordParts parts;
  if (bytes.starts_with("PK")) {
    driftless::check_passages(driftless::read_docx(bytes));
  } else if (const auto root = driftless::parse_word_part(bytes, parts)) {
    parts.document = parts.styles = parts.numbering = parts.properties = *root;
    parts.footnotes = parts.endnotes = root->child("footnotes");
    parts.margins = {root->child("hdr")};
    driftless::check_passages(driftless::read_word_document(parts));
  }
  return 0;
}
