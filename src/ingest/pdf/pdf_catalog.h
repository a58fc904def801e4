// Finds the entries of a PDF's catalog which say that its text is not on its pages. pdftotext reports none.
#pragma once

#include <string_view>

namespace driftless {

struct PdfCatalog {
  // objects is the file, or one of its unpacked object streams.
  void read_objects(std::string_view objects);

  bool has_embedded_files = false;
  bool has_collection = false;  // With embedded files, that is a portfolio.
  bool has_images = false;      // Other than inline ones, which are small.
  bool is_dynamic_form = false;
};

}  // namespace driftless
