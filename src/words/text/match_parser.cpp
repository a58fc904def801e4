#include "words/text/match_parser.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <boost/spirit/home/x3.hpp>
#include <charconv>
#include <optional>
#include <string>

#include "common/text.h"
#include "common/unicode.h"
#include "words/text/phrase.h"
#include "words/text/phrase_operators.h"

namespace driftless {
namespace {

namespace x3 = boost::spirit::x3;

constexpr size_t kMaxQuotedBytes = 30;

// Whether other research systems give the unquoted word a meaning that its reading as a term would ignore.
bool has_foreign_syntax(std::string_view word) {
  constexpr auto kConnectors =
      std::to_array<std::string_view>({"ADJ", "AND/OR", "ANDNOT", "BUT", "NEAR", "ONEAR", "WITHIN", "XOR"});
  if (word.find_first_of("|~^?") != std::string_view::npos || word.starts_with("w/") ||
      word.starts_with("W/") ||
      std::ranges::count(kConnectors, word.substr(0, word.find_last_not_of("0123456789") + 1)) != 0) {
    return true;
  }
  // A field name, as in client:acme, or a proximity connector without a space before it, as in rent/5.
  for (size_t index = 1; index < word.size(); ++index) {
    const std::string_view rest = word.substr(index + 1);
    const bool is_distance =
        rest == "s" || rest == "p" || (!rest.empty() && absl::ascii_isdigit(rest.front()));
    if (!absl::ascii_isdigit(word[index - 1]) &&
        (word[index] == ':' || (word[index] == '/' && is_distance))) {
      return true;
    }
  }
  return false;
}

// True for "rent,OR,due". A hyphen is no such separator, as in "DO-NOT-CALL".
bool has_enclosed_connector(std::string_view word) {
  while (!word.empty()) {
    const auto is_separator = [](char byte) {
      return absl::ascii_iscntrl(byte) ||
             (absl::ascii_ispunct(byte) && byte != '-' && byte != '!' && byte != '*');
    };
    const std::string_view part(word.begin(), std::ranges::find_if(word, is_separator));
    if (part == "AND" || part == "OR" || part == "NOT") {
      return true;
    }
    word.remove_prefix(std::min(part.size() + 1, word.size()));
  }
  return false;
}

// Returns the offset of a root mark that punctuation separates from its word, as in "rent.!".
size_t find_detached_root_mark(std::string_view phrase) {
  bool is_after_word = false;
  for (std::string_view rest = phrase; !rest.empty();) {
    const size_t offset = phrase.size() - rest.size();
    const int32_t character = consume_code_point(rest);
    if ((character == '!' || character == '*') && is_after_word) {
      return offset;
    }
    is_after_word = is_word_character(character) ||
                    (is_after_word && !is_blank(phrase.substr(offset, phrase.size() - rest.size() - offset)));
  }
  return std::string_view::npos;
}

// Returns a character that an unquoted word may not have, since it may be meant as a quotation mark, an
// operator or a space. word has at least one character.
std::optional<char32_t> find_unexpected_character(std::string_view word) {
  std::u32string characters;
  while (!word.empty()) {
    const int32_t character = consume_code_point(word);
    const utf8proc_category_t category = utf8proc_category(character);
    if (character == U'\u200B' || (category >= UTF8PROC_CATEGORY_ZS && category <= UTF8PROC_CATEGORY_ZP)) {
      return character;
    }
    characters += static_cast<char32_t>(character);
  }
  const auto is_word_or_currency = [](int32_t character) {
    return is_word_character(character) || utf8proc_category(character) == UTF8PROC_CATEGORY_SC;
  };
  if (!is_word_or_currency(static_cast<int32_t>(characters.front())) &&
      std::u32string_view(U"#§¶№").find(characters.front()) == std::u32string_view::npos) {
    return characters.front();
  }
  const size_t last_index = characters.find_last_not_of(U"!*.,;'’®™©℠");
  const char32_t last = characters[last_index];
  const bool is_unit = (last == U'%' || last == U'‰' || is_word_or_currency(static_cast<int32_t>(last))) &&
                       last_index != 0 && characters[last_index - 1] >= U'0' &&
                       characters[last_index - 1] <= U'9';
  if (characters.find(U"..", last_index) != std::u32string::npos) {
    return U'.';
  }
  return last_index == 0 || is_unit || is_word_character(static_cast<int32_t>(last)) ? std::nullopt
                                                                                     : std::optional(last);
}

// Receives the parts of an expression in postfix order. Each part is a view of the text, and each method
// returns false after an error.
class ExpressionBuilder {
 public:
  explicit ExpressionBuilder(std::string_view text) : text_(text) {}

  bool add_word(std::string_view word) {
    const bool has_root_mark = find_truncation_mark(word) != std::string_view::npos;
    const std::string letters = remove_punctuation(fold_text(word));
    if ((letters == "and" || letters == "or" || letters == "not") && !has_root_mark) {
      return report_error(word.data(),
                          "write a connector in capitals between spaces, or put the word in quotation marks");
    }
    if (text_.substr(word.end() - text_.begin()).starts_with('(')) {
      return report_error(word.data(), "put a term that has parentheses in quotation marks");
    }
    if (!add_phrase(word)) {
      return false;
    }
    constexpr std::string_view kAdvice =
        "write AND, OR or NOT, or /N between spaces, or put the term in double quotation marks";
    if (const std::optional<char32_t> character = find_unexpected_character(word)) {
      return report_error(word.data(),
                          fmt::format("U+{:04X} is no operator: {}", uint32_t{*character}, kAdvice));
    }
    return (!has_foreign_syntax(word) && !has_enclosed_connector(word)) || report_error(word.data(), kAdvice);
  }

  bool add_phrase(std::string_view text) {
    if (++term_count_ > kMaxMatchTermCount) {
      return report_error(text.data(), fmt::format("the limit is {} terms", kMaxMatchTermCount));
    }
    proto::Phrase& phrase = *stack_.emplace_back().mutable_phrase();
    for (std::string_view rest = text; !rest.empty();) {
      const size_t mark = find_truncation_mark(rest);
      const std::string_view words = rest.substr(0, mark);
      if (const std::optional<std::string_view> part = find_phrase_operator(words)) {
        return report_error(
            part->data(),
            "the operators are AND, OR, NOT and /N outside quotation marks, and ! or * after a root");
      }
      if (const size_t offset = find_detached_root_mark(words); offset != std::string_view::npos) {
        return report_error(words.data() + offset,
                            "write ! or * directly after a letter or digit of the root");
      }
      phrase.MergeFrom(tokenize_phrase(words));
      if (mark != std::string_view::npos && !phrase.words().empty()) {
        phrase.mutable_words()->rbegin()->set_is_prefix(true);
      }
      rest.remove_prefix(std::min(rest.size(), words.size() + 1));
    }
    return !phrase.words().empty() ||
           report_error(text.data(), "expected a word, because punctuation is ignored");
  }

  // part starts with the connector.
  bool add_proximity(std::string_view part) {
    uint32_t distance = 0;
    std::from_chars(part.data() + part.find('/') + 1, part.data() + part.size(), distance);
    if (distance == 0 || distance > kMaxProximityDistance) {
      return report_error(part.data(),
                          fmt::format("expected a distance from 1 to {}", kMaxProximityDistance));
    }
    const proto::TextExpression second = pop_expression();
    const proto::TextExpression first = pop_expression();
    proto::Proximity& proximity = *stack_.emplace_back().mutable_proximity();
    proximity.set_distance(distance);
    return (collect_phrases(first, *proximity.mutable_first()) &&
            collect_phrases(second, *proximity.mutable_second())) ||
           report_error(part.data(),
                        "each side of /N is a word, a phrase, or several of them with OR in parentheses");
  }

  bool add_negation(std::string_view /*part*/) {
    proto::TextExpression operand = pop_expression();
    *stack_.emplace_back().mutable_negation() = std::move(operand);
    return true;
  }

  bool add_conjunction(std::string_view /*part*/) {
    return combine_operands(proto::TextExpression::kConjunction);
  }
  bool add_disjunction(std::string_view /*part*/) {
    return combine_operands(proto::TextExpression::kDisjunction);
  }

  bool open_group(std::string_view part) {
    return ++depth_ <= kMaxMatchDepth ||
           report_error(part.data(), fmt::format("the limit is {} levels of parentheses", kMaxMatchDepth));
  }
  bool close_group(std::string_view /*part*/) {
    --depth_;
    return true;
  }

  // Keeps the first error. Returns false.
  bool report_error(const char* position, std::string_view cause) {
    const std::string_view before = text_.substr(0, position - text_.data());
    const std::string_view rest = text_.substr(before.size());
    if (status_) {
      status_ = make_error(
          ErrorCode::kInvalidArgument, "match has an error at position {}, {}: {}",
          1 + std::ranges::count_if(before, [](char byte) { return (byte & 0xC0) != 0x80; }),
          rest.empty() ? "its end" : fmt::format("at `{}`", abbreviate_text(rest, kMaxQuotedBytes)), cause);
    }
    return false;
  }

  bool has_failed() const { return !status_; }
  Result<proto::TextExpression> take_result() {
    return status_.map([&] { return pop_expression(); });
  }

 private:
  static bool collect_phrases(const proto::TextExpression& expression,
                              google::protobuf::RepeatedPtrField<proto::Phrase>& phrases) {
    if (expression.has_phrase()) {
      *phrases.Add() = expression.phrase();
      return true;
    }
    return expression.has_disjunction() && std::ranges::all_of(expression.disjunction().operands(),
                                                               [&](const proto::TextExpression& operand) {
                                                                 return collect_phrases(operand, phrases);
                                                               });
  }

  bool combine_operands(proto::TextExpression::KindCase kind) {
    const auto get_operands = [&](proto::TextExpression& expression) {
      return kind == proto::TextExpression::kConjunction ? expression.mutable_conjunction()
                                                         : expression.mutable_disjunction();
    };
    proto::TextExpression last = pop_expression();
    if (stack_.back().kind_case() != kind) {
      proto::TextExpression first = pop_expression();
      *get_operands(stack_.emplace_back())->add_operands() = std::move(first);
    }
    *get_operands(stack_.back())->add_operands() = std::move(last);
    return true;
  }

  proto::TextExpression pop_expression() {
    proto::TextExpression expression = std::move(stack_.back());
    stack_.pop_back();
    return expression;
  }

  std::string_view text_;
  std::vector<proto::TextExpression> stack_;
  size_t term_count_ = 0;
  size_t depth_ = 0;
  Status status_;
};

// Passes the text that parser has matched to a method of the builder.
template <auto Method>
constexpr auto report_to(const auto& parser) {
  return x3::raw[parser][([](const auto& context) {
    ExpressionBuilder& builder = x3::get<ExpressionBuilder>(context);
    if (builder.has_failed() || !(builder.*Method)({x3::_attr(context).begin(), x3::_attr(context).end()})) {
      x3::_pass(context) = false;
    }
  })];
}

// A rule's name is what an error says was expected.
template <typename Tag = void>
constexpr auto name_rule(const char* name, const auto& parser) {
  return x3::rule<Tag>(name) = parser;
}

constexpr const char* kOperandName = "a word, a phrase or (";
const x3::rule<class DisjunctionTag> kDisjunction(kOperandName);

const auto kSpace = x3::char_(" \t\r\n") | x3::lit("\u00A0") | x3::lit("\u3000");
const auto kQuote = x3::lit('"') | x3::lit("\u201C") | x3::lit("\u201D") | x3::lit("\u201E");
const auto kWordByte = x3::char_ - (kSpace | kQuote | x3::char_("()"));
const auto kAnd = x3::lexeme["AND" >> !kWordByte];
const auto kOr = x3::lexeme["OR" >> !kWordByte];
const auto kNot = x3::lexeme["NOT" >> !kWordByte];
const auto kNear = x3::lexeme[-x3::char_("wW") >> '/' >> +x3::char_('0', '9') >> !kWordByte];

// NOLINTBEGIN(bugprone-chained-comparison): a > b means that b must follow a.
const auto kPhrase = x3::lexeme[kQuote > report_to<&ExpressionBuilder::add_phrase>(*(x3::char_ - kQuote)) >
                                name_rule("a closing quotation mark", kQuote)];
const auto kWord = !(kAnd | kOr | kNot | kNear) >>
                   report_to<&ExpressionBuilder::add_word>(x3::lexeme[+kWordByte]);
const auto kGroup = report_to<&ExpressionBuilder::open_group>('(') > kDisjunction >
                    name_rule("a connector or )", report_to<&ExpressionBuilder::close_group>(')'));
const auto kOperand = name_rule<class OperandTag>(kOperandName, x3::omit[kPhrase | kGroup | kWord]);
const auto kProximity = name_rule<class ProximityTag>(
    kOperandName, x3::omit[kOperand >> *report_to<&ExpressionBuilder::add_proximity>(kNear > kOperand)]);
const auto kNegation = name_rule<class NegationTag>(
    kOperandName, x3::omit[report_to<&ExpressionBuilder::add_negation>(kNot > kProximity) | kProximity]);
const auto kConjunction = name_rule<class ConjunctionTag>(
    kOperandName,
    x3::omit[kNegation >> *report_to<&ExpressionBuilder::add_conjunction>((kAnd > kNegation) | kNegation)]);
const auto kDisjunction_def =
    x3::omit[kConjunction >> *report_to<&ExpressionBuilder::add_disjunction>(kOr > kConjunction)];
BOOST_SPIRIT_DEFINE(kDisjunction)
const auto kExpression = x3::eps > kDisjunction > name_rule("a connector or the end", x3::eoi);
// NOLINTEND(bugprone-chained-comparison)

}  // namespace

Result<proto::TextExpression> parse_match(std::string_view text) {
  if (text.size() > kMaxMatchBytes) {
    return make_error(ErrorCode::kInvalidArgument, "match has {} bytes: the limit is {}", text.size(),
                      kMaxMatchBytes);
  }
  ExpressionBuilder builder(text);
  try {
    x3::phrase_parse(text.data(), text.data() + text.size(),
                     x3::with<ExpressionBuilder>(builder)[kExpression], kSpace);
  } catch (const x3::expectation_failure<const char*>& failure) {
    const std::string_view rest(failure.where(), text.data() + text.size());
    builder.report_error(rest.data() + std::min(rest.size(), rest.find_first_not_of(" \t\r\n")),
                         "expected " + failure.which());
  }
  return builder.take_result();
}

}  // namespace driftless
