#include "replica/io/text_handover.h"

#include <future>

#include "unit/storage/storage_fixture.h"

namespace driftless {
namespace {

TEST(TextHandover, supplies_a_text_that_is_only_in_the_unapplied_log) {
  Edits edits;
  for (int number = 1; number <= 8200; ++number) {
    edits.emplace_back(std::to_string(number), fmt::format("The notice period is {} days.", number));
  }
  const proto::LogRecord write = make_write("", edits);
  TestStorage peer;
  peer.commit(make_open_space(kFirstSpace));
  peer.commit(write);
  ASSERT_TRUE(peer.store->write_next_pack());
  flip_bit(peer.get_path() / "texts/255/000000.pack", 8);

  TestStorage source;
  auto entry = std::make_shared<proto::LogEntry>();
  entry->set_payload(write.SerializeAsString());
  ASSERT_TRUE(source.log->write_entries({LogPosition{1}, {entry}}));

  const auto data = std::make_shared<ReplicaData>();
  data->store = peer.store;
  EventLoop loop("test");
  RpcServer server(loop, {});
  TextHandover handover(loop, {});
  server.register_method<proto::TextHandoverRequest, proto::TextHandoverResponse>(
      std::bind_front(&TextHandover::serve_request, &handover, data));
  std::promise<Status> status;
  handover.send_texts({source.store, std::move(source.log)},
                      {.addresses = {server.listen("127.0.0.1:0").value()}},
                      [&](Status result) { status.set_value(std::move(result)); });
  EXPECT_TRUE(status.get_future().get());
  handover.stop();
  loop.stop();
  EXPECT_EQ(read_all_texts(*peer.store), (std::map<std::string, std::string>(edits.begin(), edits.end())));
}

TEST(ReplicaData, runs_no_action_after_it_is_discarded) {
  const TestStorage storage;
  ReplicaData data;
  data.store = storage.store;
  int call_count = 0;
  const auto count_call = [&](ShardStore& /*store*/) { return Result<int>(++call_count); };
  EXPECT_TRUE(data.access_store(count_call));
  data.is_discarded = true;
  EXPECT_EQ(data.access_store(count_call).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace driftless
