#include "security/identity_provider.h"

#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <spdlog/spdlog.h>

#include <boost/url/parse.hpp>

#include "common/hash.h"
#include "common/json.h"
#include "rpc/stream.h"
#include "security/key_table.h"

namespace driftless {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRefreshInterval = 60s;
constexpr Duration kMinFetchInterval = 1s;
constexpr long kFetchTimeoutMs = 3000;
constexpr size_t kMaxDocumentBytes = size_t{1} << 20;
constexpr size_t kMaxVerifiedTokenCount = 65536;
constexpr size_t kMaxWaiterCount = 1024;

size_t append_body(const char* bytes, size_t /*element_size*/, size_t size_bytes, std::string* body) {
  return body->append(bytes, size_bytes).size() <= kMaxDocumentBytes ? size_bytes : 0;
}

Result<std::string> fetch_document(const std::string& url, const std::string& ca_file) {
  DRIFTLESS_RETURN_IF_ERROR(check_provider_url(url));
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> request(curl_easy_init(), curl_easy_cleanup);
  std::string body;
  std::array<char, CURL_ERROR_SIZE> message{};
  curl_easy_setopt(request.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, kFetchTimeoutMs);
  curl_easy_setopt(request.get(), CURLOPT_ERRORBUFFER, message.data());
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, append_body);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &body);
  if (url.starts_with("http:")) {
    curl_easy_setopt(request.get(), CURLOPT_NOPROXY, "*");  // Plain HTTP must stay on this machine.
  }
  if (!ca_file.empty()) {
    curl_easy_setopt(request.get(), CURLOPT_CAINFO, ca_file.c_str());
    curl_easy_setopt(request.get(), CURLOPT_CAPATH, nullptr);  // The default has the system's authorities.
  }
  if (curl_easy_perform(request.get()) != CURLE_OK) {
    return make_error(ErrorCode::kUnavailable, "{}: {}", url, message.data());
  }
  return body;
}

std::string find_string_member(const boost::json::value& document, std::string_view name) {
  const boost::json::value* member = document.is_object() ? document.get_object().if_contains(name) : nullptr;
  return std::string(member != nullptr && member->is_string() ? member->get_string().subview() : "");
}

Result<boost::json::value> parse_configuration(std::string_view text, const std::string& issuer) {
  boost::json::value configuration = parse_json(text).value_or(nullptr);
  if (const std::string own_issuer = find_string_member(configuration, "issuer"); own_issuer != issuer) {
    return make_error(ErrorCode::kUnavailable,
                      "the provider calls itself \"{}\", but --oidc-issuer is \"{}\"",
                      abbreviate_text(own_issuer, 200), issuer);
  }
  return configuration;
}

std::shared_ptr<const KeyGrant> make_user_grant(const TokenClaims& claims, const OidcOptions& options) {
  const auto is_member = [&](const std::vector<std::string>& groups) {
    return std::ranges::find_first_of(claims.groups, groups) != claims.groups.end();
  };
  proto::KeyRole role = proto::KEY_ROLE_NONE;
  if (is_member(options.admin_groups)) {
    role = proto::KEY_ROLE_ADMIN;
  } else if (is_member(options.write_groups)) {
    role = proto::KEY_ROLE_WRITE;
  } else if (options.read_groups.empty() || is_member(options.read_groups)) {
    role = proto::KEY_ROLE_READ;
  }
  const auto viewer = std::make_shared<Viewer>(
      Viewer{{std::string(kUserPrincipal) + claims.subject}, role == proto::KEY_ROLE_ADMIN});
  for (const std::string& alias : claims.aliases) {
    viewer->principals.push_back(fmt::format("{}{}{}", kAliasMark, kUserPrincipal, alias));
  }
  for (const std::string& group : claims.groups) {
    // No wall can name the others.
    if (std::string principal = std::string(kGroupPrincipal) + group; validate_principal(principal)) {
      viewer->principals.push_back(std::move(principal));
    }
  }
  if (!claims.has_groups_claim) {
    viewer->principals.emplace_back(kUnknownGroupPrincipal);
  }
  return std::make_shared<const KeyGrant>(
      KeyGrant{.name = viewer->principals.front(), .role = role, .viewer = viewer});
}

}  // namespace

Status check_provider_url(const std::string& url) {
  const auto parsed = boost::urls::parse_uri(url);
  if (!parsed || !(parsed->scheme() == "https" ||
                   (parsed->scheme() == "http" && is_loopback_host(parsed->host_address())))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an OIDC provider's URL must use https, or http on loopback, got \"{}\"",
                      abbreviate_text(url, 200));
  }
  return {};
}

IdentityProvider::IdentityProvider(OidcOptions options, std::unique_ptr<ProviderDocumentStore> store)
    : options_(std::move(options)),
      store_(std::move(store)),
      last_fetch_(make_error(ErrorCode::kUnavailable, "the gateway has not reached the OIDC provider yet")),
      thread_(&IdentityProvider::follow_keys, this) {}

void IdentityProvider::stop() {
  {
    const MutexLock lock(mutex_);
    is_stopped_ = true;
  }
  state_changed_.notify_all();
  if (thread_.joinable()) {
    thread_.join();
  }
}

Result<ProviderEndpoints> IdentityProvider::get_endpoints() const {
  const MutexLock lock(mutex_);
  return endpoints_ ? Result<ProviderEndpoints>(*endpoints_) : tl::unexpected(last_fetch_.error());
}

Status IdentityProvider::check_last_fetch() const {
  const MutexLock lock(mutex_);
  if (last_fetch_ && skipped_waiter_count_ != 0) {
    return make_error(ErrorCode::kUnavailable, "over {} requests wait for the keys of the OIDC provider",
                      kMaxWaiterCount);
  }
  return last_fetch_;
}

Result<std::shared_ptr<const KeyGrant>> IdentityProvider::authenticate_token(std::string_view token) {
  const std::string digest = compute_sha256(token);
  const auto now = std::chrono::system_clock::now();
  MutexLock lock(mutex_);
  if (const auto known = verified_tokens_.find(digest);
      known != verified_tokens_.end() && now < known->second.expiry_time) {
    return known->second.grant;
  }
  const std::shared_ptr<const SigningKeys> keys = keys_;
  lock.unlock();
  const Result<TokenClaims> claims = keys->verify_token(token, options_.rules, now);
  DRIFTLESS_RETURN_IF_ERROR(claims);
  std::shared_ptr<const KeyGrant> grant = make_user_grant(*claims, options_);
  lock.lock();
  if (verified_tokens_.size() >= kMaxVerifiedTokenCount) {
    verified_tokens_.clear();
  }
  if (keys == keys_) {
    verified_tokens_[digest] = {grant, claims->expiry_time};
  }
  return grant;
}

void IdentityProvider::request_keys(Callback<void()> on_done) {
  MutexLock lock(mutex_);
  if (is_stopped_ || waiters_.size() >= kMaxWaiterCount) {
    ++skipped_waiter_count_;
    lock.unlock();
    on_done();
    return;
  }
  waiters_.push_back(std::move(on_done));
  state_changed_.notify_all();
}

Status IdentityProvider::fetch_keys() {
  const std::string& issuer = options_.rules.issuer;
  const Result<std::string> text = fetch_document(
      std::string(absl::StripSuffix(issuer, "/")) + "/.well-known/openid-configuration", options_.ca_file);
  DRIFTLESS_RETURN_IF_ERROR(text);
  const Result<std::string> key_set =
      parse_configuration(*text, issuer).and_then([&](const boost::json::value& configuration) {
        return fetch_document(find_string_member(configuration, "jwks_uri"), options_.ca_file);
      });
  DRIFTLESS_RETURN_IF_ERROR(key_set);
  const ProviderDocuments documents{*text, *key_set};
  return install_documents(documents).map([&] { store_->save_documents(documents); });
}

Status IdentityProvider::install_documents(const ProviderDocuments& documents) {
  const Result<boost::json::value> configuration =
      parse_configuration(documents.configuration, options_.rules.issuer);
  DRIFTLESS_RETURN_IF_ERROR(configuration);
  const Result<std::shared_ptr<const SigningKeys>> keys = SigningKeys::parse(documents.key_set);
  DRIFTLESS_RETURN_IF_ERROR(keys);
  const auto get_endpoint = [&](std::string_view name) {
    const std::string url = find_string_member(*configuration, name);
    return check_provider_url(url) ? url : "";
  };
  const MutexLock lock(mutex_);
  endpoints_ = {get_endpoint("authorization_endpoint"), get_endpoint("token_endpoint")};
  if (std::exchange(key_set_, documents.key_set) != documents.key_set) {
    keys_ = *keys;
    verified_tokens_.clear();
  }
  return {};
}

void IdentityProvider::install_stored_documents() {
  if (const std::optional<ProviderDocuments> documents = store_->load_documents();
      documents && install_documents(*documents)) {
    spdlog::warn("using the stored keys of the OIDC provider until it answers");
  }
}

void IdentityProvider::follow_keys() {
  MutexLock lock(mutex_);
  for (bool is_first_round = true, is_last_round = false; !is_last_round;) {
    is_last_round = is_stopped_;
    std::vector<Callback<void()>> waiters = std::exchange(waiters_, {});
    const size_t skipped_waiter_count = skipped_waiter_count_;
    const Status previous = last_fetch_;
    lock.unlock();
    const Status status = is_last_round ? previous : fetch_keys().map_error([](const Error& error) {
      return Error{ErrorCode::kUnavailable,
                   "the gateway cannot fetch the keys of the OIDC provider: " + error.message};
    });
    if (!status && (previous || previous.error().message.size() != status.error().message.size())) {
      spdlog::warn("{}", make_printable(status.error().message));
    }
    if (std::exchange(is_first_round, false) && !status) {
      install_stored_documents();
    }
    lock.lock();
    last_fetch_ = status;
    skipped_waiter_count_ -= skipped_waiter_count;
    lock.unlock();
    for (Callback<void()>& on_done : waiters) {
      on_done();
    }
    lock.lock();
    state_changed_.wait_for(lock, kMinFetchInterval,
                            [this]() EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return is_stopped_; });
    state_changed_.wait_for(
        lock, status ? kRefreshInterval : kMinFetchInterval,
        [this]() EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return is_stopped_ || !waiters_.empty(); });
  }
}

}  // namespace driftless
