#include "gateway/access/key_quorum.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

// Each character is the name of a node.
proto::KeyVoters make_voters(std::string_view names, std::string_view next_names = "") {
  proto::KeyVoters voters;
  voters.set_generation(1);
  for (const char name : names) {
    voters.add_names(std::string(1, name));
  }
  for (const char name : next_names) {
    voters.add_next_names(std::string(1, name));
  }
  return voters;
}

KeyPoll make_poll(std::string_view verified_names, std::string_view restarted_names = "") {
  KeyPoll poll;
  for (const char name : restarted_names) {
    poll[std::string(1, name)] = proto::KeyTableUpdate();
  }
  for (const char name : verified_names) {
    poll[std::string(1, name)]->mutable_period()->set_is_verified(true);
  }
  return poll;
}

TEST(KeyQuorum, reads_from_half_and_writes_to_more_than_half_of_the_voters) {
  EXPECT_TRUE(check_read_quorum(make_voters("abcd"), make_poll("ab")));
  EXPECT_FALSE(check_read_quorum(make_voters("abcd"), make_poll("axyz")));
  EXPECT_FALSE(check_write_quorum(make_voters("abcd"), make_poll("cdxyz")));
  EXPECT_TRUE(check_write_quorum(make_voters("abcd"), make_poll("cd", "b")));
}

TEST(KeyQuorum, reads_from_a_restarted_node_only_together_with_all_others) {
  EXPECT_FALSE(check_read_quorum(make_voters("abc"), make_poll("a", "b")));
  EXPECT_TRUE(check_read_quorum(make_voters("abc"), make_poll("", "abc")));
}

TEST(KeyQuorum, needs_both_sets_while_the_voters_change) {
  const proto::KeyVoters voters = make_voters("abc", "def");
  for (const std::string_view names : {"abcd", "cdef"}) {
    EXPECT_FALSE(check_read_quorum(voters, make_poll(names))) << names;
    EXPECT_FALSE(check_write_quorum(voters, make_poll(names))) << names;
  }
  EXPECT_TRUE(check_read_quorum(voters, make_poll("abde")));
  EXPECT_TRUE(check_write_quorum(voters, make_poll("cde"), /*removed_names=*/{"a"}));
}

TEST(KeyQuorum, grants_nothing_before_the_first_voters_are_stored) {
  EXPECT_FALSE(check_write_quorum({}, make_poll("abc")));
  EXPECT_FALSE(check_read_quorum({}, make_poll("abc")));
  EXPECT_FALSE(check_read_quorum(make_voters("", "abc"), make_poll("abc")));
}

}  // namespace
}  // namespace driftless
