#include "words/text_conditions.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "common/json.h"
#include "common/unknown_fields.h"
#include "words/text/characters.h"
#include "words/text/match_parser.h"
#include "words/text/phrase.h"
#include "words/text/phrase_operators.h"
#include "words/text/strokes.h"

namespace driftless {
namespace {

Result<proto::Phrase> parse_phrase(std::string_view field, const boost::json::value& value) {
  if (!value.is_string()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {}: expected a list of strings", field,
                      abbreviate_json(value));
  }
  if (value.get_string().size() > kMaxPhraseBytes) {
    return make_error(ErrorCode::kInvalidArgument, "{} has a phrase of {} bytes: the limit is {}", field,
                      value.get_string().size(), kMaxPhraseBytes);
  }
  if (const std::optional<std::string_view> part = find_phrase_operator(value.get_string())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has the phrase {} with an operator in {}: use match for operators. To find the "
                      "words as they are, omit the symbol, or write AND, OR and NOT in lowercase",
                      field, abbreviate_json(value), abbreviate_json(boost::json::value(*part)));
  }
  proto::Phrase phrase = tokenize_phrase(value.get_string());
  if (phrase.words().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has the phrase {}: expected at least one word, because punctuation is ignored",
                      field, abbreviate_json(value));
  }
  return phrase;
}

Status add_phrases(std::string_view field, const boost::json::value& value, TextConditions& conditions) {
  if (view_elements(value).size() > kMaxPhraseCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} has {} phrases: the limit is {}", field,
                      view_elements(value).size(), kMaxPhraseCount);
  }
  for (const boost::json::value& element : view_elements(value)) {
    Result<proto::Phrase> phrase = parse_phrase(field, element);
    DRIFTLESS_RETURN_IF_ERROR(phrase);
    proto::TextExpression* operand = conditions.mutable_expression()->mutable_conjunction()->add_operands();
    *(field == "excludes" ? operand->mutable_negation() : operand)->mutable_phrase() = std::move(*phrase);
  }
  return {};
}

Status add_match(const boost::json::value& value, TextConditions& conditions) {
  if (!value.is_string()) {
    return make_error(ErrorCode::kInvalidArgument, "match is {}: expected a string", abbreviate_json(value));
  }
  return parse_match(value.get_string()).map([&](proto::TextExpression expression) {
    *conditions.mutable_expression()->mutable_conjunction()->add_operands() = std::move(expression);
  });
}

bool is_valid_phrase(const proto::Phrase& phrase) {
  return !phrase.words().empty() && std::ranges::none_of(phrase.words(), [](const proto::PhraseWord& word) {
    return word.token().empty();
  });
}

bool is_valid_expression(const proto::TextExpression& expression) {
  switch (expression.kind_case()) {
    case proto::TextExpression::kPhrase:
      return is_valid_phrase(expression.phrase());
    case proto::TextExpression::kProximity:
      return expression.proximity().distance() > 0 &&
             std::ranges::all_of(expression.proximity().first(), is_valid_phrase) &&
             std::ranges::all_of(expression.proximity().second(), is_valid_phrase);
    case proto::TextExpression::kConjunction:
      return std::ranges::all_of(expression.conjunction().operands(), is_valid_expression);
    case proto::TextExpression::kDisjunction:
      return std::ranges::all_of(expression.disjunction().operands(), is_valid_expression);
    case proto::TextExpression::kNegation:
      return is_valid_expression(expression.negation());
    default:
      return false;
  }
}

void remove_phrase_strokes(proto::Phrase& phrase) {
  for (proto::PhraseWord& word : *phrase.mutable_words()) {
    if (!std::ranges::all_of(word.token(), absl::ascii_isascii)) {
      word.set_token(remove_strokes(word.token()));
    }
  }
}

void remove_expression_strokes(proto::TextExpression& expression) {
  if (expression.has_phrase()) {
    remove_phrase_strokes(*expression.mutable_phrase());
  } else if (expression.has_proximity()) {
    std::ranges::for_each(*expression.mutable_proximity()->mutable_first(), remove_phrase_strokes);
    std::ranges::for_each(*expression.mutable_proximity()->mutable_second(), remove_phrase_strokes);
  } else if (expression.has_negation()) {
    remove_expression_strokes(*expression.mutable_negation());
  } else {
    auto* operands =
        expression.has_conjunction() ? expression.mutable_conjunction() : expression.mutable_disjunction();
    std::ranges::for_each(*operands->mutable_operands(), remove_expression_strokes);
  }
}

Status set_scope(const boost::json::value& value, TextConditions& conditions) {
  if (value != "passage" && value != "document") {
    return make_error(ErrorCode::kInvalidArgument, R"(scope is {}: expected "passage" or "document")",
                      abbreviate_json(value));
  }
  conditions.set_has_document_scope(value == "document");
  return {};
}

size_t count_document_terms(const proto::TextExpression& expression) {
  if (is_document_term(expression)) {
    return 1;
  }
  size_t term_count = expression.has_negation() ? count_document_terms(expression.negation()) : 0;
  for (const proto::TextExpression& operand :
       (expression.has_conjunction() ? expression.conjunction() : expression.disjunction()).operands()) {
    term_count += count_document_terms(operand);
  }
  return term_count;
}

bool can_cross_passages(const proto::TextExpression& expression) {
  return expression.phrase().words_size() > 1 || expression.has_proximity() ||
         std::ranges::any_of(expression.conjunction().operands(), can_cross_passages) ||
         std::ranges::any_of(expression.disjunction().operands(), can_cross_passages) ||
         (expression.has_negation() && can_cross_passages(expression.negation()));
}

}  // namespace

Status parse_text_condition(std::string_view field, const boost::json::value& value,
                            TextConditions& conditions) {
  if (value.is_null()) {
    return {};
  }
  const CharacterTable& characters = get_word_characters();
  Status status = field == "scope"   ? set_scope(value, conditions)
                  : field == "match" ? add_match(value, conditions)
                                     : add_phrases(field, value, conditions);
  // The table has 1 MiB, and printable ASCII does not use it.
  const auto is_printable_ascii = [](const boost::json::value& element) {
    return !element.is_string() || std::ranges::all_of(element.get_string(), absl::ascii_isprint);
  };
  if (!std::ranges::all_of(view_elements(value), is_printable_ascii)) {
    DRIFTLESS_RETURN_IF_ERROR(verify_word_characters(characters));
  }
  if (status && conditions.has_document_scope() &&
      count_document_terms(conditions.expression()) > kMaxDocumentTermCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      R"(scope is "document", and the text conditions have more terms than the limit of {}. )"
                      "Terms that are joined by OR count as one",
                      kMaxDocumentTermCount);
  }
  return status;
}

bool is_document_term(const proto::TextExpression& expression) {
  return !expression.has_negation() && !expression.has_conjunction() &&
         std::ranges::all_of(expression.disjunction().operands(), is_document_term);
}

bool depends_on_other_passages(const TextConditions& conditions) {
  return conditions.has_document_scope() || can_cross_passages(conditions.expression());
}

std::string attach_text_conditions(TextConditions conditions, std::string filter, std::string_view wall) {
  if (!conditions.has_expression()) {
    return filter;
  }
  conditions.set_wall(std::string(wall));
  const std::string bytes = conditions.SerializeAsString();
  return fmt::format("+{}:{}{}", bytes.size(), bytes, filter);
}

Result<TextConditions> detach_text_conditions(std::string_view& filter) {
  const size_t begin = filter.find(':') + 1;
  size_t size_bytes = 0;
  TextConditions conditions;
  if (!has_text_conditions(filter) || begin == 0 ||
      std::from_chars(filter.data() + 1, filter.data() + begin, size_bytes).ec != std::errc() ||
      size_bytes > filter.size() - begin ||
      !conditions.ParseFromArray(filter.data() + begin, static_cast<int>(size_bytes)) ||
      !is_valid_expression(conditions.expression())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the text conditions of a filter of {} bytes are malformed", filter.size());
  }
  DRIFTLESS_RETURN_IF_ERROR(check_fields_known(conditions));
  remove_expression_strokes(*conditions.mutable_expression());
  filter.remove_prefix(begin + size_bytes);
  return conditions;
}

TextConditions read_text_conditions(std::string_view filter) {
  return has_text_conditions(filter) ? detach_text_conditions(filter).value() : TextConditions();
}

}  // namespace driftless
