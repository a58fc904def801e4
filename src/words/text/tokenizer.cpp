// The rules of docs/phrases.md that divide a stored text into a TokenGraph.
#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <optional>
#include <ranges>
#include <span>
#include <utility>

#include "common/passages/stored_text.h"
#include "common/text.h"
#include "index/intrinsics.h"
#include "words/text/characters.h"
#include "words/text/page_labels.h"
#include "words/text/strokes.h"
#include "words/text/text_columns.h"
#include "words/text/token_graph.h"

namespace driftless {
namespace {

// A hyphen at the end of a line joins two parts of a word only if each has this many bytes.
constexpr size_t kMinWordPartBytes = 2;
// These three keep the number of paths between neighboring words small.
constexpr uint32_t kMaxWordPartCount = 4;
constexpr size_t kMaxMarginCount = 64;
// The lines of a passage's margins that get a skip of their own, beside the last of each margin.
constexpr size_t kMaxInnerMarginLineCount = 48;

constexpr int32_t kBarrierCodePoint = 0x2063;
constexpr int32_t kPerMilleSign = 0x2030;
// Unicode counts the radicals as symbols, but the text of a PDF has them in place of Han characters.
constexpr int32_t kFirstRadical = 0x2E80;
constexpr int32_t kLastRadical = 0x2FDF;

// The lowercase form of each ASCII letter or digit, and zero for any other byte.
constexpr std::array<char, 256> kWordBytes = [] {
  std::array<char, 256> bytes{};
  for (const char byte : std::string_view("abcdefghijklmnopqrstuvwxyz0123456789")) {
    bytes[byte] = byte;
    bytes[byte >= 'a' ? byte - 'a' + 'A' : byte] = byte;
  }
  return bytes;
}();

// The classes of the next 64 bytes of a text, with one bit for each byte.
struct ByteBlock {
  static constexpr size_t kSize = 64;
  static constexpr size_t kVectorBytes = sizeof(__m128i);

  // The bytes after the end of text need a rule.
  ByteBlock(std::string_view text, bool follows_digit) {
    std::array<char, kSize> padded_text{};
    const char* const input = text.size() >= kSize ? text.data() : padded_text.data();
    text.copy(padded_text.data(), text.size() >= kSize ? 0 : text.size());
    uint64_t digit_separators = 0;
    for (size_t offset = 0; offset < kSize; offset += kVectorBytes) {
      const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(input + offset));
      const __m128i lowered = bytes | _mm_set1_epi8(0x20);
      _mm_storeu_si128(reinterpret_cast<__m128i*>(&lowercase[offset]), lowered);
      const auto find_byte = [&](char byte) { return _mm_cmpeq_epi8(bytes, _mm_set1_epi8(byte)); };
      const auto get_bits = [&](__m128i mask) {
        return static_cast<uint64_t>(_mm_movemask_epi8(mask)) << offset;
      };
      digits |= get_bits(find_range(bytes, '0', '9'));
      word_bytes |= get_bits(find_range(lowered, 'a', 'z'));
      digit_separators |= get_bits(find_byte('.') | find_byte(','));
      rule_bytes |= get_bits(~(find_range(bytes, ' ', '~') | find_byte('\n')) | find_byte('$') |
                             find_byte('%') | find_byte('-'));
    }
    word_bytes |= digits;
    rule_bytes |= digit_separators & (digits << 1 | (follows_digit ? 1 : 0));
  }

  static __m128i find_range(__m128i bytes, char first, char last) {
    return _mm_cmpgt_epi8(bytes, _mm_set1_epi8(static_cast<char>(first - 1))) &
           _mm_cmplt_epi8(bytes, _mm_set1_epi8(static_cast<char>(last + 1)));
  }

  uint64_t digits = 0;
  uint64_t word_bytes = 0;  // ASCII letters and digits.
  uint64_t rule_bytes = 0;  // All but those, and the bytes that only separate words here.
  std::array<char, kSize + kVectorBytes> lowercase{};  // Valid for the word bytes.
};

[[DRIFTLESS_AVX512_BIT_INSTRUCTIONS]] uint64_t find_byte_range(__m512i bytes, char first, char last) {
  return _mm512_cmple_epu8_mask(_mm512_sub_epi8(bytes, _mm512_set1_epi8(first)),
                                _mm512_set1_epi8(static_cast<char>(last - first)));
}

bool is_amount_sign(int32_t code_point) {
  return code_point < 0x80
             ? code_point == '$' || code_point == '%'
             : code_point == kPerMilleSign || utf8proc_category(code_point) == UTF8PROC_CATEGORY_SC;
}

bool is_unspaced_mark(int32_t code_point) {
  return utf8proc_category(code_point) == UTF8PROC_CATEGORY_MN &&
         classify_code_point(code_point) == CharacterClass::kUnspaced;
}

bool is_letter_byte(char byte) {
  return absl::ascii_isalpha(byte) || !absl::ascii_isascii(byte);
}

bool is_later_word_part(std::string_view token) {
  return token.size() >= kMinWordPartBytes && is_letter_byte(token.front());
}

}  // namespace

class TokenGraph::Tokenizer {
 public:
  // token_ranges is null, or gets an element for each token of an empty graph.
  explicit Tokenizer(TokenGraph& graph, std::vector<TextRange>* token_ranges = nullptr)
      : graph_(graph), token_ranges_(token_ranges), byte_count_(graph.token_offsets_.back()) {}

  void read_passage(std::string_view stored_text, bool is_excerpt = false) {
    keeps_strokes_ = is_excerpt;
    const std::string_view text = remove_margins(stored_text);
    const std::vector<std::string_view> column_gaps =
        is_excerpt ? std::vector<std::string_view>() : find_column_gaps(text);
    for (const std::string_view gap : column_gaps) {
      column_edges_.insert(column_edges_.end(), {{gap.begin(), /*ends_line=*/true}, {gap.end()}});
    }
    std::ranges::sort(column_edges_, {}, &ColumnEdge::position);
    const auto join_count = std::ssize(graph_.joins_);
    const auto skip_count = std::ssize(graph_.skips_);
    size_t offset = 0;
    for (const MarginRange& margin : list_margins(text, stored_text)) {
      read_text(text.substr(offset, margin.begin - offset));
      read_margin(text.substr(margin.begin, margin.end - margin.begin));
      offset = margin.end;
    }
    read_text(text.substr(offset));
    end_token();
    add_jumps(column_gaps);
    std::ranges::sort(graph_.joins_ | std::views::drop(join_count), {}, &Join::begin);
    std::ranges::sort(graph_.skips_ | std::views::drop(skip_count), {}, &Skip::begin);
  }

 private:
  enum class State {
    kBetweenTokens,
    kInWord,
    kAfterSoftHyphen,      // The next word character continues the word, also after white space.
    kAfterDigitSeparator,  // A digit continues the word, after digit_separator_.
    kAfterUnspaced,        // Marks may follow.
  };
  // A word that a hyphen follows, and then only white space and margins.
  struct HyphenatedWord {
    TokenNode node = 0;
    bool has_line_break = false;
  };

  // The start or the end of a line of a column.
  struct ColumnEdge {
    const char* position = nullptr;
    bool ends_line = false;
    TokenNode node = 0;
    bool follows_hyphen = false;
  };

  // Returns the recorded margins, and the page labels outside them.
  std::vector<MarginRange> list_margins(std::string_view text, std::string_view stored_text) const {
    std::vector<MarginRange> margins = decode_margins(stored_text);
    margins.resize(std::min(margins.size(), kMaxMarginCount));
    for (const MarginRange label : find_page_labels(text, characters_, kMaxMarginCount)) {
      const auto next = std::ranges::upper_bound(margins, label.begin, {}, &MarginRange::end);
      if (next == margins.end() || next->begin >= label.end) {
        margins.insert(next, label);
      }
    }
    return margins;
  }

  // text follows that of the previous call. Locates the column edges in it.
  void read_text(std::string_view text) {
    for (; edge_count_ < column_edges_.size() && column_edges_[edge_count_].position <= text.end();
         ++edge_count_) {
      ColumnEdge& edge = column_edges_[edge_count_];
      read_characters({text.begin(), edge.position});
      text = {edge.position, text.end()};
      if (edge.ends_line) {
        end_line();
      }
      edge.node = graph_.get_last_node();
      edge.follows_hyphen = hyphenated_word_ && hyphenated_word_->node + 1 == edge.node;
    }
    read_characters(text);
  }

  void read_characters(std::string_view text) {
    while (token_ranges_ != nullptr && !text.empty()) {
      read_character(consume_code_point(text));
      record_character();
    }
    while (!text.empty()) {
      if (state_ == State::kBetweenTokens && !hyphenated_word_) {
        graph_.uses_avx512_ ? read_plain_words_with_avx512(text) : read_plain_words(text);
      }
      if (!text.empty()) {
        read_character(consume_code_point(text));
      }
    }
  }

  void record_character() {
    const uint32_t begin = code_point_count_++;
    token_ranges_->resize(graph_.get_last_node() + (state_ == State::kBetweenTokens ? 0 : 1),
                          {begin, begin + 1});
    if (state_ == State::kInWord || state_ == State::kAfterUnspaced) {
      token_ranges_->back().end = begin + 1;
    }
  }

  // A shortcut with the effect of read_character, up to the first byte to which a further rule may apply.
  void read_plain_words(std::string_view& text) {
    bool is_in_word = false;
    bool follows_digit = false;
    for (size_t size = ByteBlock::kSize; size == ByteBlock::kSize; text.remove_prefix(size)) {
      const ByteBlock block(text, follows_digit);
      size = std::countr_zero(block.rule_bytes);
      const uint64_t plain_bytes = (block.rule_bytes - 1) & ~block.rule_bytes;
      const uint64_t word_bytes = block.word_bytes & plain_bytes;
      if (is_in_word && (plain_bytes & ~word_bytes & 1) != 0) {
        graph_.token_offsets_.push_back(byte_count_);
      }
      append_words(block, word_bytes, size);
      is_in_word = size == 0 ? is_in_word : (word_bytes >> (size - 1) & 1) != 0;
      follows_digit = block.digits >> (ByteBlock::kSize - 1) != 0;
    }
    state_ = is_in_word ? State::kInWord : State::kBetweenTokens;
  }

  // The same as read_plain_words, without a loop over the words.
  [[DRIFTLESS_AVX512_BIT_INSTRUCTIONS]] void read_plain_words_with_avx512(std::string_view& text) {
    constexpr size_t kMaxBlockTokenCount = ByteBlock::kSize / 2;
    static constexpr auto kIndexes = [] {
      std::array<uint8_t, ByteBlock::kSize> indexes{};
      std::iota(indexes.begin(), indexes.end(), 0);
      return indexes;
    }();
    std::array<uint32_t, 8 * kMaxBlockTokenCount> token_ends;  // NOLINT(*-member-init): written first.
    uint32_t* token_end = token_ends.data();
    const auto append_token_ends = [&] {
      graph_.token_offsets_.insert(graph_.token_offsets_.end(), token_ends.data(), token_end);
      token_end = token_ends.data();
    };
    uint64_t is_in_word = 0;
    uint64_t follows_digit = 0;
    for (size_t size = ByteBlock::kSize; size == ByteBlock::kSize; text.remove_prefix(size)) {
      const __m512i bytes = _mm512_maskz_loadu_epi8(
          _bzhi_u64(~uint64_t{0}, std::min(text.size(), ByteBlock::kSize)), text.data());
      const __m512i lowered = bytes | _mm512_set1_epi8(0x20);
      const uint64_t digits = find_byte_range(bytes, '0', '9');
      const uint64_t digit_separators = find_byte_range(bytes | _mm512_set1_epi8(2), '.', '.');  // And ",".
      const uint64_t rule_bytes = ~(find_byte_range(bytes, ' ', '~') | find_byte_range(bytes, '\n', '\n')) |
                                  find_byte_range(bytes, '$', '%') | find_byte_range(bytes, '-', '-') |
                                  (digit_separators & (digits << 1 | follows_digit));
      size = std::countr_zero(rule_bytes);
      const uint64_t plain_bytes = (rule_bytes - 1) & ~rule_bytes;
      const uint64_t word_bytes = (find_byte_range(lowered, 'a', 'z') | digits) & plain_bytes;
      _mm512_storeu_si512(reserve_bytes(ByteBlock::kSize), _mm512_maskz_compress_epi8(word_bytes, lowered));

      // Without the other bytes, each separator that ends a word has the index of that end plus its own rank.
      const uint64_t separators = (word_bytes << 1 | is_in_word) & ~word_bytes & plain_bytes;
      const __m512i indexes = _mm512_loadu_si512(kIndexes.data());
      const __m512i ends = _mm512_sub_epi8(
          _mm512_maskz_compress_epi8(_pext_u64(separators, word_bytes | separators), indexes), indexes);
      const __m512i base = _mm512_set1_epi32(static_cast<int>(byte_count_));
      _mm512_storeu_si512(token_end,
                          _mm512_add_epi32(base, _mm512_cvtepu8_epi32(_mm512_castsi512_si128(ends))));
      _mm512_storeu_si512(token_end + kMaxBlockTokenCount / 2,
                          _mm512_add_epi32(base, _mm512_cvtepu8_epi32(_mm512_extracti32x4_epi32(ends, 1))));
      token_end += std::popcount(separators);
      if (token_end > token_ends.end() - kMaxBlockTokenCount) {
        append_token_ends();
      }
      byte_count_ += std::popcount(word_bytes);
      is_in_word = size == 0 ? is_in_word : word_bytes >> (size - 1) & 1;
      follows_digit = digits >> (ByteBlock::kSize - 1);
    }
    append_token_ends();
    state_ = is_in_word != 0 ? State::kInWord : State::kBetweenTokens;
  }

  // Appends each run of word_bytes, and ends its token unless it reaches size.
  void append_words(const ByteBlock& block, uint64_t word_bytes, size_t size) {
    char* const output = reserve_bytes(block.lowercase.size()) - byte_count_;
    std::array<uint32_t, ByteBlock::kSize / 2>
        token_ends;  // NOLINT(*-member-init): only written ones are read.
    size_t token_count = 0;
    size_t end = byte_count_;
    while (word_bytes != 0) {
      const int begin = std::countr_zero(word_bytes);
      // The carry clears the run, and sets the bit after it.
      const uint64_t carried_bytes = word_bytes + (word_bytes & -word_bytes);
      const size_t word_size = std::countr_zero(carried_bytes) - begin;
      std::memcpy(&output[end], &block.lowercase[begin], ByteBlock::kVectorBytes);
      if (word_size > ByteBlock::kVectorBytes) [[unlikely]] {
        std::memcpy(&output[end], &block.lowercase[begin], word_size);
      }
      end += word_size;
      token_ends[token_count] = end;
      token_count += begin + word_size < size ? 1 : 0;
      word_bytes &= carried_bytes;
    }
    graph_.token_offsets_.insert(graph_.token_offsets_.end(), token_ends.data(),
                                 token_ends.data() + token_count);
    byte_count_ = end;
  }

  // Ends the token before a text that does not continue it.
  void end_line() {
    if (state_ == State::kAfterSoftHyphen) {
      end_hyphenated_word();
    }
    end_token();
  }

  // Each line has its own skip, because a line that recurs on every page may still belong to the sentence.
  void read_margin(std::string_view text) {
    end_line();
    const std::optional<HyphenatedWord> word = std::exchange(hyphenated_word_, std::nullopt);
    TokenNode begin = graph_.get_last_node();
    while (!text.empty()) {
      const size_t line_size = std::min(text.find_first_of("\n\f"), text.size() - 1) + 1;
      read_text(text.substr(0, line_size));
      text.remove_prefix(line_size);
      if (state_ == State::kBetweenTokens && begin != graph_.get_last_node() && !is_blank(text) &&
          inner_margin_line_count_++ < kMaxInnerMarginLineCount) {
        add_skip(std::exchange(begin, graph_.get_last_node()));
      }
    }
    end_token();
    add_skip(begin);
    last_symbol_skip_.reset();
    hyphenated_word_ = word ? std::optional(HyphenatedWord{word->node, true}) : std::nullopt;
  }

  void read_character(int32_t code_point) {
    if (code_point >= ' ' && code_point < 0x80) {
      read_normalized_character(
          code_point, kWordBytes[code_point] != 0 ? CharacterClass::kWord : CharacterClass::kSeparator);
    } else if (code_point == kInvalidCodePoint) {
      read_separator(' ');
    } else if (code_point == kBarrierCodePoint) {
      read_barrier();
    } else if (const CharacterClass character_class = characters_.get_class(code_point);
               character_class != CharacterClass::kReplaced) {
      read_normalized_character(code_point, character_class);
    } else {
      read_replaced_character(code_point);
    }
  }

  // A symbol such as "№" or "₨" is no part of an adjacent word. A phrase may omit it, unless it is a currency
  // sign.
  void read_replaced_character(int32_t code_point) {
    const utf8proc_category_t category = utf8proc_category(code_point);
    const bool is_optional =
        category == UTF8PROC_CATEGORY_SO && (code_point < kFirstRadical || code_point > kLastRadical);
    const bool is_detached = is_optional || category == UTF8PROC_CATEGORY_SC;
    const std::optional<HyphenatedWord> word =
        state_ == State::kBetweenTokens ? hyphenated_word_ : std::nullopt;
    if (is_detached) {
      read_separator('*');
    }
    const TokenNode begin = graph_.get_last_node();
    for (const uint32_t part : characters_.get_replacement(code_point)) {
      read_normalized_character(static_cast<int32_t>(CharacterTable::decode_code_point(part)),
                                CharacterTable::decode_class(part));
    }
    if (is_detached) {
      read_separator('*');
    }
    if (is_optional) {
      add_symbol_skip(begin);
      hyphenated_word_ = word;
    }
  }

  void read_normalized_character(int32_t code_point, CharacterClass character_class) {
    if (state_ == State::kAfterUnspaced && is_unspaced_mark(code_point)) {
      marks_.push_back(code_point);
    } else if (character_class == CharacterClass::kWord) {
      read_word_character(code_point);
    } else if (character_class == CharacterClass::kUnspaced || is_amount_sign(code_point)) {
      read_separator('*');
      append_code_point(code_point);
      state_ = State::kAfterUnspaced;
    } else {
      read_separator(code_point);
    }
  }

  void read_word_character(int32_t code_point) {
    if (state_ == State::kAfterDigitSeparator && code_point >= '0' && code_point <= '9') {
      append_code_point(digit_separator_);
    } else if (state_ == State::kAfterDigitSeparator || state_ == State::kAfterUnspaced) {
      end_token();
    } else if (state_ == State::kBetweenTokens && hyphenated_word_ && !hyphenated_word_->has_line_break) {
      hyphenated_word_.reset();
    }
    if (code_point < 0x80) {
      append_code_point(kWordBytes[code_point]);
    } else {
      append_code_point(keeps_strokes_ ? code_point : remove_stroke(code_point));
    }
    state_ = State::kInWord;
  }

  void read_separator(int32_t code_point) {
    const bool is_line_break = code_point == CharacterTable::kLineBreak;
    const bool is_space = code_point <= ' ' || is_line_break;
    const bool is_in_word = state_ == State::kInWord || state_ == State::kAfterSoftHyphen;
    if (is_in_word &&
        (code_point == CharacterTable::kOptionalHyphen || (is_space && state_ != State::kInWord))) {
      state_ = State::kAfterSoftHyphen;
    } else if (is_in_word && (code_point == '.' || code_point == ',') &&
               absl::ascii_isdigit(graph_.bytes_[byte_count_ - 1])) {
      digit_separator_ = code_point;
      state_ = State::kAfterDigitSeparator;
    } else if (is_in_word && code_point == '-') {
      end_hyphenated_word();
    } else {
      end_token();
      // The table replaces a no-break space by an apostrophe.
      if (!is_space && code_point != '\'') {
        hyphenated_word_.reset();
      } else if (hyphenated_word_ && is_line_break) {
        hyphenated_word_->has_line_break = true;
      }
    }
  }

  void read_barrier() {
    read_separator('*');
    if (graph_.get_last_node() != last_barrier_end_) {
      append_code_point(kBarrierToken.front());
      graph_.token_offsets_.push_back(byte_count_);
      last_barrier_end_ = graph_.get_last_node();
    }
  }

  void end_hyphenated_word() {
    end_token();
    const TokenNode node = graph_.get_last_node() - 1;
    if (const std::string_view word = graph_.get_token(node);
        word.size() >= kMinWordPartBytes && is_letter_byte(word.back())) {
      hyphenated_word_ = {node};
    }
  }

  void end_token() {
    if (std::exchange(state_, State::kBetweenTokens) == State::kBetweenTokens) {
      return;
    }
    std::ranges::sort(marks_);  // A vowel and a tone mark look the same in either order.
    std::ranges::for_each(marks_, [this](int32_t mark) { append_code_point(mark); });
    marks_.clear();
    graph_.token_offsets_.push_back(byte_count_);
    if (hyphenated_word_) {
      add_joins(std::exchange(hyphenated_word_, std::nullopt)->node);
    }
  }

  // Joins the word at node, and each join that ends with it, to the last token.
  void add_joins(TokenNode node) {
    const TokenNode end = graph_.get_last_node();
    const std::string part(graph_.get_token(end - 1));
    if (!is_later_word_part(part)) {
      return;
    }
    std::vector<Join>& joins = graph_.joins_;
    for (size_t index = joins.size(); index > 0 && joins[index - 1].end > node; --index) {
      if (const Join& join = joins[index - 1]; join.end == node + 1 && join.part_count < kMaxWordPartCount) {
        joins.push_back({join.begin, end, join.part_count + 1, join.token + part});
      }
    }
    joins.push_back({node, end, 2, std::string(graph_.get_token(node)) + part});
  }

  // gaps are those of column_edges_, which have all been read.
  void add_jumps(std::span<const std::string_view> gaps) {
    const auto find_edge = [&](const char* position) {
      return *std::ranges::lower_bound(column_edges_, position, {}, &ColumnEdge::position);
    };
    const auto jump_count = std::ssize(graph_.jumps_);
    for (const std::string_view gap : gaps) {
      const ColumnEdge line_end = find_edge(gap.begin());
      const TokenNode next_node = find_edge(gap.end()).node;
      if (line_end.node == next_node || next_node == graph_.get_last_node()) {
        continue;
      }
      graph_.jumps_.push_back({line_end.node, next_node});
      if (const std::string_view part = graph_.get_token(next_node);
          line_end.follows_hyphen && is_later_word_part(part)) {
        graph_.joins_.push_back({line_end.node - 1, next_node + 1, 2,
                                 std::string(graph_.get_token(line_end.node - 1)).append(part)});
      }
    }
    std::ranges::sort(graph_.jumps_ | std::views::drop(jump_count), {},
                      [](const Skip& jump) { return std::pair(jump.begin, jump.end); });
  }

  void add_skip(TokenNode begin) {
    if (begin != graph_.get_last_node()) {
      graph_.skips_.push_back({begin, graph_.get_last_node()});
    }
  }

  // Successive symbols share one skip.
  void add_symbol_skip(TokenNode begin) {
    if (last_symbol_skip_ && graph_.skips_[*last_symbol_skip_].end == begin) {
      graph_.skips_[*last_symbol_skip_].end = graph_.get_last_node();
    } else if (begin != graph_.get_last_node()) {
      last_symbol_skip_ = graph_.skips_.size();
      add_skip(begin);
    }
  }

  // Returns the end of the bytes so far.
  char* reserve_bytes(size_t size_bytes) {
    if (graph_.bytes_.size() < byte_count_ + size_bytes) {
      graph_.bytes_.resize(2 * (byte_count_ + size_bytes));
    }
    return graph_.bytes_.data() + byte_count_;
  }

  void append_code_point(int32_t code_point) {
    byte_count_ += utf8proc_encode_char(code_point, reinterpret_cast<utf8proc_uint8_t*>(reserve_bytes(4)));
  }

  const CharacterTable& characters_ = get_word_characters();
  TokenGraph& graph_;
  std::vector<TextRange>* const token_ranges_;
  uint32_t code_point_count_ = 0;  // Only with token_ranges_.
  size_t byte_count_;              // Including those of the unfinished token.
  bool keeps_strokes_ = false;
  State state_ = State::kBetweenTokens;
  int32_t digit_separator_ = 0;
  std::vector<int32_t> marks_;
  std::optional<HyphenatedWord> hyphenated_word_;
  std::optional<size_t> last_symbol_skip_;  // An index in skips_.
  std::optional<TokenNode> last_barrier_end_;
  size_t inner_margin_line_count_ = 0;
  std::vector<ColumnEdge> column_edges_;  // Ordered by position.
  size_t edge_count_ = 0;                 // Of those that have their node.
};

void TokenGraph::append_passage(std::string_view stored_text) {
  Tokenizer(*this).read_passage(stored_text);
}

void TokenGraph::append_excerpt(std::string_view text) {
  Tokenizer(*this).read_passage(text, /*is_excerpt=*/true);
}

std::vector<TextRange> TokenGraph::locate_tokens(std::string_view stored_text) {
  std::vector<TextRange> ranges;
  clear();
  Tokenizer(*this, &ranges).read_passage(stored_text);
  return ranges;
}

}  // namespace driftless
