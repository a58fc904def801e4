#include "ingest/pdf/ligature_marks.h"

#define ZLIB_CONST
#include <absl/strings/str_replace.h>
#include <zlib.h>

#include <array>
#include <utility>
#include <vector>

namespace driftless {
namespace {

struct LigatureMark {
  std::string_view letters_hex;  // Both are UTF-16.
  std::string_view mark_hex;
  absl::string_view mark;
  absl::string_view visual_letters;
};
constexpr auto kLigatureMarks = std::to_array<LigatureMark>({
    {"06440622", "DBFFDF22", "\U0010FF22", "\u0622\u0644"},
    {"06440623", "DBFFDF23", "\U0010FF23", "\u0623\u0644"},
    {"06440625", "DBFFDF25", "\U0010FF25", "\u0625\u0644"},
    {"06440627", "DBFFDF27", "\U0010FF27", "\u0627\u0644"},
});

// Returns the zlib format without its checksum, which Poppler ignores.
std::optional<std::string> compress_content(std::string_view content) {
  constexpr size_t kChecksumBytes = 4;
  uLongf size = compressBound(content.size());
  std::string bytes(size, '\0');
  if (compress2(reinterpret_cast<Bytef*>(bytes.data()), &size, reinterpret_cast<const Bytef*>(content.data()),
                content.size(), Z_BEST_COMPRESSION) != Z_OK) {
    return std::nullopt;
  }
  bytes.resize(size - kChecksumBytes);
  return bytes;
}

}  // namespace

std::optional<std::string> mark_lam_alef_ligatures(std::string_view content, std::string_view stored_bytes,
                                                   bool is_compressed) {
  if (content.find("0644062") == std::string_view::npos) {
    return std::nullopt;
  }
  // Elsewhere, the same digits may be the codes of two glyphs.
  const size_t map_offset = content.find("begincmap");
  const std::vector<std::string> prefixes =
      map_offset != std::string_view::npos
          ? std::vector<std::string>{"<"}
          : std::vector<std::string>{"/ActualText<FEFF", "/ActualText <FEFF", "/ActualText<feff",
                                     "/ActualText <feff"};
  std::vector<std::pair<std::string, std::string>> replacements;
  for (const std::string& prefix : prefixes) {
    for (const LigatureMark& entry : kLigatureMarks) {
      replacements.emplace_back(prefix + std::string(entry.letters_hex) + ">",
                                prefix + std::string(entry.mark_hex) + ">");
    }
  }
  // Poppler ignores the preamble of a map, whose bytes make room.
  std::string marked(content.substr(is_compressed && map_offset != std::string_view::npos ? map_offset : 0));
  if (absl::StrReplaceAll(replacements, &marked) == 0) {
    return std::nullopt;
  }
  std::optional<std::string> bytes = is_compressed ? compress_content(marked) : std::move(marked);
  if (!bytes || bytes->size() > stored_bytes.size()) {
    return std::nullopt;
  }
  return bytes->append(stored_bytes.substr(bytes->size()));
}

size_t expand_ligature_marks(std::string& word) {
  size_t count = 0;
  if (word.find('\xF4') != std::string::npos) {
    for (const LigatureMark& entry : kLigatureMarks) {
      count += absl::StrReplaceAll({{entry.mark, entry.visual_letters}}, &word);
    }
  }
  return count;
}

}  // namespace driftless
