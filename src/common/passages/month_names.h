// The names of the months in English and six other European languages.
#pragma once

#include <optional>
#include <string_view>

namespace driftless {

// Returns 1 to 12 if name is a month's name, or at least three bytes that start the names of one month only.
// name must be lowercase NFC.
std::optional<int> find_month(std::string_view name);

bool is_english_month_prefix(std::string_view name);
// True for a full English name, its first three letters, and "sept".
bool is_usual_english_month(std::string_view name);

// True for a full name in one of the languages of find_month, except English.
bool is_foreign_weekday_name(std::string_view name);

}  // namespace driftless
