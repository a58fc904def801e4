#include "gateway/sample/sample_loader.h"

#include <spdlog/spdlog.h>

#include <random>
#include <ranges>

#include "common/concurrency/core_quota.h"
#include "common/metrics.h"
#include "gateway/gateway_context.h"
#include "gateway/sample/sample_part.h"
#include "proto/search_sample.pb.h"
#include "rpc/server.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 2s;
constexpr Duration kPollTimeout = 1s;
// A gateway that cannot poll a shard would miss its erasure, so it deletes that part after this long.
constexpr Duration kMaxUnconfirmedAge = 60s;
constexpr Duration kPageTimeout = 5s;
constexpr Duration kRetryDelay = 10s;
// While a part is built, it takes about this many times its final size.
constexpr size_t kLoadPeakFactor = 3;

// Returns the addresses of the verified replicas, in random order.
std::vector<std::string> list_verified_addresses(const Topology& topology, ShardId shard) {
  thread_local std::minstd_rand generator(std::random_device{}());
  const ShardRoute& route = topology.get_route(shard);
  std::vector<std::string> addresses;
  for (const uint32_t node : route.replica_nodes) {
    if ((route.verified_replicas & route.get_replica_bit(node)) != 0) {
      addresses.push_back(topology.nodes[node].address);
    }
  }
  std::ranges::shuffle(addresses, generator);
  return addresses;
}

// Removes the addresses that fail, so that the pages of one load come from one replica while it answers.
Result<proto::SampleRowsResponse> request_page(RpcClient& client, std::vector<std::string>& addresses,
                                               const proto::SampleRowsRequest& request) {
  Result<proto::SampleRowsResponse> page = make_error(ErrorCode::kUnavailable, "no replica is verified");
  for (; !addresses.empty(); addresses.pop_back()) {
    if (page = client.call_blocking<proto::SampleRowsResponse>(addresses.back(), request, kPageTimeout);
        page) {
      break;
    }
  }
  return page;
}

// Without layouts, a node compares every row whatever the threshold is.
SpaceScorerPointer find_pruning_scorer(const DriftService& drift, SpaceId space) {
  const ModelBundlePointer model = drift.find_model(space);
  return model && model->get_scorer()->find_cell_axes() != nullptr ? model->get_scorer() : nullptr;
}

void set_gauge(const std::string& name, const std::string& help, auto value) {
  get_gauge("search_sample_" + name, help).Set(static_cast<double>(value));
}

}  // namespace

SampleLoader::SampleLoader(const GatewayContext& context, std::string gateway_name,
                           const RpcCredentials& credentials, SampleOptions options, SearchSample& sample)
    : context_(context),
      gateway_name_(std::move(gateway_name)),
      options_(options),
      sample_(sample),
      client_(context.cluster_loop, credentials) {}

void SampleLoader::register_methods(RpcServer& server) {
  server.register_method<proto::SampleErasureRequest, proto::SampleErasureResponse>(
      [this](const proto::SampleErasureRequest& request, Responder<proto::SampleErasureResponse> respond) {
        proto::SampleErasureResponse response;
        const MutexLock lock(mutex_);
        for (const auto& [shard, position] : request.erased_positions()) {
          LogPosition& erased_position = erased_positions_[ShardId{shard}];
          erased_position = std::max(erased_position, LogPosition{position});
        }
        // No node reports a shard that has been split. The next plan deletes its part.
        response.set_is_erased(std::ranges::none_of(read_positions_, [&](const auto& read) {
          const auto erased = request.erased_positions().find(to_underlying(read.first));
          return erased == request.erased_positions().end() || read.second < LogPosition{erased->second};
        }));
        has_new_erasure_ |= !response.is_erased();
        wake_condition_.notify_one();
        respond(std::move(response));
      });
}

void SampleLoader::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) { run_loads(stop); });
}

void SampleLoader::stop() {
  thread_ = {};
}

void SampleLoader::run_loads(const std::stop_token& stop) {
  set_thread_name("sample-loader");
  set_background_priority();
  while (!stop.stop_requested()) {
    update_plan();
    const auto due = std::ranges::find_if(plan_, [&](const PlannedShard& planned) {
      return planned.writes.is_quiet() && Clock::now() >= planned.retry_time && plan_load(planned);
    });
    if (due != plan_.end()) {
      load_shard(*plan_load(*due), stop);
      continue;
    }
    MutexLock lock(mutex_);
    wake_condition_.wait_for(lock, stop, kPollInterval,
                             [this]() EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return has_new_erasure_; });
  }
}

SampleLoader::PlannedShard* SampleLoader::find_planned_shard(ShardId shard) {
  const auto planned =
      std::ranges::find(plan_, shard, [](const PlannedShard& element) { return element.source.shard; });
  return planned == plan_.end() ? nullptr : &*planned;
}

void SampleLoader::update_plan() {
  MutexLock lock(mutex_);
  has_new_erasure_ = false;
  lock.unlock();
  const Result<TopologyPointer> result = context_.topology_source.get_topology();
  if (!result) {
    return;
  }
  const Topology& topology = **result;
  const size_t group_count = topology.nodes.size() / std::max(1U, topology.view->settings.replica_count());
  const bool is_possible =
      !topology.shard_map.is_migrating() && find_pruning_scorer(context_.drift, topology.search_space);
  const bool has_same_space = std::exchange(space_, topology.search_space) == topology.search_space;
  std::vector<PlannedShard> plan;
  for (const SampleSource& source : select_sample_sources(
           topology.shard_map, gateway_name_, is_possible ? choose_sample_share(options_, group_count) : 0)) {
    PlannedShard* const previous = has_same_space ? find_planned_shard(source.shard) : nullptr;
    PlannedShard& planned = plan.emplace_back(previous != nullptr ? std::move(*previous) : PlannedShard());
    planned.source = source;
    poll_shard(topology, planned);
    if (planned.part && !is_part_usable(planned)) {
      planned.part.reset();
    }
  }
  plan_ = std::move(plan);
  poll_time_ = Clock::now();
  release_scarce_memory();
  publish_parts();
}

void SampleLoader::release_scarce_memory() {
  if (plan_.empty()) {
    return;
  }
  MemoryUsage memory{get_memory_limit_bytes(), read_available_memory_bytes(), loading_bytes_};
  for (const PlannedShard& planned : plan_) {
    memory.sample_bytes += planned.part ? planned.part->size_bytes : 0;
  }
  limit_bytes_ = compute_sample_limit(options_, memory);
  for (PlannedShard& planned : plan_ | std::views::reverse) {
    const size_t size_bytes = planned.part                             ? planned.part->size_bytes
                              : planned.source.shard == loading_shard_ ? loading_bytes_
                                                                       : 0;
    if (size_bytes != 0 && is_memory_scarce(options_, memory)) {
      spdlog::warn("the search sample deletes its part of shard {}: sample_bytes={}, available_bytes={}",
                   to_underlying(planned.source.shard), memory.sample_bytes, memory.available_bytes);
      planned = {.source = planned.source};
      memory.sample_bytes -= size_bytes;
      memory.available_bytes += size_bytes;
    }
  }
}

void SampleLoader::poll_shard(const Topology& topology, PlannedShard& planned) {
  const ShardId shard = planned.source.shard;
  const std::vector<std::string> addresses = list_verified_addresses(topology, shard);
  proto::SampleStateRequest request;
  request.set_shard(to_underlying(shard));
  for (const std::string& address : addresses) {
    const TimePoint request_time = Clock::now();
    const auto state = client_.call_blocking<proto::SampleStateResponse>(address, request, kPollTimeout);
    if (!state) {
      return;
    }
    // A replica does not know the erasures from before it was opened.
    const TimePoint open_time = Clock::now() - std::chrono::milliseconds(state->open_duration_ms());
    if (!planned.counts || open_time <= planned.counts->time) {
      planned.counts = {state->last_version(), state->passage_count(), request_time};
      planned.writes.record_counts(*planned.counts);
      const MutexLock lock(mutex_);
      erased_positions_[shard] = std::max(erased_positions_[shard], LogPosition{state->erased_position()});
      return;
    }
  }
  if (!addresses.empty()) {
    planned = {.source = planned.source};
  }
}

bool SampleLoader::has_erased_rows(ShardId shard) {
  const auto read = read_positions_.find(shard);
  return read != read_positions_.end() && read->second < erased_positions_[shard];
}

bool SampleLoader::is_part_usable(const PlannedShard& planned) {
  const MutexLock lock(mutex_);
  return !has_erased_rows(planned.source.shard) && Clock::now() - planned.counts->time < kMaxUnconfirmedAge &&
         classify_sample_part(planned.part->loaded_counts, *planned.counts) != SampleFreshness::kMisleading;
}

size_t SampleLoader::get_available_bytes(ShardId replaced_shard) const {
  size_t used_bytes = 0;
  for (const PlannedShard& planned : plan_) {
    used_bytes += planned.part && planned.source.shard != replaced_shard ? planned.part->size_bytes : 0;
  }
  return std::min(limit_bytes_ / kLoadPeakFactor, limit_bytes_ - std::min(limit_bytes_, used_bytes));
}

std::optional<SampleSource> SampleLoader::plan_load(const PlannedShard& planned) const {
  const std::optional<ShardCounts>& counts = planned.counts;
  if (!counts || counts->passage_count == 0 ||
      !is_sample_profitable(options_,
                            static_cast<double>(counts->passage_count) / planned.source.shard_share) ||
      (planned.part &&
       classify_sample_part(planned.part->loaded_counts, *counts) == SampleFreshness::kCurrent)) {
    return std::nullopt;
  }
  return fit_sample_source(planned.source, counts->passage_count, get_available_bytes(planned.source.shard));
}

void SampleLoader::load_shard(const SampleSource& source, const std::stop_token& stop) {
  find_planned_shard(source.shard)->part.reset();
  publish_parts();
  loading_shard_ = source.shard;
  Result<Part> part = read_part(source, stop);
  loading_shard_.reset();
  loading_bytes_ = 0;
  PlannedShard* const planned = find_planned_shard(source.shard);
  if (part) {
    spdlog::info("the search sample has {} passages of shard {}", part->snapshot->get_row_count(),
                 to_underlying(source.shard));
    planned->part = std::move(*part);
  } else if (planned != nullptr && !stop.stop_requested()) {
    spdlog::info("the search sample lacks shard {} for now: {}", to_underlying(source.shard),
                 part.error().message);
    planned->retry_time = Clock::now() + kRetryDelay;
  }
  publish_parts();
}

bool SampleLoader::may_continue_load(ShardId shard, SpaceId space, const std::stop_token& stop) {
  MutexLock lock(mutex_);
  const bool is_poll_due = has_new_erasure_ || Clock::now() - poll_time_ >= kPollInterval;
  lock.unlock();
  if (is_poll_due) {
    update_plan();
  }
  const PlannedShard* const planned = find_planned_shard(shard);
  lock.lock();
  return !stop.stop_requested() && space == space_ && planned != nullptr && planned->counts &&
         !has_erased_rows(shard);
}

Result<SampleLoader::Part> SampleLoader::read_part(const SampleSource& source, const std::stop_token& stop) {
  const SpaceId space = space_;
  const auto may_continue = [&] { return may_continue_load(source.shard, space, stop); };
  const Error outdated_error{ErrorCode::kUnavailable,
                             "an erasure, a split, an upgrade or scarce memory has ended its load"};
  SpaceScorerPointer scorer = find_pruning_scorer(context_.drift, space);
  if (!scorer) {
    return tl::unexpected(outdated_error);
  }
  const ShardCounts counts = *find_planned_shard(source.shard)->counts;
  const size_t available_bytes = get_available_bytes(source.shard);
  SamplePartBuilder builder(space, std::move(scorer),
                            static_cast<size_t>(source.fraction * static_cast<double>(counts.passage_count)));
  std::vector<std::string> addresses =
      list_verified_addresses(*context_.topology_source.get_topology().value(), source.shard);
  proto::SampleRowsRequest request;
  request.set_shard(to_underlying(source.shard));
  request.set_space(to_underlying(space));
  request.set_fraction(source.fraction);
  // A part that ends early has less than its share, which only makes the thresholds safer.
  while (request.start_version() <= counts.last_version && builder.get_size_bytes() < available_bytes) {
    const Result<proto::SampleRowsResponse> page = request_page(client_, addresses, request);
    DRIFTLESS_RETURN_IF_ERROR(page);
    const LogPosition position{page->applied_position()};
    MutexLock lock(mutex_);
    LogPosition& read_position = read_positions_.try_emplace(source.shard, position).first->second;
    read_position = std::min(read_position, position);
    lock.unlock();
    if (!may_continue()) {
      return tl::unexpected(outdated_error);
    }
    DRIFTLESS_RETURN_IF_ERROR(builder.add_page(*page));
    loading_bytes_ = builder.get_size_bytes();
    request.set_start_version(page->next_version());
  }
  IndexSnapshotPointer snapshot = builder.build_snapshot(may_continue);
  if (!snapshot || !may_continue()) {
    return tl::unexpected(outdated_error);
  }
  return Part{std::move(snapshot), counts, source.get_share(), builder.get_size_bytes()};
}

void SampleLoader::publish_parts() {
  std::vector<IndexSnapshotPointer> snapshots;
  double share = 0;
  size_t passage_count = 0;
  size_t size_bytes = 0;
  size_t pending_count = 0;
  for (const PlannedShard& planned : plan_) {
    pending_count += !planned.counts || plan_load(planned) ? 1 : 0;
    if (planned.part) {
      snapshots.push_back(planned.part->snapshot);
      share += planned.part->share;
      passage_count += planned.part->snapshot->get_row_count();
      size_bytes += planned.part->size_bytes;
    }
  }
  sample_.replace_parts(std::move(snapshots), share);
  set_gauge("passages", "Passages in the search sample.", passage_count);
  set_gauge("bytes", "Estimated memory of the search sample.", size_bytes);
  set_gauge("loading", "Shards that the search sample has yet to read.", pending_count);
  const MutexLock lock(mutex_);
  std::erase_if(read_positions_, [this](const auto& read) {
    const PlannedShard* const planned = find_planned_shard(read.first);
    return read.first != loading_shard_ && (planned == nullptr || !planned->part);
  });
}

}  // namespace driftless
