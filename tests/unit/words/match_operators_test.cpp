#include <gtest/gtest.h>

#include "words/text/match_parser.h"

namespace driftless {
namespace {

TEST(MatchOperatorsTest, refuses_an_operator_that_touches_punctuation) {
  for (const char* text : {"rent.!", "rent'*", "\"the rent.! is\"", "rent,OR,due", "rent;NOT;due",
                           "rent\fAND\fdue", "rent!,OR,due"}) {
    EXPECT_FALSE(parse_match(text).has_value()) << text;
  }
  for (const char* text : {"rent!.", "DO-NOT-CALL", "rent, OR due", "\"Portland,OR\"", "1,000*"}) {
    EXPECT_TRUE(parse_match(text).has_value()) << text;
  }
}

}  // namespace
}  // namespace driftless
