// The names of the months in English and six other European languages.
#pragma once

#include <optional>
#include <string_view>

namespace driftless::legacy {

// Returns 1 to 12 if name is a month's name, or at least three bytes that start the names of one month only.
// name must be lowercase NFC.
std::optional<int> find_month(std::string_view name);

bool is_english_month_prefix(std::string_view name);

// True if the letters in a lowercase date may be the code of an identifier, as in "2024-gen-01",
// "sat-2024-03-01" and "gen 12/2024". False for "01-mar-2024", "12 gen 2024" and a date with a time of day.
bool has_possible_code(std::string_view date);

// True for a full name in one of the languages of find_month, except English.
bool is_foreign_weekday_name(std::string_view name);

}  // namespace driftless::legacy
