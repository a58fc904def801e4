#include "gateway/access/wall_converter.h"

#include <spdlog/spdlog.h>

#include "gateway/access/key_change.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "migration/walls/wall_conversion.h"
#include "proto/wall_conversion.pb.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kConversionRetryInterval = 500ms;
constexpr size_t kMaxConcurrentShardCount = 16;
constexpr size_t kValuesPerCheck = 200'000;

std::vector<proto::ApiKey> list_convertible_keys(const KeyTable& table) {
  std::vector<proto::ApiKey> keys;
  if (table.has_legacy_walls()) {
    for (const auto& [name, key] : table.get_keys()) {
      if (needs_wall_conversion(key) && !lacks_value_rules(key)) {
        keys.push_back(key);
      }
    }
  }
  return keys;
}

Task<Status> check_stored_values(const GatewayContext& context, WallConversion& conversion) {
  std::set<std::string> values;
  bool is_checking = false;
  const auto check_values = [&]() -> Task<> {
    const std::vector<std::string> batch(values.begin(), values.end());
    values.clear();
    is_checking = true;
    is_checking = co_await run_work(&context.workers, [&] {
      conversion.check_values(batch);
      return false;
    });
  };
  const ShardVisitor read_values = [&](ShardId shard) -> Task<Status> {
    proto::FieldValuesRequest request;
    request.set_shard(to_underlying(shard));
    const std::set<std::string>& names = conversion.get_folded_field_names();
    request.mutable_folded_field_names()->Assign(names.begin(), names.end());
    do {
      const auto page = co_await call_any_replica<proto::FieldValuesResponse>(
          context, shard, request, Clock::now() + kShardReadTimeout, kShardReadTimeout / 2);
      if (!page) {
        co_return tl::unexpected(page.error());
      }
      values.insert(page->values().begin(), page->values().end());
      while (values.size() >= kValuesPerCheck) {
        Task<> progress = is_checking ? sleep_for(kPollInterval) : check_values();
        co_await std::move(progress);
      }
      request.set_start_version(page->next_version());
    } while (request.start_version() != 0);
    co_return Status();
  };
  // A passage moves at most once, and is copied before it is deleted, so one of two passes finds it.
  Status status;
  for (int pass_count = context.topology_source.get_shard_map().is_migrating() ? 2 : 1;
       status && pass_count > 0; --pass_count) {
    status = co_await visit_shards(context, kMaxConcurrentShardCount, read_values);
  }
  co_await check_values();
  co_return status;
}

Task<Status> convert_walls(const GatewayContext& context, KeyCache& cache, std::vector<proto::ApiKey> keys) {
  const auto conversion =
      co_await run_work(&context.workers, [&] { return std::make_unique<WallConversion>(std::move(keys)); });
  const Status status = co_await check_stored_values(context, *conversion);
  if (!status) {
    co_return status;
  }
  keys = conversion->list_converted_keys();
  for (std::span rest = keys; !rest.empty();) {
    proto::KeyTableRequest change;
    change.mutable_condition()->set_issuer_name("(wall conversion)");
    const std::span batch = rest.first(count_keys_of_next_import(rest));
    change.mutable_converted_keys()->mutable_keys()->Assign(batch.begin(), batch.end());
    const KeyChangeOutcome outcome = co_await await_callback<KeyChangeOutcome>(
        [&](auto on_done) { commit_key_change(context, cache, std::move(change), std::move(on_done)); });
    if (!outcome.unconfirmed_names) {
      co_return tl::unexpected(outcome.unconfirmed_names.error());
    }
    for (const proto::ApiKey& key : batch) {
      if (!key.disabled_reason().empty()) {
        spdlog::warn("the API key {} is disabled: `driftless key list` says why", key.name());
      }
    }
    rest = rest.subspan(batch.size());
  }
  spdlog::info("converted the walls of {} API keys to the current value rules", keys.size());
  co_return Status();
}

}  // namespace

Task<> run_wall_conversions(const GatewayContext& context, KeyCache& keys) {
  for (std::string last_failure;;) {
    co_await sleep_for(last_failure.empty() ? kPollInterval : kConversionRetryInterval);
    Result<std::vector<proto::ApiKey>> legacy_keys = keys.read_table(list_convertible_keys);
    if (!legacy_keys || legacy_keys->empty() || !context.topology_source.get_topology()) {
      continue;
    }
    const Status status = co_await convert_walls(context, keys, std::move(*legacy_keys));
    if (!status && last_failure.empty()) {
      spdlog::info("the conversion of legacy walls waits: {}", status.error().message);
    }
    last_failure = status ? "" : status.error().message;
  }
}

}  // namespace driftless
