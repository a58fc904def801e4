// The names of months and weekdays in English and six other European languages. Each name is lowercase NFC.
#pragma once

#include <chrono>
#include <optional>
#include <string_view>

namespace driftless {

// Returns 1 to 12 if name is a month's name, or at least three bytes that start the names of one month only.
std::optional<int> find_month_number(std::string_view name);

// For a name that find_month_number() accepts. True for a full name, and for the usual English abbreviations.
bool is_usual_month_name(std::string_view name);

// Accepts an English name, or at least its first three letters.
std::optional<std::chrono::weekday> find_weekday(std::string_view name);

// True for a full name in one of the other languages.
bool is_foreign_weekday_name(std::string_view name);

}  // namespace driftless
