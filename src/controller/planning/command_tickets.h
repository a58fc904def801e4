// Binds an operator's command to the state for which it was given, however late the command arrives.
#pragma once

#include "controller/planning/cluster_model.h"
#include "proto/admin.pb.h"

namespace driftless {

// A gateway fetches a ticket, and then sends it with the command. Lives for one tenure. Not thread-safe.
class CommandTickets {
 public:
  // At most the time for which a gateway waits for a command's reply.
  static constexpr std::chrono::seconds kLifetime{15};

  // node is empty for a command on the model.
  static proto::CommandTicket issue_ticket(const ClusterModel& model, const std::string& node, TimePoint now);

  // Fails if the ticket has expired or is of another tenure, if its node has restarted since, or if a later
  // ticket for the same node has been redeemed.
  [[nodiscard]] Status redeem_ticket(const ClusterModel& model, const proto::CommandTicket& ticket,
                                     TimePoint now);

 private:
  // By node, for the tickets that have not expired.
  std::map<std::string, TimePoint> redeemed_issue_times_;
};

}  // namespace driftless
