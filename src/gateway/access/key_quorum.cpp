#include "gateway/access/key_quorum.h"

#include <fmt/format.h>

#include "common/text.h"

namespace driftless {
namespace {

using VoterNames = google::protobuf::RepeatedPtrField<std::string>;

// Returns null unless the node has replied.
const proto::KeyLeasePeriod* find_period(const KeyPoll& poll, const std::string& name) {
  const auto reply = poll.find(name);
  return reply != poll.end() && reply->second ? &reply->second->period() : nullptr;
}

std::string describe_nodes(const std::vector<std::string>& names, const VoterNames& voters,
                           std::string_view state) {
  return fmt::format("{} of {} nodes {} ({})", names.size(), voters.size(), state,
                     abbreviate_text(fmt::to_string(fmt::join(names, ", ")), 200));
}

}  // namespace

Status check_read_quorum(const proto::KeyVoters& voters, const KeyPoll& poll) {
  if (voters.names().empty()) {
    DRIFTLESS_RETURN_IF_ERROR(check_write_quorum(voters, poll));
    return make_error(ErrorCode::kUnavailable, "the nodes have not stored the API keys yet");
  }
  for (const VoterNames* names : {&voters.names(), &voters.next_names()}) {
    std::vector<std::string> failed_names;
    std::vector<std::string> unverified_names;
    for (const std::string& name : *names) {
      if (const proto::KeyLeasePeriod* period = find_period(poll, name); period == nullptr) {
        failed_names.push_back(name);
      } else if (!period->is_verified()) {
        unverified_names.push_back(name);
      }
    }
    if (!failed_names.empty() &&
        std::cmp_greater(2 * (failed_names.size() + unverified_names.size()), names->size())) {
      return make_error(
          ErrorCode::kUnavailable, "{}{}; start them, with empty data directories if their disks are gone",
          unverified_names.empty()
              ? ""
              : describe_nodes(unverified_names, *names, "have reached no controller since their start") +
                    ", and ",
          describe_nodes(failed_names, *names, "do not answer"));
    }
  }
  return {};
}

Status check_write_quorum(const proto::KeyVoters& voters, const KeyPoll& poll,
                          const std::set<std::string>& removed_names) {
  if (voters.generation() == 0) {
    return make_error(ErrorCode::kUnavailable, "no node hosts a replica yet");
  }
  for (const VoterNames* names : {&voters.names(), &voters.next_names()}) {
    std::vector<std::string> failed_names;
    std::ranges::copy_if(*names, std::back_inserter(failed_names), [&](const std::string& name) {
      return find_period(poll, name) == nullptr && !removed_names.contains(name);
    });
    if (!failed_names.empty() && std::cmp_greater_equal(2 * failed_names.size(), names->size())) {
      return make_error(ErrorCode::kUnavailable, "{}", describe_nodes(failed_names, *names, "do not answer"));
    }
  }
  return {};
}

}  // namespace driftless
