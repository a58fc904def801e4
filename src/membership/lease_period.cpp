#include "membership/lease_period.h"

namespace driftless {

using std::chrono::milliseconds;

uint64_t LeasePeriod::get_age_ms() const {
  return (Clock::now() - start_time_) / milliseconds(1);
}

void LeasePeriod::record_request(const proto::KeyTableRequest& request) {
  is_verified_ |= request.verified_period_id() == id_;
  const TimePoint now = Clock::now();
  std::erase_if(leases_, [now](const auto& entry) { return entry.second.end_time < now; });
  if (request.has_lease_holder()) {
    leases_[request.lease_holder().period_id()] = {request.lease_holder(), now + kKeyLeaseRetention};
  }
}

proto::KeyLeasePeriod LeasePeriod::describe_period(bool lists_holders) const {
  proto::KeyLeasePeriod period;
  period.set_id(id_);
  period.set_age_ms(get_age_ms());
  period.set_is_verified(is_verified_);
  period.set_unlisted_lease_ms(
      std::chrono::ceil<milliseconds>(std::max(Duration::zero(), unlisted_lease_end_time_ - Clock::now()))
          .count());
  if (lists_holders) {
    for (const auto& [holder_id, lease] : leases_) {
      *period.add_holders() = lease.holder;
    }
  }
  return period;
}

}  // namespace driftless
