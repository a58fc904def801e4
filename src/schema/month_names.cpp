#include "schema/month_names.h"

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

// Without the English names, which may be abbreviated. A Portuguese name may continue with "-feira".
constexpr auto kWeekdayNames = std::to_array<std::string_view>(
    {"montag",   "dienstag", "mittwoch",  "donnerstag", "freitag",  "samstag",  "sonnabend",
     "sonntag",  "lundi",    "mardi",     "mercredi",   "jeudi",    "vendredi", "samedi",
     "dimanche", "lunes",    "martes",    "miércoles",  "jueves",   "viernes",  "sábado",
     "domingo",  "lunedì",   "martedì",   "mercoledì",  "giovedì",  "venerdì",  "sabato",
     "domenica", "segunda",  "terça",     "quarta",     "quinta",   "sexta",    "maandag",
     "dinsdag",  "woensdag", "donderdag", "vrijdag",    "zaterdag", "zondag"});

constexpr std::array<std::string_view, 7> kEnglishWeekdayNames{"sunday",   "monday", "tuesday", "wednesday",
                                                               "thursday", "friday", "saturday"};

}  // namespace

std::optional<int> find_month_number(std::string_view name) {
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
  return !name.empty() && std::ranges::count(kWeekdayNames, name) != 0;
}

bool is_usual_month_name(std::string_view name) {
  return name == "sept" || std::ranges::any_of(kMonthNames, [&](const auto& names) {
           return name == names.front().substr(0, kMinNameBytes) || std::ranges::count(names, name) != 0;
         });
}

std::optional<std::chrono::weekday> find_weekday(std::string_view name) {
  for (unsigned index = 0; index < kEnglishWeekdayNames.size() && name.size() >= kMinNameBytes; ++index) {
    if (kEnglishWeekdayNames[index].starts_with(name)) {
      return std::chrono::weekday(index);
    }
  }
  return std::nullopt;
}

}  // namespace driftless
