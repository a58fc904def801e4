#include "ingest/code_points.h"

#include <utf8proc.h>

#include <array>
#include <string_view>

namespace driftless {
namespace {

// table has the characters of the codes from first_code on. Returns 0 for any other code.
int32_t find_character(std::u32string_view table, int32_t first_code, int32_t code) {
  return code >= first_code && code - first_code < std::ssize(table)
             ? static_cast<int32_t>(table[code - first_code])
             : 0;
}

}  // namespace

std::string encode_code_point(int32_t code_point) {
  std::array<utf8proc_uint8_t, 4> bytes{};
  const auto size = utf8proc_codepoint_valid(code_point) ? utf8proc_encode_char(code_point, bytes.data()) : 0;
  return {bytes.begin(), bytes.begin() + size};
}

int32_t decode_windows_1252(int32_t code) {
  const int32_t character = find_character(U"€ ‚ƒ„…†‡ˆ‰Š‹Œ Ž  ‘’“”•–—˜™š›œ žŸ", 0x80, code);
  return character != 0 ? character : code;
}

int32_t decode_symbol_font(int32_t code) {
  constexpr std::u32string_view kLowCharacters =
      U" !∀#∃%&∋()∗+,−./0123456789:;<=>?≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ{|}∼";
  constexpr std::u32string_view kHighCharacters =
      U"€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…⏐⎯↵ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓◊⟨®©™∑";
  const int32_t index = code >= 0xF000 ? code - 0xF000 : code;
  const int32_t character = index < 0xA0 ? find_character(kLowCharacters, 0x20, index)
                                         : find_character(kHighCharacters, 0xA0, index);
  return character != 0 ? character : code;
}

}  // namespace driftless
