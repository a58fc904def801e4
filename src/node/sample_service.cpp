#include "node/sample_service.h"

#include "common/hash.h"
#include "node/erasure_service.h"
#include "proto/search_sample.pb.h"
#include "schema/document_attributes.h"
#include "search/sample/sample_plan.h"

namespace driftless {
namespace {

constexpr Version kPageVersionCount = 8192;
// The loop sends no scan's reply while it encrypts a page.
constexpr size_t kMaxPageBytes = size_t{1} << 20;

Result<ReplicaDataPointer> find_readable_data(const ReplicaHost& host, uint32_t shard) {
  ReplicaDataPointer data = host.find_data(ShardId{shard});
  if (!data) {
    return make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", shard);
  }
  return data->check_restore_finished().map([&] { return std::move(data); });
}

Result<proto::SampleRowsResponse> read_page(const ShardView& view, const proto::SampleRowsRequest& request) {
  const SpaceId space{request.space()};
  const VersionRange range{request.start_version(), request.start_version() + kPageVersionCount};
  proto::SampleRowsResponse page;
  page.set_applied_position(view.get_state().applied_position());
  page.set_next_version(range.end);
  proto::SampleRun* run = nullptr;
  size_t size_bytes = 0;
  const auto append_row = [&](PassageRecord& record, const StoredVector* stored) {
    if (stored == nullptr || !is_passage_sampled(record.id, request.fraction()) ||
        compute_vector_digest(stored->vector) != record.find_digest(space)) {
      return true;
    }
    if (run == nullptr || run->metadata() != record.metadata || !have_same_document(run->ids(0), record.id)) {
      size_bytes += record.metadata.size();
      run = page.add_runs();
      run->set_metadata(std::move(record.metadata));
    }
    size_bytes += record.id.size() + stored->vector.size();
    run->add_ids(std::move(record.id));
    run->add_vectors(stored->vector);
    if (size_bytes >= kMaxPageBytes) {
      page.set_next_version(record.version + 1);
    }
    return size_bytes < kMaxPageBytes;
  };
  return view.visit_vectors(space, range, append_row).map([&] { return std::move(page); });
}

Result<proto::SampleRowsResponse> read_verified_page(const ReplicaData& data,
                                                     const proto::SampleRowsRequest& request) {
  if (!data.vectors->acquire_snapshot(SpaceId{request.space()})) {
    return make_error(ErrorCode::kUnavailable, "the replica of shard {} is not verified in space {}",
                      request.shard(), format_space_id(SpaceId{request.space()}));
  }
  return data.access_store([&](const ShardStore& store) { return read_page(*store.create_view(), request); });
}

}  // namespace

void SampleService::register_methods(RpcServer& server) {
  server.register_method<proto::SampleStateRequest, proto::SampleStateResponse>(
      [this](const proto::SampleStateRequest& request, Responder<proto::SampleStateResponse> respond) {
        respond(find_readable_data(host_, request.shard()).map([&](const ReplicaDataPointer& data) {
          const std::shared_ptr<const proto::ShardState> state = data->store->share_state();
          proto::SampleStateResponse response;
          response.set_last_version(state->last_version());
          response.set_passage_count(state->passage_count());
          response.set_erased_position(to_underlying(erasure_.get_erased_position(ShardId{request.shard()})));
          response.set_open_duration_ms((Clock::now() - data->open_time) / std::chrono::milliseconds(1));
          return response;
        }));
      });
  server.register_method<proto::SampleRowsRequest, proto::SampleRowsResponse>(
      [this](const proto::SampleRowsRequest& request, Responder<proto::SampleRowsResponse> respond) {
        pool_.submit([this, request, respond = std::move(respond)]() mutable {
          respond(find_readable_data(host_, request.shard()).and_then([&](const ReplicaDataPointer& data) {
            return read_verified_page(*data, request);
          }));
        });
      });
}

}  // namespace driftless
