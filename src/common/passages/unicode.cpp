#include "common/passages/unicode.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <vector>

#include "common/result.h"
#include "common/text.h"

namespace driftless {
namespace {

using CodePoints = std::vector<int32_t>;

constexpr int32_t kDotlessI = 0x131;
constexpr int32_t kCombiningDotAbove = 0x307;

int get_combining_class(int32_t code_point) {
  return utf8proc_get_property(code_point)->combining_class;
}

// utf8proc_decompose orders combining marks by insertion, which takes quadratic time for a long run of them.
CodePoints decompose_text(std::string_view text, int options) {
  CodePoints code_points;
  while (!text.empty()) {
    std::array<int32_t, 32> parts;
    const auto part_count = utf8proc_decompose_char(consume_code_point(text), parts.data(), parts.size(),
                                                    static_cast<utf8proc_option_t>(options), nullptr);
    DRIFTLESS_CHECK(part_count >= 0 && part_count <= std::ssize(parts));
    code_points.insert(code_points.end(), parts.begin(), parts.begin() + part_count);
  }
  for (auto run_end = code_points.begin(); run_end != code_points.end();) {
    const auto run_begin = std::find_if(run_end, code_points.end(), get_combining_class);
    run_end = std::find_if_not(run_begin, code_points.end(), get_combining_class);
    std::ranges::stable_sort(run_begin, run_end, {}, get_combining_class);
  }
  return code_points;
}

std::string compose_text(CodePoints code_points) {
  code_points.push_back(0);  // The UTF-8 and its terminator are written in place.
  const auto byte_count =
      utf8proc_reencode(code_points.data(), std::ssize(code_points) - 1,
                        static_cast<utf8proc_option_t>(UTF8PROC_COMPOSE | UTF8PROC_STABLE));
  return {reinterpret_cast<const char*>(code_points.data()), static_cast<size_t>(byte_count)};
}

}  // namespace

std::string normalize_text(std::string_view text) {
  return std::ranges::all_of(text, absl::ascii_isascii)
             ? std::string(text)
             : compose_text(decompose_text(text, UTF8PROC_DECOMPOSE));
}

std::string fold_text(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) {
    std::string folded(trim_white_space(text));
    absl::AsciiStrToLower(&folded);
    return folded;
  }
  CodePoints folded;
  for (const int32_t code_point :
       decompose_text(normalize_text(text),
                      UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE)) {
    if (code_point != kCombiningDotAbove || folded.empty() || folded.back() != 'i') {
      folded.push_back(code_point == kDotlessI ? 'i' : code_point);
    }
  }
  return std::string(trim_white_space(compose_text(std::move(folded))));
}

}  // namespace driftless
