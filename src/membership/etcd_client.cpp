#include "membership/etcd_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/json.h"

namespace driftless {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

// For this long, other endpoints are preferred to one that has not responded.
constexpr Duration kSilenceRetention = 5s;
// etcd limits a page by its entries, which have up to 256 KiB, and some versions refuse a reply above 4 MiB.
constexpr int64_t kFirstPageEntryCount = 8;
constexpr int64_t kMaxPageEntryCount = 256;
// Only a page within both of these is followed by a larger one.
constexpr size_t kMaxSmallEtcdPageBytes = size_t{1} << 20;
constexpr Duration kMaxQuickPageDuration = EtcdClient::kWriteTimeout / 4;
// Divides the number of entries when a page is repeated.
constexpr int64_t kPageReductionFactor = 16;

std::string encode_bytes(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

// The gateway omits every field that has its default value.
const json::value* find_field(const json::value& value, std::string_view pointer) {
  json::error_code error;
  return value.find_pointer(pointer, error);
}

std::string read_text(const json::value& value, std::string_view pointer) {
  const json::value* field = find_field(value, pointer);
  return field != nullptr && field->is_string() ? std::string(field->get_string()) : std::string();
}

// The gateway sends 64-bit integers as strings.
int64_t read_integer(const json::value& value, std::string_view pointer) {
  int64_t number = 0;
  return absl::SimpleAtoi(read_text(value, pointer), &number) ? number : 0;
}

bool read_flag(const json::value& value, std::string_view pointer) {
  const json::value* field = find_field(value, pointer);
  return field != nullptr && field->is_bool() && field->get_bool();
}

Result<std::vector<EtcdEntry>> read_entries(const json::value& reply) {
  std::vector<EtcdEntry> entries;
  const json::value* items = find_field(reply, "/kvs");
  if (items == nullptr || !items->is_array()) {
    return entries;
  }
  for (const json::value& item : items->get_array()) {
    EtcdEntry& entry = entries.emplace_back();
    entry.revision = read_integer(item, "/mod_revision");
    if (!absl::Base64Unescape(read_text(item, "/key"), &entry.key) ||
        !absl::Base64Unescape(read_text(item, "/value"), &entry.value)) {
      return make_error(ErrorCode::kCorruption, "etcd returned invalid base64 at revision {}",
                        entry.revision);
    }
  }
  return entries;
}

// The token is missing, has expired, or predates a change of the users or roles. With client certificates,
// etcd reports a missing token as "permission denied".
bool is_token_error(const std::string& body) {
  return std::ranges::any_of(std::array{"user name is empty", "permission denied", "invalid auth token",
                                        "revision of auth store is old", "revision in header is old"},
                             [&](const char* message) { return absl::StrContains(body, message); });
}

Result<json::value> parse_reply(const HttpResponse& response) {
  auto reply = parse_json(response.body);
  // A streaming method reports its error with status 200.
  if (response.status != 200 || !reply || find_field(*reply, "/error") != nullptr) {
    return make_error(is_token_error(response.body) ? ErrorCode::kUnauthenticated : ErrorCode::kUnavailable,
                      "status {}: {:.200}", response.status, response.body);
  }
  return reply;
}

}  // namespace

Result<std::unique_ptr<EtcdClient>> EtcdClient::create(EventLoop& loop, const std::vector<std::string>& urls,
                                                       const TlsContextPointer& tls, EtcdUser user) {
  if (urls.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "at least one etcd URL is required");
  }
  std::unique_ptr<EtcdClient> etcd(new EtcdClient());
  etcd->user_ = std::move(user);
  for (const std::string& url : urls) {
    // With this header, a member without a leader refuses at once instead of waiting for one.
    auto client = HttpClient::create(loop, url, tls, {{"Grpc-Metadata-hasleader", "true"}});
    DRIFTLESS_RETURN_IF_ERROR(client);
    Endpoint& endpoint = etcd->endpoints_.emplace_back();
    endpoint.url = url;
    endpoint.client = std::move(*client);
  }
  return etcd;
}

Result<json::value> EtcdClient::post_to(const Endpoint& endpoint, HttpRequest request, Duration timeout) {
  if (const MutexLock lock(token_mutex_); !token_.empty()) {
    request.headers.emplace_back("Authorization", token_);
  }
  const Result<HttpResponse> response = endpoint.client->send_blocking(std::move(request), timeout);
  endpoint.last_silence_time = response ? TimePoint() : Clock::now();
  return response.and_then(parse_reply);
}

// During an election, the running members refuse at once, whereas each call to a lost one costs a timeout.
size_t EtcdClient::choose_next_endpoint(size_t failed_index) const {
  const size_t next_index = (failed_index + 1) % endpoints_.size();
  for (size_t offset = 0; offset + 1 < endpoints_.size(); ++offset) {
    const size_t index = (next_index + offset) % endpoints_.size();
    if (Clock::now() - endpoints_[index].last_silence_time.load() > kSilenceRetention) {
      return index;
    }
  }
  return next_index;
}

std::vector<bool> EtcdClient::probe_members() {
  const HttpRequest request{"POST", "/v3/kv/range",
                            json::serialize(json::object{{"key", encode_bytes("/")}})};
  std::vector<bool> is_alive;
  for (const Endpoint& endpoint : endpoints_) {
    const auto reply = post_to(endpoint, request, kReadTimeout);
    is_alive.push_back(reply || reply.error().code == ErrorCode::kUnauthenticated);
  }
  return is_alive;
}

// Unlike /v3/maintenance/alarm, this method appends nothing to etcd's log.
Result<std::set<std::string>> EtcdClient::list_alarms(size_t member_index) {
  const auto reply =
      post_to(endpoints_[member_index], {"POST", "/v3/maintenance/status", "{}"}, kReadTimeout);
  DRIFTLESS_RETURN_IF_ERROR(reply);
  std::set<std::string> alarms;
  if (const json::value* errors = find_field(*reply, "/errors"); errors != nullptr && errors->is_array()) {
    // An alarm has the form "memberID:1 alarm:NOSPACE ".
    for (const json::value& error : errors->get_array()) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(read_text(error, ""), "alarm:");
      if (!parts.second.empty()) {
        alarms.emplace(absl::StripAsciiWhitespace(parts.second));
      }
    }
  }
  return alarms;
}

Status EtcdClient::renew_token(const Endpoint& endpoint) {
  if (user_.name.empty()) {
    return make_error(ErrorCode::kUnauthenticated,
                      "authentication is enabled: pass --etcd-user and --etcd-password-file");
  }
  const std::string body = json::serialize(json::object{{"name", user_.name}, {"password", user_.password}});
  const auto reply = endpoint.client->send_blocking({"POST", "/v3/auth/authenticate", body}, kWriteTimeout)
                         .and_then(parse_reply);
  DRIFTLESS_RETURN_IF_ERROR(reply);
  const MutexLock lock(token_mutex_);
  token_ = read_text(*reply, "/token");
  return {};
}

Result<json::value> EtcdClient::post(const std::string& path, const json::value& body, Duration timeout) {
  size_t index = endpoint_index_.load();
  const Endpoint& endpoint = endpoints_[index];
  const HttpRequest request{.method = "POST", .target = path, .body = json::serialize(body)};
  auto reply = post_to(endpoint, request, timeout);
  if (!reply && reply.error().code == ErrorCode::kUnauthenticated) {
    reply = renew_token(endpoint).and_then([&] { return post_to(endpoint, request, timeout); });
  }
  if (!reply) {
    endpoint_index_.compare_exchange_strong(index, choose_next_endpoint(index));
    // A token ends in a Raft index, and a restored etcd holds each request until it has reached that index.
    const MutexLock lock(token_mutex_);
    token_.clear();
    return make_error(ErrorCode::kUnavailable, "etcd {}{}: {}", endpoint.url, path, reply.error().message);
  }
  return reply;
}

Result<std::optional<EtcdEntry>> EtcdClient::get_entry(std::string_view key) {
  auto entries =
      post("/v3/kv/range", json::object{{"key", encode_bytes(key)}}, kReadTimeout).and_then(read_entries);
  DRIFTLESS_RETURN_IF_ERROR(entries);
  return entries->empty() ? std::nullopt : std::optional(std::move(entries->front()));
}

Result<std::vector<EtcdEntry>> EtcdClient::list_entries(std::string_view prefix) {
  std::string range_end(prefix);
  ++range_end.back();
  json::object request{{"key", encode_bytes(prefix)}, {"range_end", encode_bytes(range_end)}};
  std::vector<EtcdEntry> entries;
  for (int64_t entry_count = kFirstPageEntryCount;;) {
    request["limit"] = entry_count;
    const TimePoint start_time = Clock::now();
    const auto reply = post("/v3/kv/range", request, kWriteTimeout);
    if (!reply && entry_count > 1) {
      entry_count = std::max<int64_t>(1, entry_count / kPageReductionFactor);
      continue;
    }
    auto page = reply.and_then(read_entries);
    DRIFTLESS_RETURN_IF_ERROR(page);
    size_t page_bytes = 0;
    for (const EtcdEntry& entry : *page) {
      page_bytes += entry.value.size();
    }
    if (page_bytes <= kMaxSmallEtcdPageBytes && Clock::now() - start_time <= kMaxQuickPageDuration) {
      entry_count = std::min(2 * entry_count, kMaxPageEntryCount);
    }
    std::ranges::move(*page, std::back_inserter(entries));
    if (page->empty() || !read_flag(*reply, "/more")) {
      return entries;
    }
    request["key"] = encode_bytes(entries.back().key + '\0');
    // The header has the newest revision, not the requested one, so only the first page's is kept.
    request.emplace("revision", read_text(*reply, "/header/revision"));
  }
}

Result<EtcdRevision> EtcdClient::commit(const EtcdTransaction& transaction, Duration timeout) {
  json::array conditions;
  for (const auto& [key, expected_revision, expected_lease] : transaction.conditions) {
    conditions.push_back(json::object{{"key", encode_bytes(key)},
                                      {"target", "MOD"},
                                      {"result", "EQUAL"},
                                      {"mod_revision", std::to_string(expected_revision)}});
    if (expected_lease != 0) {
      conditions.push_back(json::object{{"key", encode_bytes(key)},
                                        {"target", "LEASE"},
                                        {"result", "EQUAL"},
                                        {"lease", std::to_string(expected_lease)}});
    }
  }
  json::array writes;
  for (const auto& [key, value, lease] : transaction.writes) {
    json::object request{{"key", encode_bytes(key)}};
    if (value) {
      request["value"] = encode_bytes(*value);
      request["lease"] = std::to_string(lease);
    }
    writes.push_back(json::object{{value ? "request_put" : "request_delete_range", std::move(request)}});
  }
  const auto reply =
      post("/v3/kv/txn", json::object{{"compare", std::move(conditions)}, {"success", std::move(writes)}},
           timeout);
  DRIFTLESS_RETURN_IF_ERROR(reply);
  if (!read_flag(*reply, "/succeeded")) {
    return make_error(ErrorCode::kConflict, "one of {} compared etcd keys has changed",
                      transaction.conditions.size());
  }
  return read_integer(*reply, "/header/revision");
}

Result<EtcdLease> EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  return post("/v3/lease/grant", json::object{{"TTL", time_to_live.count()}}, kWriteTimeout)
      .map([](const json::value& reply) { return read_integer(reply, "/ID"); });
}

Status EtcdClient::renew_lease(EtcdLease lease) {
  const auto reply = post("/v3/lease/keepalive", json::object{{"ID", std::to_string(lease)}}, kReadTimeout);
  DRIFTLESS_RETURN_IF_ERROR(reply);
  if (read_integer(*reply, "/result/TTL") <= 0) {
    return make_error(ErrorCode::kNotFound, "etcd lease {:x} has expired", lease);
  }
  return {};
}

Status EtcdClient::revoke_lease(EtcdLease lease) {
  DRIFTLESS_RETURN_IF_ERROR(
      post("/v3/lease/revoke", json::object{{"ID", std::to_string(lease)}}, kReadTimeout));
  return {};
}

Status EtcdClient::compact_history(EtcdRevision revision) {
  const auto reply =
      post("/v3/kv/compaction", json::object{{"revision", std::to_string(revision)}}, kWriteTimeout);
  if (!reply && reply.error().message.find("required revision has been compacted") == std::string::npos) {
    return tl::unexpected(reply.error());
  }
  return {};
}

}  // namespace driftless
