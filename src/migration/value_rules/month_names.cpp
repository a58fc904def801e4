#include "migration/value_rules/month_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

namespace driftless::legacy {
namespace {

constexpr size_t kMinNameBytes = 3;
constexpr size_t kMaxCodeBytes = 4;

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

// Without the English names, which may be abbreviated. A Portuguese name may continue with "-feira".
constexpr auto kWeekdayNames = std::to_array<std::string_view>(
    {"montag",   "dienstag", "mittwoch",  "donnerstag", "freitag",  "samstag",  "sonnabend",
     "sonntag",  "lundi",    "mardi",     "mercredi",   "jeudi",    "vendredi", "samedi",
     "dimanche", "lunes",    "martes",    "miércoles",  "jueves",   "viernes",  "sábado",
     "domingo",  "lunedì",   "martedì",   "mercoledì",  "giovedì",  "venerdì",  "sabato",
     "domenica", "segunda",  "terça",     "quarta",     "quinta",   "sexta",    "maandag",
     "dinsdag",  "woensdag", "donderdag", "vrijdag",    "zaterdag", "zondag"});

// True for a full English name, its first three letters, and "sept".
bool is_usual_english_month(std::string_view name) {
  return name == "sept" || std::ranges::any_of(kMonthNames, [&](const auto& names) {
           return name == names.front() || name == names.front().substr(0, kMinNameBytes);
         });
}

// True for the texts around the month in "12 gen 2024" and "1. okt. 2024", as the other languages write it.
bool is_between_day_and_year(std::string_view prefix, std::string_view suffix) {
  const auto digit_count = std::ranges::count_if(prefix, absl::ascii_isdigit);
  return digit_count >= 1 && digit_count <= 2 && (prefix.ends_with(' ') || prefix.ends_with('.')) &&
         suffix.find_first_of(" .,") == 0;
}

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

bool is_foreign_weekday_name(std::string_view name) {
  return std::ranges::count(kWeekdayNames, name) != 0;
}

bool is_english_month_prefix(std::string_view name) {
  return std::ranges::any_of(kMonthNames, [&](const auto& names) { return names.front().starts_with(name); });
}

bool has_possible_code(std::string_view date) {
  if (date.find(':') != std::string_view::npos) {
    return false;
  }
  const bool has_space = date.find(' ') != std::string_view::npos;
  for (const char* end = date.begin(); end != date.end();) {
    const char* begin = std::find_if(end, date.end(), absl::ascii_islower);
    end = std::find_if_not(begin, date.end(), absl::ascii_islower);
    const std::string_view word(begin, end);
    if (word.size() < kMinNameBytes || is_usual_english_month(word)) {
      continue;
    }
    if (!has_space || (word.size() <= kMaxCodeBytes && find_month(word) &&
                       !is_between_day_and_year({date.begin(), begin}, {end, date.end()}))) {
      return true;
    }
  }
  return false;
}

}  // namespace driftless::legacy
