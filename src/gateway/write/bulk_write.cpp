#include "gateway/write/bulk_write.h"

#include <algorithm>
#include <iterator>

#include "common/json.h"
#include "gateway/write/shard_write.h"
#include "replication/batch_compression.h"

namespace driftless {
namespace {

constexpr size_t kMaxConcurrentShardCount = 64;

// Writes each shard's batches one after another, while a worker witnesses the next. Runs on the cluster loop.
class BulkWrite : public std::enable_shared_from_this<BulkWrite> {
 public:
  BulkWrite(const GatewayContext& context, BulkPlan plan, std::weak_ptr<const Stream> connection,
            Callback<void(BulkResult)> on_result)
      : context_(context),
        connection_(std::move(connection)),
        plan_(std::move(plan)),
        streams_(plan_.batches.size()),
        on_result_(std::move(on_result)) {}

  void start_next_shards() {
    for (; next_shard_ < streams_.size() && active_count_ < kMaxConcurrentShardCount; ++next_shard_) {
      if (!plan_.batches[next_shard_].empty()) {
        ++active_count_;
        witness_next_batch(next_shard_);
      }
    }
    if (active_count_ == 0) {
      // Formatting a failure for each of a million lines takes too long for an event loop.
      context_.workers.submit([self = shared_from_this()] { self->send_result(); });
    }
  }

 private:
  // The progress of one shard: completed_count <= witnessed_count <= completed_count + 2.
  struct ShardProgress {
    size_t witnessed_count = 0;
    size_t completed_count = 0;
    bool is_witnessing = false;
    bool is_writing = false;
    // The error of the batch at completed_count. Later batches are not sent, since that one may still apply.
    std::optional<Error> error;
  };

  void witness_next_batch(uint32_t shard) {
    streams_[shard].is_witnessing = true;
    proto::WriteBatch& batch = plan_.batches[shard][streams_[shard].witnessed_count].batch;
    context_.workers.submit([self = shared_from_this(), shard, &batch] {
      if (!witness_batch(self->context_, batch)) {
        batch.clear_spaces();  // write_to_shard witnesses it, with retries.
      }
      compress_batch(batch);
      self->context_.cluster_loop.post([self, shard] {
        self->streams_[shard].is_witnessing = false;
        ++self->streams_[shard].witnessed_count;
        self->advance_stream(shard);
      });
    });
  }

  void advance_stream(uint32_t shard) {
    ShardProgress& stream = streams_[shard];
    std::vector<BulkBatch>& batches = plan_.batches[shard];
    if (stream.error || stream.completed_count == batches.size()) {
      if (!stream.is_witnessing) {
        --active_count_;
        start_next_shards();
      }
      return;
    }
    if (!stream.is_witnessing &&
        stream.witnessed_count < std::min(batches.size(), stream.completed_count + 2)) {
      witness_next_batch(shard);
    }
    if (!stream.is_writing && stream.completed_count < stream.witnessed_count) {
      stream.is_writing = true;
      write_to_shard(context_, ShardId{shard}, std::move(batches[stream.completed_count].batch), connection_,
                     OverloadPolicy::kWait,
                     [self = shared_from_this(), shard](Result<proto::WriteResponse> result) {
                       self->record_result(shard, result);
                       self->advance_stream(shard);
                     });
    }
  }

  void record_result(uint32_t shard, const Result<proto::WriteResponse>& result) {
    ShardProgress& stream = streams_[shard];
    stream.is_writing = false;
    if (!result) {
      stream.error = result.error();
      return;
    }
    const std::vector<uint64_t>& line_numbers = plan_.batches[shard][stream.completed_count++].line_numbers;
    for (size_t index = 0; index < line_numbers.size(); ++index) {
      if (const Status status = check_mutation_applied(result->versions(static_cast<int>(index)))) {
        versions_.emplace_back(line_numbers[index], result->versions(static_cast<int>(index)));
      } else {
        plan_.errors.push_back({line_numbers[index], status.error()});
      }
    }
  }

  void send_result() {
    for (size_t shard = 0; shard < streams_.size(); ++shard) {
      for (const BulkBatch& batch :
           std::span(plan_.batches[shard]).subspan(streams_[shard].completed_count)) {
        for (const uint64_t line_number : batch.line_numbers) {
          plan_.errors.push_back({line_number, *streams_[shard].error});
        }
      }
    }
    std::ranges::sort(plan_.errors, {}, &LineError::line_number);
    on_result_({versions_.size(), std::move(plan_.errors), std::move(versions_)});
  }

  const GatewayContext& context_;
  const std::weak_ptr<const Stream> connection_;
  BulkPlan plan_;
  std::vector<ShardProgress> streams_;  // Indexed by shard.
  Callback<void(BulkResult)> on_result_;
  uint32_t next_shard_ = 0;
  size_t active_count_ = 0;
  std::vector<std::pair<uint64_t, Version>> versions_;
};

}  // namespace

void write_bulk(const GatewayContext& context, BulkPlan plan, std::weak_ptr<const Stream> client_connection,
                Callback<void(BulkResult)> on_result) {
  auto write = std::make_shared<BulkWrite>(context, std::move(plan), std::move(client_connection),
                                           std::move(on_result));
  context.cluster_loop.post([write = std::move(write)] { write->start_next_shards(); });
}

std::string format_bulk_fields(const BulkResult& result) {
  const auto& [acknowledged_count, errors, versions] = result;
  std::string output = fmt::format(R"("acknowledged":{},"errors":[)", acknowledged_count);
  for (const LineError& line : errors) {
    fmt::format_to(std::back_inserter(output), R"({}{{"line":{},"status":{},"code":"{}","message":)",
                   &line == errors.data() ? "" : ",", line.line_number, get_http_status(line.error.code),
                   get_error_name(line.error.code));
    append_json_string(output, line.error.message);
    output += '}';
  }
  output += ']';
  return output;
}

}  // namespace driftless
