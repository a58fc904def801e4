#include "controller/planning/command_tickets.h"

#include <gtest/gtest.h>

namespace driftless {
namespace {

class CommandTicketsTest : public testing::Test {
 protected:
  proto::CommandTicket issue_ticket(const std::string& node) {
    now += std::chrono::milliseconds(1);
    return CommandTickets::issue_ticket(model, node, now);
  }

  bool redeem_ticket(const proto::CommandTicket& ticket) {
    return tickets.redeem_ticket(model, ticket, now).has_value();
  }

  ClusterModel model{.tenure = 1};
  CommandTickets tickets;
  TimePoint now;
};

TEST_F(CommandTicketsTest, later_command_revokes_only_the_tickets_of_its_node) {
  const auto first = issue_ticket("a");
  const auto other = issue_ticket("b");
  EXPECT_TRUE(redeem_ticket(issue_ticket("a")));
  EXPECT_FALSE(redeem_ticket(first));
  EXPECT_TRUE(redeem_ticket(other));
}

TEST_F(CommandTicketsTest, ticket_expires) {
  const auto ticket = issue_ticket("");
  now += CommandTickets::kLifetime;
  EXPECT_FALSE(redeem_ticket(ticket));
}

TEST_F(CommandTicketsTest, restart_of_the_node_revokes_its_ticket) {
  model.members["a"].incarnation = 1;
  const auto ticket = issue_ticket("a");
  model.members["a"].incarnation = 2;
  EXPECT_FALSE(redeem_ticket(ticket));
}

TEST_F(CommandTicketsTest, new_tenure_revokes_every_ticket) {
  const auto ticket = issue_ticket("");
  model.tenure = 2;
  EXPECT_FALSE(redeem_ticket(ticket));
}

}  // namespace
}  // namespace driftless
