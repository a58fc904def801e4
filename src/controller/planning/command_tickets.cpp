#include "controller/planning/command_tickets.h"

namespace driftless {

proto::CommandTicket CommandTickets::issue_ticket(const ClusterModel& model, const std::string& node,
                                                  TimePoint now) {
  proto::CommandTicket ticket;
  ticket.set_tenure(model.tenure);
  ticket.set_issue_time_ns(now.time_since_epoch() / std::chrono::nanoseconds(1));
  ticket.set_node(node);
  if (const auto member = model.members.find(node); member != model.members.end()) {
    ticket.set_node_incarnation(member->second.incarnation);
  }
  return ticket;
}

Status CommandTickets::redeem_ticket(const ClusterModel& model, const proto::CommandTicket& ticket,
                                     TimePoint now) {
  const TimePoint issue_time{std::chrono::nanoseconds(ticket.issue_time_ns())};
  if (ticket.tenure() != model.tenure || now - issue_time >= kLifetime) {
    return make_error(
        ErrorCode::kUnavailable,
        "the command was not applied: it is older than {} s, or the active controller has changed",
        kLifetime.count());
  }
  if (ticket.node_incarnation() != issue_ticket(model, ticket.node(), now).node_incarnation()) {
    return make_error(ErrorCode::kConflict,
                      "the command was not applied: {} has restarted since it was given", ticket.node());
  }
  std::erase_if(redeemed_issue_times_, [&](const auto& entry) { return now - entry.second >= kLifetime; });
  TimePoint& last_issue_time = redeemed_issue_times_[ticket.node()];
  if (issue_time < last_issue_time) {
    return make_error(ErrorCode::kConflict,
                      "the command was not applied: a later command for {} arrived first",
                      ticket.node().empty() ? "the model or the shards" : "the node");
  }
  last_issue_time = issue_time;
  return {};
}

}  // namespace driftless
