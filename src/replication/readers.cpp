#include "replication/readers.h"

#include "replication/configuration.h"

namespace driftless {

void inherit_readers(const proto::ShardConfiguration& current, const LogSurvey& survey,
                     const ShardEvidence& evidence, proto::ShardConfiguration& next) {
  if (!evidence.floor) {
    return;
  }
  std::vector<proto::ShardMember> members(current.members().begin(), current.members().end());
  if (evidence.max_known_epoch > Epoch{current.epoch()}) {
    members.emplace_back().set_is_in_sync(true);
  }
  for (const proto::ShardMember& member : members) {
    const auto is_same_incarnation = [&](const proto::ShardMember& reader) {
      return reader.node() == member.node() && reader.incarnation() == member.incarnation();
    };
    if (member.is_in_sync() &&
        !is_in_sync(current.activated().members(), member.node(), member.incarnation()) &&
        std::ranges::none_of(next.readers(), is_same_incarnation)) {
      *next.add_readers() = member;
    }
  }
  // A replacement catches up in next, and then looks like a restart on the same directory.
  for (proto::ShardMember& reader : *next.mutable_readers()) {
    reader.set_is_replaced(survey.is_reader_replaced(reader));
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

Epoch get_owed_floor(const proto::ShardConfiguration& configuration) {
  const auto record = std::ranges::find(configuration.readers(), false, &proto::ShardMember::is_in_sync);
  return Epoch{record == configuration.readers().end() ? 0 : record->incarnation()};
}

void reset_readers(Epoch owed_floor, proto::ShardConfiguration& next) {
  next.clear_readers();
  if (owed_floor != Epoch{}) {
    next.add_readers()->set_incarnation(to_underlying(owed_floor));
  }
}

}  // namespace driftless
