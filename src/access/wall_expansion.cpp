#include "access/wall_expansion.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "access/wall_update.h"
#include "common/cluster_version.h"
#include "common/concurrency/mutex.h"
#include "common/hash.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;

// Walls that differ only in a list of values are merged into this many filters of each kind. Most of those
// are the same for other callers and after the change of a wall, so a node has compiled them already.
constexpr uint32_t kChunkCount = 64;
// Precedes the filters of a restriction line if they follow widen_wall_conditions().
constexpr std::string_view kWideningMark = "+";

// Thread-safe.
class CompiledWallCache {
 public:
  explicit CompiledWallCache(bool is_widened) : is_widened_(is_widened) {}

  NamedWallPointer compile_wall(std::string filter) {
    if (const MutexLock lock(mutex_); walls_.contains(filter)) {
      return walls_.at(filter);
    }
    proto::WallRecord record;
    record.set_name(compute_sha256(filter));
    record.set_filter(std::move(filter));
    record.set_is_allow_only(true);
    auto wall = std::make_shared<const NamedWall>(std::move(record), is_widened_);
    const MutexLock lock(mutex_);
    filter_bytes_ += wall->get_record().filter().size();
    if (filter_bytes_ > kMaxFilterBytes) {
      walls_.clear();
      filter_bytes_ = 0;
    }
    walls_.try_emplace(wall->get_record().filter(), wall);
    return wall;
  }

 private:
  // A compiled filter takes about 20 times its text.
  static constexpr size_t kMaxFilterBytes = size_t{1} << 20;

  const bool is_widened_;
  Mutex mutex_;
  absl::flat_hash_map<std::string_view, NamedWallPointer> walls_ GUARDED_BY(mutex_);  // By their filters.
  size_t filter_bytes_ GUARDED_BY(mutex_) = 0;
};

// Its line is a JSON list of the filters that cover the hidden passages.
class ExpandedWallSource final : public RestrictionSource {
 public:
  bool is_ready(std::string_view /*line*/) const override { return false; }

  Status add_restriction(std::string_view line, Filter& filter) const override {
    static CompiledWallCache plain_cache(/*is_widened=*/false);
    static CompiledWallCache widening_cache(/*is_widened=*/true);
    const bool is_widened = line.substr(1).starts_with(kWideningMark);
    CompiledWallCache& cache = is_widened ? widening_cache : plain_cache;
    const Result<json::value> filters = parse_json(line.substr(1 + (is_widened ? kWideningMark.size() : 0)));
    DRIFTLESS_RETURN_IF_ERROR(filters);
    const auto walls = std::make_shared<WallIndex>();
    for (const json::value& covering_filter : view_elements(*filters)) {
      walls->store_wall(cache.compile_wall(format_json(covering_filter)));
    }
    std::make_shared<const Visibility>(std::make_shared<const Viewer>(), walls)->restrict_filter(filter);
    return {};
  }
};

// Returns the restriction line of the walls that satisfy is_selected, or an empty string if none does.
std::string format_expanded_line(const WallIndex& walls, WallIndex::WallPredicate is_selected,
                                 bool is_widened) {
  // By the text around the values, and the number of the chunk.
  absl::flat_hash_map<std::tuple<std::string_view, std::string_view, uint32_t>, std::vector<std::string_view>>
      chunks;
  walls.visit_records([&](const NamedWall& wall) {
    if (is_selected(wall)) {
      const auto& [prefix, values, suffix] = wall.get_filter_parts();
      const uint32_t chunk = hash_bytes(values) % kChunkCount + (wall.is_allow_only() ? kChunkCount : 0);
      chunks[{prefix, suffix, chunk}].push_back(values);
    }
  });
  std::vector<std::string> filters;
  for (auto& [key, values] : chunks) {
    std::ranges::sort(values);
    values.erase(std::ranges::unique(values).begin(), values.end());
    std::erase(values, "");
    filters.push_back(fmt::format("{}{}{}", std::get<0>(key), fmt::join(values, ","), std::get<1>(key)));
  }
  std::ranges::sort(filters);
  return filters.empty() ? ""
                         : fmt::format("{}{}[{}]\n", kRestrictionMark, is_widened ? kWideningMark : "",
                                       fmt::join(filters, ","));
}

}  // namespace

std::string expand_walls(const Visibility& visibility) {
  const bool is_widened = has_cluster_version(ClusterVersion::kRelease040);
  std::string line = format_expanded_line(
      visibility.get_walls(), [&](const NamedWall& wall) { return visibility.is_excluded_by(wall); },
      is_widened);
  const std::shared_ptr<const KeyWall>& key_wall = visibility.get_viewer().key_wall;
  if (!key_wall) {
    return line;
  }
  const std::string& text = key_wall->get_filter_text();
  return line + (is_widened ? format_json(widen_wall_conditions(parse_json(text).value_or(nullptr))) : text);
}

std::string expand_lifted_walls(const WallUpdate& update, const WallIndex& named_walls,
                                const WallSet& key_walls) {
  std::set<std::string_view> conditions;
  key_walls.visit_conditions([&](const WallCondition& condition) {
    if (update.lifts_wall(condition)) {
      conditions.insert(condition.get_filter_text());
    }
  });
  return format_expanded_line(
             named_walls, [&](const NamedWall& wall) { return update.lifts_wall(wall); },
             /*is_widened=*/true) +
         (conditions.empty() ? "" : fmt::format("[{}]", fmt::join(conditions, ",")));
}

Result<Filter> parse_expanded_filter(std::string_view text, AmbiguousMatches ambiguous_matches) {
  const ExpandedWallSource source;
  return parse_filter_text(text, &source, ambiguous_matches);
}

}  // namespace driftless
