#include "access/wall_index.h"

#include <algorithm>
#include <bit>

#include "common/hash.h"

namespace driftless {
namespace {

constexpr size_t kMaxPrefixBytes = 63;

// Every attribute in interval begins with the result.
std::string_view find_shared_prefix(const AttributeInterval& interval) {
  const auto& [begin, end] = interval;
  size_t length = std::ranges::mismatch(begin, end).in1 - begin.begin();
  if (length < begin.size() && end.size() == length + 1 &&
      static_cast<uint8_t>(end.back()) == static_cast<uint8_t>(begin[length]) + 1) {
    ++length;
  }
  return std::string_view(begin).substr(0, std::min(length, kMaxPrefixBytes));
}

uint64_t compute_field_seed(const AttributeInterval& fields) {
  return hash_bytes(fields.begin, hash_bytes(fields.end));
}

template <typename Vector>
void update_vector(Vector& elements, const typename Vector::value_type& element, int change) {
  if (change > 0) {
    elements.push_back(element);
  } else {
    elements.erase(std::ranges::find(elements, element));
  }
}

}  // namespace

uint64_t compute_wall_digest(const proto::WallRecord& record) {
  uint64_t digest = record.revision() * 4 + (record.is_deleted() ? 2 : 0) + (record.is_allow_only() ? 1 : 0);
  for (const std::string* text : {&record.name(), &record.filter(), &record.field_types()}) {
    digest = hash_bytes(*text, digest);
  }
  for (const std::string& principal : record.principals()) {
    digest = hash_bytes(principal, digest);
  }
  return digest;
}

void WallIndex::store_wall(NamedWallPointer wall) {
  IndexedWall& indexed = walls_[wall->get_record().name()];
  if (indexed.wall) {
    update_entries(indexed, -1);
  }
  indexed.anchor = choose_anchor(wall->get_filter());
  indexed.wall = std::move(wall);
  update_entries(indexed, 1);
}

// Thousands of walls may have one condition in common, such as a type of document beside each client.
const Condition* WallIndex::choose_anchor(const Filter& filter) const {
  const Condition* best_anchor = nullptr;
  size_t min_load = SIZE_MAX;
  for (const Condition& condition : filter.conditions) {
    const uint64_t seed = compute_field_seed(condition.fields);
    size_t load = 0;
    for (const AttributeInterval& interval : condition.intervals) {
      const auto* anchors = anchors_.find_value(hash_bytes(find_shared_prefix(interval), seed));
      load = std::max(load, anchors == nullptr ? 0 : anchors->size());
    }
    if (!condition.negated && load < min_load) {
      best_anchor = &condition;
      min_load = load;
    }
  }
  return best_anchor;
}

void WallIndex::update_entries(const IndexedWall& indexed, int change) {
  const NamedWall* wall = indexed.wall.get();
  const proto::WallRecord& record = wall->get_record();
  digest_ ^= compute_wall_digest(record);
  if (record.is_deleted()) {
    return;
  }
  for (const WallField& field : wall->get_fields()) {
    field_counts_[field] += change;
    if (field_counts_[field] == 0) {
      field_counts_.erase(field);
    }
  }
  active_count_ += change;
  allow_only_count_ += record.is_allow_only() ? change : 0;
  const auto update_principal = [&](const std::string& principal) {
    PrincipalWalls& walls = principals_[principal];
    (record.is_allow_only() ? walls.allow_count : walls.deny_count) += change;
    if (indexed.anchor == nullptr && !record.is_allow_only()) {
      update_vector(walls.unanchored_denials, wall, change);
    }
    if (walls.allow_count + walls.deny_count == 0) {
      principals_.erase_key(principal);
    }
  };
  std::ranges::for_each(record.principals(), update_principal);
  if (wall->denies_group()) {
    update_principal(std::string(kUnknownGroupPrincipal));
  }
  if (indexed.anchor != nullptr) {
    update_anchor({wall, indexed.anchor, wall->get_principal_mask(), wall->is_allow_only()}, change);
    return;
  }
  update_vector(unanchored_walls_, wall, change);
  if (record.is_allow_only()) {
    update_vector(unanchored_allow_only_walls_, wall, change);
  }
}

void WallIndex::update_anchor(const Anchor& anchor, int change) {
  const AttributeInterval& fields = anchor.condition->fields;
  auto field = std::ranges::find(anchor_fields_, fields, &AnchorField::fields);
  if (field == anchor_fields_.end()) {
    field = anchor_fields_.insert(field, {fields, compute_field_seed(fields)});
  }
  absl::flat_hash_set<std::string_view> prefixes;
  for (const AttributeInterval& interval : anchor.condition->intervals) {
    prefixes.insert(find_shared_prefix(interval));
  }
  for (const std::string_view prefix : prefixes) {
    const uint64_t hash = hash_bytes(prefix, field->seed);
    update_vector(anchors_[hash], anchor, change);
    if (anchors_[hash].empty()) {
      anchors_.erase_key(hash);
    }
    for (size_t index = 0; index < field->prefix_lengths.size(); ++index) {
      if (prefix.empty() || static_cast<uint8_t>(prefix.front()) % field->prefix_lengths.size() == index) {
        field->prefix_lengths[index] |= uint64_t{1} << prefix.size();
      }
    }
  }
  field->wall_count += change;
  if (field->wall_count == 0) {
    anchor_fields_.erase(field);
  }
}

const NamedWall* WallIndex::find_record(const std::string& name) const {
  const IndexedWall* indexed = walls_.find_value(name);
  return indexed == nullptr ? nullptr : indexed->wall.get();
}

void WallIndex::visit_records(absl::FunctionRef<void(const NamedWall&)> visit,
                              const WallIndex* skipped) const {
  walls_.visit_values(
      [&](const IndexedWall& indexed) {
        if (skipped == nullptr ||
            skipped->find_record(indexed.wall->get_record().name()) != indexed.wall.get()) {
          visit(*indexed.wall);
        }
      },
      skipped == nullptr ? nullptr : &skipped->walls_);
}

std::vector<const proto::WallRecord*> WallIndex::list_active_records() const {
  std::vector<const proto::WallRecord*> records;
  visit_records([&](const NamedWall& wall) {
    if (!wall.get_record().is_deleted()) {
      records.push_back(&wall.get_record());
    }
  });
  std::ranges::sort(records, {}, &proto::WallRecord::name);
  return records;
}

const WallIndex::PrincipalWalls* WallIndex::find_principal_walls(const std::string& principal) const {
  return principal.starts_with(kAliasMark) ? principals_.find_value(std::string(remove_alias_mark(principal)))
                                           : principals_.find_value(principal);
}

bool WallIndex::may_exclude_viewer(const Viewer& viewer) const {
  bool is_allowed_everywhere = viewer.is_admin || allow_only_count_ == 0;
  for (const std::string& principal : viewer.principals) {
    if (const PrincipalWalls* walls = find_principal_walls(principal)) {
      if (walls->deny_count != 0) {
        return true;
      }
      is_allowed_everywhere |= walls->allow_count == allow_only_count_ && !principal.starts_with(kAliasMark);
    }
  }
  return !is_allowed_everywhere;
}

std::vector<const NamedWall*> WallIndex::list_unanchored_walls(const Viewer& viewer) const {
  std::vector<const NamedWall*> walls;
  if (unanchored_walls_.empty()) {
    return walls;
  }
  std::ranges::copy_if(unanchored_allow_only_walls_, std::back_inserter(walls),
                       [&](const NamedWall* wall) { return wall->excludes_viewer(viewer); });
  for (const std::string& principal : viewer.principals) {
    if (const PrincipalWalls* listed = find_principal_walls(principal)) {
      walls.insert(walls.end(), listed->unanchored_denials.begin(), listed->unanchored_denials.end());
    }
  }
  return walls;
}

bool WallIndex::has_anchored_wall(const AnchorField& field, std::string_view attribute,
                                  WallPredicate predicate, std::optional<uint64_t> principal_mask) const {
  const auto first_byte = static_cast<uint8_t>(attribute.empty() ? 0 : attribute.front());
  for (uint64_t lengths = field.prefix_lengths[first_byte % field.prefix_lengths.size()];
       lengths != 0 && std::cmp_less_equal(std::countr_zero(lengths), attribute.size());
       lengths &= lengths - 1) {
    const auto* anchors =
        anchors_.find_value(hash_bytes(attribute.substr(0, std::countr_zero(lengths)), field.seed));
    if (anchors != nullptr && std::ranges::any_of(*anchors, [&](const Anchor& anchor) {
          const bool admits_principals =
              principal_mask && !anchor.is_allow_only && (anchor.principal_mask & *principal_mask) == 0;
          return !admits_principals && anchor.condition->matches_attribute(attribute) &&
                 anchor.condition->fields == field.fields && predicate(*anchor.wall);
        })) {
      return true;
    }
  }
  return false;
}

bool WallIndex::has_anchored_wall(std::span<const FieldAttributes> passage, WallPredicate predicate) const {
  const auto is_selected = [&](const NamedWall& wall) {
    return wall.get_filter().matches(passage) && predicate(wall);
  };
  for (const AnchorField& field : anchor_fields_) {
    for (const auto& [name, attributes] : passage) {
      if (field.fields.contains(name) && std::ranges::any_of(attributes, [&](const std::string& attribute) {
            return has_anchored_wall(field, attribute, is_selected);
          })) {
        return true;
      }
    }
  }
  return false;
}

bool WallIndex::has_unanchored_wall(WallPredicate predicate) const {
  return std::ranges::any_of(unanchored_walls_, [&](const NamedWall* wall) { return predicate(*wall); });
}

}  // namespace driftless
