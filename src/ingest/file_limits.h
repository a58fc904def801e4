// The limits on input files that docs/files.md states. A document's text is limited by kMaxDocumentBytes.
#pragma once

#include <cstddef>

namespace driftless {

// Of a PDF, Word or e-mail file.
inline constexpr size_t kMaxFileBytes = size_t{256} << 20;

// Of all parts of a Word file that are read, and of the files embedded in it. Each tag takes up to 128 bytes
// of memory.
inline constexpr size_t kMaxUnpackedBytes = size_t{128} << 20;
inline constexpr size_t kMaxXmlTagCount = 8'000'000;
inline constexpr size_t kMaxElementDepth = 256;
inline constexpr size_t kMaxEmbeddedFileCount = 1000;
inline constexpr size_t kMaxEmbeddingDepth = 4;

inline constexpr size_t kMaxPdfPageCount = 10'000;
inline constexpr size_t kMaxPdfPageWordCount = 50'000;
// For pdftotext, which writes about 100 bytes for each word.
inline constexpr size_t kMaxConverterCpuSeconds = 60;
inline constexpr size_t kMaxConverterMemoryBytes = size_t{2} << 30;
inline constexpr size_t kMaxConverterOutputBytes = size_t{384} << 20;

// Of one e-mail file, including the e-mails that are attached to it.
inline constexpr size_t kMaxAttachmentCount = 1000;
inline constexpr size_t kMaxEmailDepth = 16;
inline constexpr size_t kMaxEmailTextBytes = size_t{128} << 20;

}  // namespace driftless
