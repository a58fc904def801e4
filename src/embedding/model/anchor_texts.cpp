#include "embedding/model/anchor_texts.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <numeric>

#include "common/limits.h"
#include "embedding/cells/term_model.h"
#include "embedding/model/cell_anchors.h"
#include "embedding/model/model_bundle.h"
#include "embedding/split_mix.h"
#include "embedding/text/key_literal.h"
#include "embedding/text/word_rules.h"

namespace driftless {
namespace {

// Exercises case, long words, compounds, numbers, accents, compatibility forms and unspaced scripts.
constexpr std::string_view kSentinel =
    "The Licensee's non-exclusive INDEMNIFICATION of the \uFB01rm, No. 10.2 $2,500: K\u00FCndigung "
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

// Each rule of word_rules.h, on both sides of its conditions.
constexpr std::array<std::string_view, 10> kWordRuleTexts = {
    "1,250; 12'345'678; 1234,567; 0,125; 1,2345; usd7,500k; 1,111,222,333,444,555,666",
    "2.125; 3.000; 4.000%; 5.125.375; 6.250,75; 7 125; 8 000; 9 125 375; 11 250,5",
    "10.2; 2.10; 3.1.4; 1,5; 2,75; 7.1,7.2; 25.00; 26,00; 27.0; 28.00.1; 4a.5; 6.b; 2.1term; 2.2bis",
    "l.l.c.; u.s; x.yz; a b c; t e r m; w a i v er",
    "non-compete; out-of-pocket; zq-xj; form 10-k; 12-34; up--to; up -to; by_law; by_ law",
    "termi-\nnation; indem-\r\n    nity; 56- day; day- 78; war\u00AD\n ranty; th-e",
    "1/2/2020; 10:30; and/or; 9/x; x:9",
    "401(k); 5.3(b)(ii); 6(7); term(s); (c)(iv); (d) (v)",
    "liability1; fees12; fees123; ab1; a1b2; damages\u00B9; 1\u00BD; Acme\u2122",
    "甲abc乙 丙丁。戊-己",
};

// The texts from which anchors are composed.
struct Spellings {
  std::vector<std::string> rows;   // Element i reads row i.
  std::vector<std::string> pairs;  // Two words with a space between them, which form a known pair.
};

bool is_pair(std::string_view spelling) {
  return spelling.find(' ') != std::string_view::npos;
}

// Spells the vocabulary with its words, and each hashed row with a five-letter word outside it.
Spellings spell_with_words(const Vocabulary& vocabulary, std::span<const std::string> words) {
  Spellings spellings{.rows = {words.begin(), words.end()}};
  std::ranges::copy_if(words, std::back_inserter(spellings.pairs), is_pair);
  spellings.rows.resize(vocabulary.get_row_count());
  std::string word = "aaaaa";
  for (size_t missing_count = vocabulary.get_hashed_row_count(); missing_count > 0;) {
    const uint64_t key = compute_token_key(word);
    if (std::string& text = spellings.rows[vocabulary.get_hashed_word_row(key)];
        text.empty() && vocabulary.find_row(key) == Vocabulary::kNoRow) {
      text = word;
      --missing_count;
    }
    for (size_t index = 0; ++word.at(index) > 'z'; ++index) {
      word[index] = 'a';
    }
  }
  return spellings;
}

// Spells everything with key literals. words only tells which rows are pairs.
Spellings spell_with_literals(const Vocabulary& vocabulary, std::span<const std::string> words) {
  Spellings spellings;
  const std::vector<uint64_t>& keys = vocabulary.get_keys();
  std::ranges::transform(keys, std::back_inserter(spellings.rows), format_key_literal);
  spellings.rows.resize(vocabulary.get_row_count());
  SplitMix generator(0);
  for (size_t missing_count = vocabulary.get_hashed_row_count(); missing_count > 0;) {
    const uint64_t key = generator.draw_bits() & kShortKeyMask;
    if (std::string& text = spellings.rows[vocabulary.get_hashed_word_row(key)];
        text.empty() && vocabulary.find_row(key) == Vocabulary::kNoRow) {
      text = format_key_literal(key);
      --missing_count;
    }
  }
  for (size_t row = 0; row < keys.size(); ++row) {
    if (is_pair(words[row])) {
      // Any first word has a second one that completes the pair's key.
      const uint64_t first_key = generator.draw_bits() & kShortKeyMask;
      spellings.pairs.push_back(format_key_literal(first_key) + ' ' +
                                format_key_literal(keys[row] - compute_pair_key(first_key, 0)));
    }
  }
  return spellings;
}

// Rows of similar weight share an anchor, so that no row's change is lost in rounding beside heavier rows.
void add_row_anchors(const WeightTable& table, std::span<const std::string> row_texts,
                     std::vector<std::string>& anchors) {
  std::vector<uint32_t> rows(row_texts.size());
  std::iota(rows.begin(), rows.end(), 0);
  std::ranges::stable_sort(rows, {}, [&](uint32_t row) { return table.weights[row]; });
  const size_t first_anchor = anchors.size();
  anchors.resize(first_anchor + kRowAnchorCount);
  for (size_t index = 0; index < rows.size(); ++index) {
    std::string& anchor = anchors[first_anchor + index * kRowAnchorCount / rows.size()];
    anchor.append(anchor.empty() ? "" : "; ").append(row_texts[rows[index]]);
  }
}

// True if code_point is ASCII punctuation, or is replaced by a sequence that starts with it.
bool is_punctuation(const CharacterTable& characters, uint32_t code_point) {
  if (characters.get_class(code_point) == CharacterClass::kReplaced) {
    const std::span<const uint32_t> replacement = characters.get_replacement(code_point);
    code_point = replacement.empty() ? 0 : CharacterTable::decode_code_point(replacement.front());
  }
  return code_point > ' ' && code_point < 0x80 &&
         classify_code_point(code_point) == CharacterClass::kSeparator;
}

// Covers what ends a word pair: each punctuation character on either side of a space, and each distance.
void add_pair_anchors(const TokenizerSettings& tokenizer, const Spellings& spellings,
                      std::vector<std::string>& anchors) {
  constexpr size_t kCharactersPerAnchor = 12;
  const std::vector<std::string>& pairs = spellings.pairs;
  if (pairs.empty()) {
    return;
  }
  size_t pair_index = 0;
  const auto format_next_pair = [&](std::string_view gap) {
    const std::string_view pair = pairs[pair_index++ % pairs.size()];
    const size_t space = pair.find(' ');
    return fmt::format("{}{}{}; ", pair.substr(0, space), gap, pair.substr(space + 1));
  };
  std::vector<std::string> texts;
  for (uint32_t code_point = 1; code_point < CharacterTable::kEntryCount; ++code_point) {
    if (is_punctuation(*tokenizer.characters, code_point)) {
      std::string character;
      append_utf8(code_point, character);
      texts.push_back(format_next_pair(character + ' '));
      texts.back() += format_next_pair(fmt::format(" {}", character));
    }
  }
  const uint32_t stop_word_count = tokenizer.vocabulary->get_stop_word_count();
  std::string gap = " ";
  for (size_t count = 1; count <= kMaxPairDistance && stop_word_count > 0; ++count) {
    texts.push_back(format_next_pair(gap += spellings.rows[stop_word_count - 1] + "  "));
  }
  for (size_t index = 0; index < texts.size(); ++index) {
    (index % kCharactersPerAnchor == 0 ? anchors.emplace_back() : anchors.back()) += texts[index];
  }
}

// Covers every ordered pair that is a term, by two key literals.
void add_pair_term_anchors(std::span<const uint64_t> pair_keys, std::vector<std::string>& anchors) {
  constexpr size_t kPairsPerAnchor = 256;
  constexpr uint64_t kFirstKey = uint64_t{1} << 32;
  for (size_t index = 0; index < pair_keys.size(); ++index) {
    (index % kPairsPerAnchor == 0 ? anchors.emplace_back() : anchors.back()) +=
        fmt::format("{} {};", format_key_literal(kFirstKey),
                    format_key_literal(pair_keys[index] - compute_ordered_pair_key(kFirstKey, 0)));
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

// Covers every word length, with and without a final digit, the longest line break, and every frequency
// weight.
void add_word_anchors(std::vector<std::string>& anchors) {
  constexpr std::string_view kLongWord = "counterindemnification";
  for (size_t length = 1; length <= kLongWord.size(); ++length) {
    anchors.push_back(fmt::format("{0} {0}7", kLongWord.substr(0, length)));
  }
  anchors.push_back(fmt::format("sub-{0}lease; pre-{0} paid", std::string(kMaxLineBreakBytes, ' ')));
  std::string repeated = "notice period";
  for (uint32_t count = 1; count <= kMaxOccurrenceCount + 1; ++count) {
    anchors.push_back(repeated += " waiver");
  }
}

}  // namespace

std::vector<std::string> build_anchor_texts(const ModelParameters& parameters,
                                            std::span<const std::string> words) {
  const bool uses_literals = parameters.tokenizer.key_mask == kShortKeyMask;
  const Spellings spellings =
      (uses_literals ? spell_with_literals : spell_with_words)(*parameters.tokenizer.vocabulary, words);
  const std::vector<std::string>& row_texts = spellings.rows;
  std::vector<std::string> anchors = {std::string(kSentinel)};
  add_row_anchors(*parameters.table, row_texts, anchors);
  anchors.insert(anchors.end(), kClauses.begin(), kClauses.end());
  anchors.insert(anchors.end(), kWordRuleTexts.begin(), kWordRuleTexts.end());
  if (uses_literals) {
    // A search of the bundle for a client of this name would find it.
    absl::StrReplaceAll({{"Acme", "Zqxj"}}, &anchors.back() - 1);
  }
  add_word_anchors(anchors);
  add_character_anchors(*parameters.tokenizer.characters, anchors);
  add_pair_anchors(parameters.tokenizer, spellings, anchors);
  if (parameters.cells) {
    add_pair_term_anchors(parameters.terms->get_tables().pairs->get_keys(), anchors);
    std::ranges::move(build_cell_anchors(parameters, row_texts, anchors), std::back_inserter(anchors));
  }

  SplitMix generator(0);
  for (size_t size = 256; size <= kMaxTextBytes; size *= 2) {
    std::string& anchor = anchors.emplace_back();
    for (std::string_view text; anchor.size() + text.size() < size;
         text = row_texts[generator.draw_bits() % row_texts.size()]) {
      anchor.append(text).push_back(' ');
    }
  }
  DRIFTLESS_CHECK(anchors.size() <= kAnchorCount);
  while (anchors.size() < kAnchorCount) {
    anchors.push_back(fmt::format("{}. {}", anchors.size(), kClauses[anchors.size() % kClauses.size()]));
  }
  return anchors;
}

}  // namespace driftless
