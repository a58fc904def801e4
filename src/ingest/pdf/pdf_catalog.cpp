#include "ingest/pdf/pdf_catalog.h"

#include <absl/strings/ascii.h>

namespace driftless {
namespace {

// Whether key occurs with a value that starts with one of first_bytes.
bool has_entry(std::string_view objects, std::string_view key, std::string_view first_bytes) {
  for (size_t offset = objects.find(key); offset != std::string_view::npos;
       offset = objects.find(key, offset + 1)) {
    const size_t key_end = offset + key.size();
    const size_t value_offset = objects.find_first_not_of(" \t\r\n", key_end);
    if (value_offset != std::string_view::npos && !absl::ascii_isalnum(objects[key_end]) &&
        first_bytes.find(objects[value_offset]) != std::string_view::npos) {
      return true;
    }
  }
  return false;
}

}  // namespace

void PdfCatalog::read_objects(std::string_view objects) {
  constexpr std::string_view kDictionaryOrReference = "<123456789";
  has_embedded_files |= has_entry(objects, "/EmbeddedFiles", kDictionaryOrReference);
  has_collection |= has_entry(objects, "/Collection", kDictionaryOrReference);
  has_images |= has_entry(objects, "/Image", "/>");
  is_dynamic_form |= has_entry(objects, "/NeedsRendering", "t");
}

}  // namespace driftless
