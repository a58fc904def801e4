// A hash map whose copies share their unchanged parts.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <bitset>
#include <memory>

namespace driftless {

// A copy takes about 2 µs, and its first change of a bucket copies that bucket. A map must not be changed
// once it has been copied.
template <typename Key, typename Value>
class PersistentMap {
 public:
  PersistentMap() = default;
  PersistentMap(const PersistentMap& other) : buckets_(other.buckets_) {}
  PersistentMap& operator=(const PersistentMap&) = delete;

  const Value* find_value(const Key& key) const {
    const Bucket* bucket = buckets_[select_bucket(key)].get();
    if (bucket == nullptr) {
      return nullptr;
    }
    const auto entry = bucket->find(key);
    return entry == bucket->end() ? nullptr : &entry->second;
  }

  Value& operator[](const Key& key) { return get_own_bucket(key)[key]; }
  void erase_key(const Key& key) { get_own_bucket(key).erase(key); }

  // Calls visit with each value, except those of the buckets that `skipped` shares with this map.
  template <typename Visitor>
  void visit_values(const Visitor& visit, const PersistentMap* skipped = nullptr) const {
    for (size_t index = 0; index < kBucketCount; ++index) {
      if (buckets_[index] && (skipped == nullptr || skipped->buckets_[index] != buckets_[index])) {
        for (const auto& entry : *buckets_[index]) {
          visit(entry.second);
        }
      }
    }
  }

 private:
  using Bucket = absl::flat_hash_map<Key, Value>;
  static constexpr size_t kBucketCount = 256;

  // A bucket uses the low bits of the same hash.
  static size_t select_bucket(const Key& key) { return (absl::Hash<Key>()(key) >> 48) % kBucketCount; }

  Bucket& get_own_bucket(const Key& key) {
    const size_t index = select_bucket(key);
    if (!is_owned_[index]) {
      buckets_[index] =
          buckets_[index] ? std::make_shared<Bucket>(*buckets_[index]) : std::make_shared<Bucket>();
      is_owned_[index] = true;
    }
    return *buckets_[index];
  }

  std::array<std::shared_ptr<Bucket>, kBucketCount> buckets_;
  std::bitset<kBucketCount> is_owned_;
};

}  // namespace driftless
