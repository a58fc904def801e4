// The real passages that corpora and queries are made from.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "benchmark/random_stream.h"
#include "schema/passage.h"

namespace driftless {

// Indexes of SourceSet::sources.
struct SourceRange {
  size_t draw_index(RandomStream& random) const { return random.draw_integer(begin, end - 1); }

  size_t begin = 0;
  size_t end = 0;
};

struct Source {
  std::string text;
  std::string document;  // The metadata fields "contract", "contract_type" and "language".
  std::string contract_type;
  std::string language;
  size_t group = 0;
  // The adjacent sources with the same group, with the same group and language, and with the same document.
  SourceRange group_range;
  SourceRange language_range;
  SourceRange document_range;
  double contract_type_share = 0;  // Of all sources.
  // False for every third of the rare pairs of a contract type and a language.
  bool is_fitted = true;
};

struct SourceSet {
  // One tenth of the documents is held out for queries. A group is the passages of one file.
  [[nodiscard]] static Result<SourceSet> create(const std::vector<std::vector<Passage>>& groups,
                                                uint64_t seed);
  [[nodiscard]] static Result<SourceSet> load(std::span<const std::filesystem::path> paths, uint64_t seed);

  std::vector<Source> sources;
  std::vector<std::string> held_out_texts;
  std::vector<std::string> foreign_texts;  // Not in English, and held out or not fitted.
  std::vector<std::string> party_names;    // The distinct company names in sources.
};

// Returns about size_bytes from a random position of text, cut at spaces or, without any, at characters.
std::string_view draw_excerpt(std::string_view text, size_t size_bytes, RandomStream& random);

}  // namespace driftless
