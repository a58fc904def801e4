#include "index/attributes/group_key.h"

#include <algorithm>

namespace driftless {

ValueDigest compute_attribute_digest(const Grouping& grouping, std::string_view attribute) {
  const std::optional<std::string> key = grouping.make_value_key(attribute);
  return key ? compute_value_digest(*key) : 0;
}

ValueDigest combine_attribute_digests(AttributeDigests digests) {
  // The zero sorts first, and keeps the digested bytes apart from every value's key.
  digests.push_back(0);
  std::ranges::sort(digests);
  digests.erase(std::ranges::unique(digests).begin(), digests.end());
  return digests.size() <= 2 ? digests.back()
                             : compute_value_digest({reinterpret_cast<const char*>(digests.data()),
                                                     digests.size() * sizeof(ValueDigest)});
}

}  // namespace driftless
