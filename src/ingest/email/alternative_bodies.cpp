#include "ingest/email/alternative_bodies.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>

#include "common/text.h"
#include "ingest/email/link_annotations.h"

namespace driftless {
namespace {

constexpr size_t kSequenceWordCount = 3;

// Not absl::Hash, whose seed differs between processes.
uint64_t extend_hash(uint64_t hash, uint64_t value) {
  hash = (hash + value + 1) * 0x9E3779B97F4A7C15;
  return hash ^ (hash >> 29);
}

bool is_unit_symbol(int32_t code_point) {
  return utf8proc_category(code_point) == UTF8PROC_CATEGORY_SC ||
         std::u32string_view(U"%‰§±≠≤≥").find(static_cast<char32_t>(code_point)) != std::u32string_view::npos;
}

// Each wide character is a word, because Chinese and Japanese lines may end anywhere. So is a unit's symbol.
std::vector<uint64_t> hash_words(std::string_view text) {
  std::vector<uint64_t> hashes;
  bool follows_digit = false;
  for (bool is_in_word = false; !text.empty();) {
    const int32_t code_point = consume_code_point(text);
    const bool is_digit_separator = std::exchange(follows_digit, code_point >= '0' && code_point <= '9') &&
                                    (code_point == '.' || code_point == ',') && !text.empty() &&
                                    absl::ascii_isdigit(text.front());
    const utf8proc_category_t category = utf8proc_category(code_point);
    const bool is_symbol = is_unit_symbol(code_point);
    if (!is_symbol && !is_digit_separator &&
        (category < UTF8PROC_CATEGORY_LU || category > UTF8PROC_CATEGORY_NO)) {
      is_in_word = false;
      continue;
    }
    const bool is_whole_word = is_symbol || utf8proc_charwidth(code_point) == 2;
    if (!std::exchange(is_in_word, !is_whole_word) || is_whole_word) {
      hashes.push_back(0);
    }
    hashes.back() = extend_hash(hashes.back(), utf8proc_tolower(code_point));
  }
  return hashes;
}

class WordSequenceSet {
 public:
  void insert_sequences(std::span<const uint64_t> words) {
    for (; !words.empty(); words = words.subspan(1)) {
      for (size_t count = 1; count <= std::min(kSequenceWordCount, words.size()); ++count) {
        hashes_.insert(hash_sequence(words.first(count)));
      }
    }
  }

  bool has_sequences(std::span<const uint64_t> words) const {
    const size_t count = std::min(kSequenceWordCount, words.size());
    for (; count != 0 && words.size() >= count; words = words.subspan(1)) {
      if (!hashes_.contains(hash_sequence(words.first(count)))) {
        return false;
      }
    }
    return true;
  }

 private:
  static uint64_t hash_sequence(std::span<const uint64_t> words) {
    uint64_t hash = 0;
    std::ranges::for_each(words, [&](uint64_t word) { hash = extend_hash(extend_hash(hash, 0), word); });
    return hash;
  }

  absl::flat_hash_set<uint64_t> hashes_;
};

std::string_view consume_paragraph(std::string_view& text) {
  size_t size = 0;
  while (size < text.size() && text[size] != '\t' && !text.substr(size).starts_with("\n\n")) {
    ++size;
  }
  const std::string_view paragraph = text.substr(0, size);
  text.remove_prefix(std::min(text.find_first_not_of("\t\n", size), text.size()));
  return paragraph;
}

}  // namespace

std::vector<std::string_view> list_missing_paragraphs(std::string_view body,
                                                      std::span<const std::string> alternatives,
                                                      const ListLabels& labels) {
  std::vector<std::string_view> paragraphs;
  if (alternatives.empty()) {
    return paragraphs;
  }
  WordSequenceSet sequences;
  sequences.insert_sequences(hash_words(body));
  for (const bool removes_bare_urls : {false, true}) {
    if (const std::string text = remove_links(body, removes_bare_urls); text != body) {
      sequences.insert_sequences(hash_words(text));
    }
  }
  for (std::string_view rest : alternatives) {
    while (!rest.empty()) {
      const std::string_view paragraph = consume_paragraph(rest);
      const std::string first_word(paragraph.substr(0, paragraph.find(' ') + 1));
      if (const std::vector<uint64_t> words =
              hash_words(paragraph.substr(labels.contains(first_word) ? first_word.size() : 0));
          !sequences.has_sequences(words)) {
        sequences.insert_sequences(words);
        paragraphs.push_back(paragraph);
      }
    }
  }
  return paragraphs;
}

}  // namespace driftless
