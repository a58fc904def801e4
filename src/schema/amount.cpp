#include "schema/amount.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>

#include "common/text.h"

namespace driftless {
namespace {

// The active codes of ISO 4217, and usual names.
constexpr std::string_view kCurrencyNames =
    " aed afn all amd ang aoa ars aud awg azn bam bbd bdt bgn bhd bif bmd bnd bob brl bsd btn bwp byn bzd cad"
    " cdf chf clp cny cop crc cup cve czk djf dkk dop dzd egp ern etb eur fjd fkp gbp gel ghs gip gmd gnf gtq"
    " gyd hkd hnl htg huf idr ils inr iqd irr isk jmd jod jpy kes kgs khr kmf kpw krw kwd kyd kzt lak lbp lkr"
    " lrd lsl lyd mad mdl mga mkd mmk mnt mop mru mur mvr mwk mxn myr mzn nad ngn nio nok npr nzd omr pab pen"
    " pgk php pkr pln pyg qar ron rsd rub rwf sar sbd scr sdg sek sgd shp sle sos srd ssp stn svc syp szl thb"
    " tjs tmt tnd top try ttd twd tzs uah ugx usd uyu uzs ves vnd vuv wst xaf xcd xof xpf yer zar zmw zwg"
    " dollar dollars euro euros fr kr pound pounds rmb rs ";
// Other letters before a currency symbol may scale the amount, as in "T€ 500" or "2 Mrd€".
constexpr auto kCountryPrefixes = std::to_array<std::string_view>(
    {"",   "a",  "ar", "au", "aus", "bz", "c", "ca", "can", "cdn", "cl", "cn", "col", "e",  "ec",
     "fj", "hk", "j",  "jp", "mex", "mx", "n", "nt", "nz",  "r",   "rd", "s",  "sg",  "tt", "us"});
constexpr std::string_view kCentSign = "\u00a2";

struct Multiplier {
  std::string_view name;
  int exponent;
};
constexpr auto kMultipliers = std::to_array<Multiplier>({{"k", 3},
                                                         {"thousand", 3},
                                                         {"m", 6},
                                                         {"mm", 6},
                                                         {"mn", 6},
                                                         {"mio", 6},
                                                         {"million", 6},
                                                         {"b", 9},
                                                         {"bn", 9},
                                                         {"billion", 9}});

std::string_view peek_letters(std::string_view text) {
  return {text.begin(), std::ranges::find_if_not(text, absl::ascii_islower)};
}

bool is_currency_name(std::string_view letters) {
  static const absl::flat_hash_set<std::string> names =
      absl::StrSplit(std::string(kCurrencyNames), ' ', absl::SkipEmpty());
  return !letters.empty() && names.contains(std::string(letters));
}

// Removes a code, or a symbol that a code or a country prefix may precede, as in "us$". A space may follow.
bool consume_currency(std::string_view& text) {
  const std::string_view letters = peek_letters(text);
  std::string_view rest = text.substr(letters.size());
  const bool may_precede_symbol =
      std::ranges::count(kCountryPrefixes, letters) != 0 || is_currency_name(letters);
  if (std::string_view after_symbol = rest;
      may_precede_symbol && !rest.empty() && !rest.starts_with(kCentSign) &&
      utf8proc_category(consume_code_point(after_symbol)) == UTF8PROC_CATEGORY_SC) {
    rest = after_symbol;
  } else if (!is_currency_name(letters)) {
    return false;
  } else if (letters.size() == 2) {
    consume_any_of(rest, ".");
  }
  consume_any_of(rest, " ");
  text = rest;
  return true;
}

// Returns the digits with a decimal point, if number has this decimal separator and groups of three digits.
// The Indian "1,50,000" has groups of two before the last.
std::optional<std::string> remove_grouping(std::string_view number, char decimal_separator) {
  std::string digits(consume_digits(number));
  if (!number.empty() && number.front() != decimal_separator) {
    const std::string_view group_separator = number.substr(0, 1);
    bool is_grouped = !digits.empty() && digits.size() <= 3 && digits.front() != '0';
    while (consume_any_of(number, group_separator)) {
      const std::string_view group = consume_digits(number);
      is_grouped &= group.size() == 3 || (group.size() == 2 && number.starts_with(','));
      digits += group;
    }
    if (!is_grouped) {
      return std::nullopt;
    }
  }
  if (consume_any_of(number, {&decimal_separator, 1})) {
    digits.append(1, '.').append(consume_digits(number));
  }
  return number.empty() ? std::optional(digits) : std::nullopt;
}

bool remove_parentheses(std::string_view& text) {
  const bool has_parentheses = text.starts_with('(') && text.ends_with(')');
  text = has_parentheses ? text.substr(1, text.size() - 2) : text;
  return has_parentheses;
}

}  // namespace

std::optional<Amount> parse_amount(std::string_view folded) {
  std::string_view text = folded;
  bool has_parentheses = remove_parentheses(text);
  std::optional<char> sign = consume_any_of(text, "+-");
  bool has_currency = consume_currency(text);
  // In "usd-100", the dash may join the parts of a code.
  if (!sign && has_currency && !absl::ascii_islower(text.data()[-1])) {
    sign = consume_any_of(text, "-");
  }
  has_parentheses = has_parentheses || (has_currency && remove_parentheses(text));  // Excel's "$(200.00)".
  const std::string_view candidate = text.substr(0, text.find_first_not_of("0123456789.,' "));
  const std::string_view number = candidate.substr(0, candidate.find_last_of("0123456789") + 1);
  text.remove_prefix(number.size());
  const bool has_no_cents = text.starts_with(".-") || text.starts_with(",-");
  text.remove_prefix(has_no_cents ? 2 : 0);
  consume_any_of(text, " ");
  const auto* multiplier = std::ranges::find(kMultipliers, peek_letters(text), &Multiplier::name);
  const bool has_multiplier = multiplier != kMultipliers.end();
  if (has_multiplier) {
    text.remove_prefix(multiplier->name.size());
    consume_any_of(text, ".");
    consume_any_of(text, " ");
  }
  const bool has_percent_sign = !has_currency && !has_multiplier && consume_any_of(text, "%");
  has_currency = has_currency || (!has_percent_sign && consume_currency(text));
  // Without a currency, "12m" may be months and "12b" a section.
  const bool is_unit = has_multiplier && !has_currency &&
                       (multiplier->name == "m" || multiplier->name == "mm" || multiplier->name == "b");
  if (number.empty() || !text.empty() || is_unit || (has_parentheses && sign)) {
    const std::optional<Decimal> decimal = parse_decimal(folded);  // It may have an exponent.
    return decimal ? std::optional(Amount{*decimal, *decimal}) : std::nullopt;
  }
  const auto read_number = [&](char decimal_separator) -> std::optional<Decimal> {
    const std::optional<std::string> digits = remove_grouping(number, decimal_separator);
    // In "1.500,-", the dash replaces the cents, so the digits before it have no fraction.
    if (has_no_cents && number.find(decimal_separator) != std::string_view::npos) {
      return std::nullopt;
    }
    return digits ? parse_decimal(fmt::format("{}{}e{}", has_parentheses || sign == '-' ? "-" : "", *digits,
                                              has_multiplier ? multiplier->exponent : 0))
                  : std::nullopt;
  };
  const std::optional<Decimal> with_point = read_number('.');
  const std::optional<Decimal> with_comma = read_number(',');
  if (!with_point && !with_comma) {
    return std::nullopt;
  }
  return Amount{with_point ? *with_point : *with_comma, with_comma ? *with_comma : *with_point};
}

}  // namespace driftless
