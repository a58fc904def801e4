#include "gateway/write/bulk_write.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "common/json.h"
#include "gateway/write/shard_write.h"

namespace driftless {
namespace {

constexpr size_t kMaxConcurrentShardCount = 64;
constexpr size_t kErrorOverheadBytes = 72;  // The JSON of a line's error, without its message.

// Writes each shard's batches one after another, while a worker witnesses the next. Runs on the cluster loop.
class BulkWrite : public std::enable_shared_from_this<BulkWrite> {
 public:
  BulkWrite(const GatewayContext& context, BulkPlan plan, ClientConnection connection,
            Callback<void(BulkResult)> on_result)
      : context_(context),
        connection_(std::move(connection)),
        plan_errors_(std::move(plan.errors)),
        on_result_(std::move(on_result)) {
    for (const LineError& line : plan_errors_) {
      failed_lines_.push_back({line.line_number, &line.error});
    }
    streams_.reserve(plan.batches.size());
    for (std::vector<BulkBatch>& batches : plan.batches) {
      streams_.push_back({.batches = std::move(batches)});
    }
  }

  void start_next_shards() {
    for (; next_shard_ < streams_.size() && active_count_ < kMaxConcurrentShardCount; ++next_shard_) {
      if (!streams_[next_shard_].batches.empty()) {
        ++active_count_;
        witness_next_batch(ShardId{next_shard_});
      }
    }
    if (active_count_ == 0) {
      // Formatting a failure for each of a million lines takes too long for an event loop.
      context_.workers.submit([self = shared_from_this()] { self->send_result(); });
    }
  }

 private:
  // The batches of one shard. completed_count <= witnessed_count <= completed_count + 2.
  struct ShardStream {
    std::vector<BulkBatch> batches;
    size_t witnessed_count = 0;
    size_t completed_count = 0;
    bool is_witnessing = false;
    bool is_writing = false;
    // The error of the batch at completed_count. Later batches are not sent, since that one may still apply.
    std::optional<Error> error;
  };

  struct FailedLine {
    uint64_t line_number = 0;
    const Error* error = nullptr;  // In plan_errors_, rejections_ or streams_.
  };

  ShardStream& get_stream(ShardId shard) { return streams_[to_underlying(shard)]; }

  void witness_next_batch(ShardId shard) {
    ShardStream& stream = get_stream(shard);
    stream.is_witnessing = true;
    proto::WriteBatch& batch = stream.batches[stream.witnessed_count].batch;
    context_.workers.submit([self = shared_from_this(), shard, &batch] {
      prepare_batch(self->context_, batch);
      self->context_.cluster_loop.post([self, shard] {
        self->get_stream(shard).is_witnessing = false;
        ++self->get_stream(shard).witnessed_count;
        self->advance_stream(shard);
      });
    });
  }

  void advance_stream(ShardId shard) {
    ShardStream& stream = get_stream(shard);
    std::vector<BulkBatch>& batches = stream.batches;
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
      write_to_shard(context_, shard, std::move(batches[stream.completed_count].batch), connection_,
                     OverloadPolicy::kWait,
                     [self = shared_from_this(), shard](Result<proto::WriteResponse> result) {
                       self->record_result(shard, result);
                       self->advance_stream(shard);
                     });
    }
  }

  void record_result(ShardId shard, const Result<proto::WriteResponse>& result) {
    ShardStream& stream = get_stream(shard);
    stream.is_writing = false;
    if (!result) {
      stream.error = result.error();
      return;
    }
    const std::vector<uint64_t>& line_numbers = stream.batches[stream.completed_count++].line_numbers;
    for (size_t index = 0; index < line_numbers.size(); ++index) {
      const Version version = result->versions(static_cast<int>(index));
      if (const Status status = check_mutation_applied(*result, static_cast<int>(index))) {
        versions_.emplace_back(line_numbers[index], version);
      } else {
        const Error& error = rejections_.try_emplace(status.error().message, status.error()).first->second;
        failed_lines_.push_back({line_numbers[index], &error});
      }
    }
  }

  void send_result() {
    for (const ShardStream& stream : streams_) {
      for (const BulkBatch& batch : std::span(stream.batches).subspan(stream.completed_count)) {
        for (const uint64_t line_number : batch.line_numbers) {
          failed_lines_.push_back({line_number, &*stream.error});
        }
      }
    }
    std::ranges::sort(failed_lines_, {}, &FailedLine::line_number);
    std::ranges::sort(versions_);
    std::vector<LineError> errors;
    errors.reserve(failed_lines_.size());
    for (const auto& [line_number, error] : failed_lines_) {
      append_line_error(errors, line_number, *error);
    }
    on_result_({versions_.size(), std::move(errors), std::move(versions_)});
  }

  const GatewayContext& context_;
  const ClientConnection connection_;
  const std::vector<LineError> plan_errors_;
  std::map<std::string, Error> rejections_;  // By their messages.
  std::vector<FailedLine> failed_lines_;
  std::vector<ShardStream> streams_;  // Indexed by shard.
  Callback<void(BulkResult)> on_result_;
  uint32_t next_shard_ = 0;
  size_t active_count_ = 0;
  std::vector<std::pair<uint64_t, Version>> versions_;
};

}  // namespace

void append_line_error(std::vector<LineError>& errors, uint64_t line_number, const Error& error) {
  errors.push_back(
      {line_number, errors.size() < kMaxInvalidLineCount ? error : Error{error.code, "message omitted"}});
}

void write_bulk(const GatewayContext& context, BulkPlan plan, ClientConnection client_connection,
                Callback<void(BulkResult)> on_result) {
  auto write = std::make_shared<BulkWrite>(context, std::move(plan), std::move(client_connection),
                                           std::move(on_result));
  context.cluster_loop.post([write = std::move(write)] { write->start_next_shards(); });
}

Status check_any_acknowledged(const BulkResult& result) {
  if (result.acknowledged_count != 0 || result.errors.empty()) {
    return {};
  }
  const LineError& line = *std::ranges::max_element(
      result.errors, {}, [](const LineError& each) { return get_http_status(each.error.code); });
  return make_error(line.error.code, "0 of {} writes were acknowledged; write {}: {}", result.errors.size(),
                    line.line_number, line.error.message);
}

std::string format_bulk_fields(const BulkResult& result) {
  const auto& [acknowledged_count, errors, versions] = result;
  std::string output = fmt::format(R"("acknowledged":{},"errors":[)", acknowledged_count);
  size_t capacity_bytes = output.size() + 1;
  for (const LineError& line : errors) {
    capacity_bytes += kErrorOverheadBytes + line.error.message.size();
  }
  output.reserve(capacity_bytes);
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
