// Bounds the bytes that concurrent requests hold together.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "common/result.h"

namespace driftless {

// Thread-safe. Small reservations may exceed the capacity by a quarter, so large ones cannot starve them.
class MemoryBudget {
 public:
  // `description` names the contents in error messages, such as "request bodies".
  MemoryBudget(std::string description, size_t capacity_bytes);

  // Whether so little is left that memory should be reclaimed from slow clients.
  bool is_under_pressure() const { return used_bytes_ > capacity_bytes_ / 3 * 2; }

 private:
  friend class MemoryReservation;

  const std::string description_;
  const size_t capacity_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
};

// One request's share of a budget, which the destructor releases. Used by one thread at a time.
class MemoryReservation {
 public:
  explicit MemoryReservation(std::shared_ptr<MemoryBudget> budget) : budget_(std::move(budget)) {}
  MemoryReservation(const MemoryReservation&) = delete;
  ~MemoryReservation() { resize(0); }

  // Fails with kOverloaded if the budget has no room for the growth, and with kTooLarge if it never can. That
  // releases the whole reservation, so that of requests which grow together, some always succeed. The caller
  // must then give up its request.
  [[nodiscard]] Status try_resize(size_t byte_count);
  [[nodiscard]] Status try_grow(size_t byte_count) { return try_resize(byte_count_ + byte_count); }
  // Ignores the capacity. For memory that is allocated already.
  void resize(size_t byte_count);

  // Returns an empty reservation in the same budget, for a part of the request that runs concurrently.
  std::shared_ptr<MemoryReservation> create_sibling() const {
    return std::make_shared<MemoryReservation>(budget_);
  }

  size_t get_byte_count() const { return byte_count_; }
  const MemoryBudget& get_budget() const { return *budget_; }

 private:
  const std::shared_ptr<MemoryBudget> budget_;
  size_t byte_count_ = 0;
};

}  // namespace driftless
