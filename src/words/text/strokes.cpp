#include "words/text/strokes.h"

#include <algorithm>

#include "common/text.h"

namespace driftless {
namespace {

// The letters whose Unicode names end with STROKE or BAR, in ascending order, and their base letters.
constexpr std::u32string_view kStrokedLetters =
    U"øđħłŧƀƚƶǥȼɇɉɍɏɨʉᵽⱡⱥⱦꝁꝃꝉꝙꝟꞓꞙꞡꞣꞥꞧꞩꞹ";
constexpr std::string_view kBaseLetters = "odhltblzgcejryiuplatkklqvcfgknrsu";
static_assert(std::ranges::is_sorted(kStrokedLetters) && kStrokedLetters.size() == kBaseLetters.size());

}  // namespace

int32_t remove_stroke(int32_t code_point) {
  const auto character = static_cast<char32_t>(code_point);
  const auto* const letter = std::ranges::lower_bound(kStrokedLetters, character);
  return letter != kStrokedLetters.end() && *letter == character
             ? kBaseLetters[letter - kStrokedLetters.begin()]
             : code_point;
}

std::string remove_strokes(std::string_view token) {
  std::string result;
  while (!token.empty()) {
    const char* begin = token.data();
    const int32_t code_point = consume_code_point(token);
    if (const int32_t letter = remove_stroke(code_point); letter != code_point) {
      result += static_cast<char>(letter);
    } else {
      result.append(begin, token.data());
    }
  }
  return result;
}

}  // namespace driftless
