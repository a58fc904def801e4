#include "replication/readers.h"

#include "replication/configuration.h"

namespace driftless {

void inherit_readers(const proto::ShardConfiguration& current, proto::ShardConfiguration& next) {
  for (const proto::ShardMember& member : current.members()) {
    const auto is_same_incarnation = [&](const proto::ShardMember& reader) {
      return reader.node() == member.node() && reader.incarnation() == member.incarnation();
    };
    if (member.is_in_sync() &&
        !is_in_sync(current.activated().members(), member.node(), member.incarnation()) &&
        std::ranges::none_of(next.readers(), is_same_incarnation)) {
      *next.add_readers() = member;
    }
  }
}

std::vector<proto::ShardMember> list_uninformed_readers(const proto::ShardConfiguration& current,
                                                        const ReplicaReports& reports) {
  std::vector<proto::ShardMember> readers;
  for (const MemberList* members : {&current.activated().members(), &current.readers()}) {
    std::ranges::copy_if(*members, std::back_inserter(readers), [&](const proto::ShardMember& reader) {
      const auto report = reports.find(reader.node());
      const bool is_informed = report != reports.end() &&
                               report->second.incarnation() == reader.incarnation() &&
                               report->second.epoch() == current.epoch();
      return reader.is_in_sync() && !is_in_sync(current.members(), reader.node(), reader.incarnation()) &&
             !is_informed;
    });
  }
  return readers;
}

}  // namespace driftless
