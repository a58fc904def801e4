#include "common/passages/month_names.h"

#include <algorithm>
#include <array>

namespace driftless {
namespace {

constexpr size_t kMinNameBytes = 3;

// English, German, French, Spanish, Italian, Portuguese and Dutch.
constexpr std::array<std::array<std::string_view, 7>, 12> kMonthNames{{
    {"january", "jänner", "janvier", "enero", "gennaio", "janeiro", "januari"},
    {"february", "février", "febrero", "febbraio", "fevereiro", "februari"},
    {"march", "märz", "mars", "marzo", "março", "maart", "mrz"},
    {"april", "avril", "abril", "aprile"},
    {"may", "mai", "mayo", "maggio", "maio", "mei"},
    {"june", "juni", "juin", "junio", "giugno", "junho"},
    {"july", "juli", "juillet", "julio", "luglio", "julho"},
    {"august", "août", "agosto", "augustus"},
    {"september", "septembre", "septiembre", "settembre", "setembro"},
    {"october", "oktober", "octobre", "octubre", "ottobre", "outubro"},
    {"november", "novembre", "noviembre", "novembro"},
    {"december", "dezember", "décembre", "diciembre", "dicembre", "dezembro"},
}};

}  // namespace

std::optional<int> find_month(std::string_view name) {
  std::optional<int> month;
  for (size_t index = 0; index < kMonthNames.size() && name.size() >= kMinNameBytes; ++index) {
    if (std::ranges::any_of(kMonthNames[index], [&](std::string_view full_name) {
          return full_name.starts_with(name[0]) && full_name.starts_with(name);
        })) {
      if (month) {
        return std::nullopt;
      }
      month = static_cast<int>(index) + 1;
    }
  }
  return month;
}

bool is_english_month_prefix(std::string_view name) {
  return std::ranges::any_of(kMonthNames, [&](const auto& names) { return names.front().starts_with(name); });
}

}  // namespace driftless
