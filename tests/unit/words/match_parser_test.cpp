#include "words/text/match_parser.h"

#include <gmock/gmock.h>

#include "unit/words/text_matching.h"

namespace driftless {
namespace {

using testing::HasSubstr;

bool satisfies_match(const std::vector<std::string>& passages, std::string_view match) {
  const Result<proto::TextExpression> expression = parse_match(match);
  EXPECT_TRUE(expression) << expression.error().message;
  return expression && satisfies_expression(passages, *expression);
}

TEST(MatchParserTest, applies_each_operator) {
  const std::vector<std::string> passages{
      "Supplier shall indemnify Buyer against gross negligence under 10.2(b), or pay $1,000 to a non-party.",
      "Société Générale agrees."};
  for (const std::string_view match : {"indemnif!",
                                       "indemnif*",
                                       "indemnify!",
                                       "indemnif! /4 negligence",
                                       "negligence w/4 indemnif!",
                                       "buyer supplier",
                                       "buyer AND NOT seller",
                                       "buyer NOT seller",
                                       "NOT seller",
                                       "seller OR buyer",
                                       "seller AND tenant OR buyer",
                                       "(seller OR buyer) /2 \"gross neglig!\"",
                                       "“shall indemnif* buyer”",
                                       "$1,000",
                                       "non-party",
                                       "\"10.2(b), or\"",
                                       "party /2 générale",
                                       "NOT buyer /1 supplier",
                                       "NOT(seller OR tenant)",
                                       "NOTHING OR ORDER OR BUYER"}) {
    EXPECT_TRUE(satisfies_match(passages, match)) << match;
  }
  for (const std::string_view match :
       {"indemnif", "indemnif! /3 negligence", "buyer seller", "seller AND (tenant OR buyer)", "NOT buyer",
        "buyer /9 buyer", "party-non", "générale", "générale /1 agrees"}) {
    EXPECT_FALSE(satisfies_match(passages, match)) << match;
  }
}

TEST(MatchParserTest, an_error_names_its_position_and_its_cause) {
  const std::vector<std::tuple<std::string, int, std::string>> cases{
      {"", 1, "expected a word"},
      {"rent AND", 9, "expected a word"},
      {"rent OR OR fee", 9, "expected a word"},
      {"/5 rent", 1, "expected a word"},
      {"NOT NOT rent", 5, "expected a word"},
      {"résilié (rent", 14, "expected a connector or )"},
      {"rent ) fee", 6, "expected a connector or the end"},
      {"rent \"as is", 12, "closing quotation mark"},
      {"rent \"\"", 7, "expected a word"},
      {"rent & fee", 6, "expected a word"},
      {"rent or fee", 6, "capitals"},
      {"rent -fee", 6, "write AND, OR or NOT"},
      {"rent % fee", 6, "write AND, OR or NOT"},
      {"rent /s fee", 6, "the operators are"},
      {"rent pre/2 fee", 6, "the operators are"},
      {"wom*n", 1, "the operators are"},
      {"\"rent /5 fee\"", 7, "the operators are"},
      {"\"rent OR fee\"", 7, "the operators are"},
      {"10.2(b)", 1, "quotation marks"},
      {"rent /0 fee", 6, "from 1 to 255"},
      {"rent /99999999999 fee", 6, "from 1 to 255"},
      {"rent /5 fee /5 tax", 13, "each side"},
      {"(rent AND fee) /5 tax", 16, "each side"},
      {std::string(4000, '(') + "rent", 17, "16 levels"}};
  for (const auto& [match, position, cause] : cases) {
    const Result<proto::TextExpression> expression = parse_match(match);
    ASSERT_FALSE(expression) << match;
    EXPECT_THAT(expression.error().message,
                AllOf(HasSubstr(fmt::format("position {},", position)), HasSubstr(cause)));
  }
}

TEST(MatchParserTest, refuses_the_syntax_of_other_systems_outside_quotation_marks) {
  for (const std::string_view term :
       {"BUT",         "NEAR",        "NEAR5",    "ADJ",      "ADJ/3",   "XOR",   "ANDNOT",    "WITHIN",
        "indemnify/5", "indemnify/p", "/5fee",    "w/sent",   "!fee",    "^2",    "fee^2",     "licens?",
        "client:acme", "'as",         "‘as",      "«as",      "[2020",   ">2020", "\u2013fee", "\u2014fee",
        "\u2212fee",   "\uFF0Dfee",   "\u300Cas", "\u2039as", "\uFF02as"}) {
    const Result<proto::TextExpression> expression = parse_match(fmt::format("rent {} tax", term));
    ASSERT_FALSE(expression) << term;
    EXPECT_THAT(expression.error().message, HasSubstr("position 6,"));
    EXPECT_TRUE(parse_match(fmt::format("rent \"{}\" tax", term))) << term;
  }
  EXPECT_FALSE(parse_match("\"force majeure\"~5"));
  EXPECT_TRUE(parse_match("but near NEARLY ADJUST and/or 24/7 95/46/EC A/S AT&T 10:30 buyer's §5 €5 5%"));
}

TEST(MatchParserTest, refuses_pasted_characters_that_resemble_its_syntax) {
  for (const std::string_view term : {"``as",
                                      "″as",
                                      "〝as",
                                      "❝as",
                                      "´as",
                                      "《as",
                                      "【as",
                                      "｢as",
                                      "（fee",
                                      "fee）",
                                      "indemnif！",
                                      "indemnif＊",
                                      "indemnif…",
                                      "indemnif...",
                                      "indemnif$",
                                      "∕5",
                                      "／5",
                                      "\\5",
                                      "¬fee",
                                      "⁃fee",
                                      "➖fee",
                                      "％",
                                      "OR,",
                                      "ＯＲ",
                                      "AND/OR",
                                      "\u200BOR",
                                      "\uFEFFNOT",
                                      "\u200ENOT",
                                      "fee\u202FOR\u202Fcost",
                                      "fee\u2009OR",
                                      "fee\u200BOR"}) {
    const Result<proto::TextExpression> expression = parse_match(fmt::format("rent {} tax", term));
    EXPECT_THAT(expression ? "" : expression.error().message, HasSubstr("position 6,")) << term;
  }
  EXPECT_TRUE(
      parse_match("Inc., buyers’ fee; indemnif!, not! 5€ 2.5‰ #4711 №7 $ 合同 co\u00ADoperate हिन्दी"));
}

TEST(MatchParserTest, accepts_a_name_with_its_trademark_sign) {
  EXPECT_TRUE(parse_match("CyberKnife® /5 PALFORZIA™, Acme© OR Globex℠"));
}

TEST(MatchParserTest, refuses_an_expression_beyond_its_limits) {
  std::string match = "a";
  for (size_t count = 1; count < kMaxMatchTermCount; ++count) {
    match += " OR a";
  }
  EXPECT_TRUE(parse_match(match));
  EXPECT_THAT(parse_match(match + " b").error().message, HasSubstr("128 terms"));
  EXPECT_THAT(parse_match(std::string(kMaxMatchBytes + 1, 'a')).error().message, HasSubstr("8192"));
}

TEST(MatchParserTest, the_deepest_expression_can_be_sent) {
  std::string match = "a OR b NOT c /2 d";
  for (size_t depth = 0; depth < kMaxMatchDepth; ++depth) {
    match = fmt::format("a OR b NOT ({})", match);
  }
  proto::TextConditions conditions;
  *conditions.mutable_expression()->mutable_conjunction()->add_operands() = parse_match(match).value();
  EXPECT_TRUE(conditions.ParseFromString(conditions.SerializeAsString()));
}

}  // namespace
}  // namespace driftless
