#include "embedding/phrases/phrase_text.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <map>
#include <utility>

#include "embedding/phrases/phrase_characters.h"

namespace driftless {
namespace {

// The Shift-And algorithm (Baeza-Yates and Gonnet, 1992). Bit i of a state is set if the text so far can end
// with the first i + 1 bytes of the phrase.
class PrefixAutomaton {
 public:
  using State = absl::InlinedVector<uint64_t, 2>;

  explicit PrefixAutomaton(std::string_view phrase)
      : last_index_(phrase.size() - 1), masks_((UINT8_MAX + 1) * get_block_count()) {
    for (size_t index = 0; index < phrase.size(); ++index) {
      masks_[get_mask_offset(phrase[index]) + index / kBlockBits] |= uint64_t{1} << index % kBlockBits;
    }
  }

  State create_state() const { return State(get_block_count()); }
  bool is_match(const State& state) const { return (state.back() >> last_index_ % kBlockBits) != 0; }

  void consume_byte(char byte, State& state) const {
    const uint64_t* mask = &masks_[get_mask_offset(byte)];
    for (uint64_t carry = 1; uint64_t & block : state) {
      const uint64_t next_carry = block >> (kBlockBits - 1);
      block = (block << 1 | carry) & *mask++;
      carry = next_carry;
    }
  }

  static void merge_state(const State& source, State& target) {
    target.resize(source.size());
    std::ranges::transform(source, target, target.begin(), std::bit_or());
  }

 private:
  static constexpr size_t kBlockBits = 64;

  size_t get_block_count() const { return last_index_ / kBlockBits + 1; }
  size_t get_mask_offset(char byte) const { return static_cast<uint8_t>(byte) * get_block_count(); }

  size_t last_index_;
  std::vector<uint64_t> masks_;  // For each byte value, its positions in the phrase.
};

bool has_phrase_across_gaps(std::string_view words, std::span<const TextGap> gaps, std::string_view phrase) {
  const PrefixAutomaton automaton(phrase);
  PrefixAutomaton::State state = automaton.create_state();
  std::map<size_t, PrefixAutomaton::State> states_by_gap_end;
  for (size_t offset = 0; offset < words.size(); ++offset) {
    for (; !gaps.empty() && gaps.front().begin == offset; gaps = gaps.subspan(1)) {
      PrefixAutomaton::State gap_state = state;
      automaton.consume_byte(' ', gap_state);
      if (gaps.front().may_join_words) {
        PrefixAutomaton::merge_state(state, gap_state);
      }
      PrefixAutomaton::merge_state(gap_state, states_by_gap_end[gaps.front().end]);
    }
    automaton.consume_byte(words[offset], state);
    if (!states_by_gap_end.empty() && states_by_gap_end.begin()->first == offset) {
      PrefixAutomaton::merge_state(states_by_gap_end.extract(offset).mapped(), state);
    }
    if (automaton.is_match(state)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void PhraseText::normalize_text(std::string_view text) {
  normalized_.assign(get_phrase_characters(), /*folds_ascii_case=*/false, text,
                     get_fastest_embedding_kernel());
}

void PhraseText::locate_margins(std::string_view stored_text) {
  margins_ = decode_margins(stored_text);
  uint32_t text_offset = 0;
  uint32_t normalized_offset = NormalizedText::kPaddingBytes;
  for (MarginRange& margin : margins_) {
    // No white space follows these offsets, so each part has the same normalized size as in the whole text.
    for (uint32_t* offset : {&margin.begin, &margin.end}) {
      normalize_text(stored_text.substr(text_offset, *offset - text_offset));
      normalized_offset += normalized_.get_unpadded_size();
      text_offset = std::exchange(*offset, normalized_offset);
    }
  }
}

void PhraseText::assign(std::string_view stored_text) {
  locate_margins(stored_text);
  normalize_text(remove_margins(stored_text));
  words_.assign(1, ' ');
  space_offsets_.clear();
  gaps_.reset();
  const char* bytes = normalized_.get_bytes();
  const std::span<const uint32_t> boundaries = normalized_.get_run_boundaries();
  uint32_t marks_end = 0;
  for (size_t index = 0; index < boundaries.size(); index += 2) {
    space_offsets_.push_back(words_.size() - 1);
    const uint32_t begin = std::max(boundaries[index], marks_end);
    if (const uint32_t end = boundaries[index + 1]; begin < end) {
      words_.append(bytes + begin, end - begin);
      marks_end = bytes[end] == kUnspacedEnd ? append_marks(end + 1) : end;
      words_ += ' ';
    }
  }
  space_offsets_.push_back(words_.size() - 1);
  absl::AsciiStrToLower(&words_);
}

uint32_t PhraseText::append_marks(uint32_t offset) {
  const auto* bytes = reinterpret_cast<const utf8proc_uint8_t*>(normalized_.get_bytes());
  absl::InlinedVector<utf8proc_int32_t, 4> marks;
  while (true) {
    const uint32_t marker_size = bytes[offset] == kUnspacedBegin ? 1 : 0;
    utf8proc_int32_t code_point = 0;
    const utf8proc_ssize_t length = utf8proc_iterate(bytes + offset + marker_size, -1, &code_point);
    if (utf8proc_category(code_point) != UTF8PROC_CATEGORY_MN ||
        classify_code_point(code_point) != CharacterClass::kUnspaced) {
      break;
    }
    marks.push_back(code_point);
    offset += static_cast<uint32_t>(length) + 2 * marker_size;
  }
  std::ranges::sort(marks);  // A vowel and a tone mark look the same in either order.
  for (const utf8proc_int32_t mark : marks) {
    append_utf8(mark, words_);
  }
  return offset;
}

std::vector<TextGap> PhraseText::find_word_gaps() const {
  const std::span<const uint32_t> boundaries = normalized_.get_run_boundaries();
  std::vector<TextGap> gaps = find_text_gaps({normalized_.get_bytes(), boundaries.back()}, margins_);
  for (TextGap& gap : gaps) {
    for (size_t* offset : {&gap.begin, &gap.end}) {
      // No gap starts or ends within a run, so this selects the first run from *offset on.
      *offset = space_offsets_[(std::ranges::upper_bound(boundaries, *offset) - boundaries.begin()) / 2];
    }
    gap.may_join_words = gap.may_join_words &&
                         gap.begin - words_.rfind(' ', gap.begin - 1) > kMinWordPartBytes &&
                         words_.find(' ', gap.end + 1) - gap.end > kMinWordPartBytes;
  }
  return gaps;
}

bool PhraseText::has_phrase(std::string_view phrase) {
  // Unlike string_view::find, memmem takes linear time.
  if (memmem(words_.data(), words_.size(), phrase.data(), phrase.size()) != nullptr) {
    return true;
  }
  if (phrase.size() >= words_.size()) {
    return false;
  }
  if (!gaps_) {
    gaps_ = find_word_gaps();
  }
  return !gaps_->empty() && has_phrase_across_gaps(words_, *gaps_, phrase);
}

}  // namespace driftless
