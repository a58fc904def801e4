#include "embedding/anchor_texts.h"

#include <algorithm>
#include <numeric>

#include "common/limits.h"
#include "embedding/model_bundle.h"
#include "embedding/split_mix.h"

namespace driftless {
namespace {

// Exercises case, truncation, digits, repetition, accents, compatibility forms and unspaced scripts.
constexpr std::string_view kSentinel =
    "The Licensee's non-exclusive INDEMNIFICATION of the \uFB01rm, No. 20240131: K\u00FCndigung "
    "R\u00C9SILIATION, \u201CДОГОВОР\u201D 合同解除 계약";

constexpr std::array<std::string_view, 16> kClauses = {
    "Either party may terminate this Agreement for convenience upon thirty (30) days' written notice.",
    "IN NO EVENT SHALL THE SUPPLIER'S AGGREGATE LIABILITY EXCEED $1,000,000.00.",
    "Der Mieter hat die Wohnung gemäß § 546 ordnungsgemäß zurückzugeben.",
    "Le présent contrat est régi par le droit français, à l’exclusion de tout autre.",
    "La indemnización será pagada al año siguiente.",
    "İşbu sözleşme İSTANBUL'da imzalanmıştır.",
    "Hợp đồng này có hiệu lực kể từ ngày ký.",
    "Стороны освобождаются от ответственности за неисполнение обязательств.",
    "Η ΣΎΜΒΑΣΗ λύεται με έγγραφη καταγγελία της μίσθωσης.",
    "يجوز لأي من الطرفين إنهاء هذا العقد بإشعار كتابي.",
    "הסכם זה כפוף לדיני מדינת ישראל.",
    "यह अनुबंध दोनों पक्षों पर बाध्यकारी होगा।",
    "สัญญานี้มีผลบังคับใช้ตั้งแต่วันที่ลงนาม",
    "任何一方均可提前三十日书面通知解除本合同。",
    "本契約は日本法に準拠し、ライセンスは譲渡できません。",
    "본 계약은 대한민국 법률에 따라 해석된다.",
};

// Returns one five-letter word for each row.
std::vector<std::string> find_row_words() {
  std::vector<std::string> words(kRowCount);
  std::string word = "aaaaa";
  for (size_t missing_count = kRowCount; missing_count > 0;) {
    if (std::string& row_word = words[compute_token_row(word)]; row_word.empty()) {
      row_word = word;
      --missing_count;
    }
    for (size_t index = 0; ++word.at(index) > 'z'; ++index) {
      word[index] = 'a';
    }
  }
  return words;
}

// Rows of similar weight share an anchor, so that no row's change is lost in rounding beside heavier rows.
void add_row_anchors(const WeightTable& table, std::span<const std::string> row_words,
                     std::vector<std::string>& anchors) {
  std::vector<uint32_t> rows(kRowCount);
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::stable_sort(rows, {}, [&](uint32_t row) { return table.weights[row]; });
  for (size_t index = 0; index < kRowCount; ++index) {
    (index % kRowsPerAnchor == 0 ? anchors.emplace_back() : anchors.back() += ' ') += row_words[rows[index]];
  }
}

// Covers every ASCII character, every replaced code point, and both sides of every change of class.
// Each stands between letters, where every class gives other tokens.
void add_character_anchors(const CharacterTable& characters, std::vector<std::string>& anchors) {
  constexpr size_t kCharactersPerAnchor = 16;
  size_t character_count = 0;
  for (uint32_t code_point = 1; code_point < CharacterTable::kEntryCount; ++code_point) {
    const CharacterClass character_class = characters.get_class(code_point);
    if (code_point >= 0x80 && character_class != CharacterClass::kReplaced &&
        character_class == characters.get_class(code_point - 1) &&
        character_class == characters.get_class(code_point + 1)) {
      continue;
    }
    if (code_point == 0x80) {
      character_count = 0;  // Keeps the ASCII anchors free of other characters.
    }
    const char letter = static_cast<char>('a' + character_count % kCharactersPerAnchor);
    std::string& anchor =
        character_count++ % kCharactersPerAnchor == 0 ? anchors.emplace_back() : anchors.back();
    append_utf8(code_point, anchor += letter);
    anchor += {letter, ' '};
  }
}

// Covers every word length, with and without a final digit, and every frequency weight.
void add_word_anchors(std::vector<std::string>& anchors) {
  constexpr std::string_view kLongWord = "counterindemnification";
  for (size_t length = 1; length <= kLongWord.size(); ++length) {
    anchors.push_back(fmt::format("{0} {0}7", kLongWord.substr(0, length)));
  }
  std::string repeated = "notice period";
  for (uint32_t count = 1; count <= kMaxOccurrenceCount + 1; ++count) {
    anchors.push_back(repeated += " waiver");
  }
}

}  // namespace

std::vector<std::string> build_anchor_texts(const ModelParameters& parameters) {
  const std::vector<std::string> row_words = find_row_words();
  std::vector<std::string> anchors = {std::string(kSentinel)};
  add_row_anchors(*parameters.table, row_words, anchors);
  anchors.insert(anchors.end(), kClauses.begin(), kClauses.end());
  add_word_anchors(anchors);
  add_character_anchors(*parameters.tokenizer.characters, anchors);

  SplitMix generator(0);
  for (size_t size = 256; size <= kMaxTextBytes; size *= 2) {
    std::string& anchor = anchors.emplace_back();
    while (anchor.size() + row_words.front().size() < size) {
      anchor.append(row_words[generator.draw_bits() % kRowCount]).push_back(' ');
    }
  }
  DRIFTLESS_CHECK(anchors.size() <= kAnchorCount);
  while (anchors.size() < kAnchorCount) {
    anchors.push_back(fmt::format("{}. {}", anchors.size(), kClauses[anchors.size() % kClauses.size()]));
  }
  return anchors;
}

}  // namespace driftless
