#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <pugixml.hpp>
#include <thread>

#include "backup/store/object_store.h"
#include "common/hash.h"
#include "common/text.h"
#include "proto/backup_repository.pb.h"

namespace driftless {
namespace {

constexpr int kMaxAttemptCount = 7;
constexpr std::chrono::milliseconds kFirstRetryDelay{100};
constexpr long kConnectTimeoutSeconds = 5;
constexpr long kStallTimeoutSeconds = 20;
constexpr size_t kMaxResponseBytes = size_t{512} << 20;

struct S3Request {
  const char* method = "GET";
  std::string target;  // After the bucket. libcurl 7.88 signs a query as it is, so it must be sorted.
  std::string_view body;
  std::string header;
};

struct S3Response {
  long status = 0;
  std::string body;
  std::string entity_tag;
};

size_t append_response(char* bytes, size_t /*item_size*/, size_t byte_count, void* body) {
  return static_cast<std::string*>(body)->append(bytes, byte_count).size() > kMaxResponseBytes ? 0
                                                                                               : byte_count;
}

int check_stop_request(void* stop, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return static_cast<const std::stop_token*>(stop)->stop_requested() ? 1 : 0;
}

std::string escape_parameter(const std::string& value) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(nullptr, value.c_str(), 0),
                                                            curl_free);
  return escaped.get();
}

// The rest of an error's body can quote the request's credentials.
std::string parse_error_code(const S3Response& response) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  return make_printable(abbreviate_text(document.child("Error").child_value("Code"), 60));
}

// 409 is the reply to one of two concurrent conditional writes. The codes report a stalled or damaged
// transfer.
bool is_transient_failure(const S3Response& response) {
  constexpr std::array<std::string_view, 4> kCodes{"RequestTimeout", "IncompleteBody", "BadDigest",
                                                   "XAmzContentSHA256Mismatch"};
  return response.status >= 500 || response.status == 429 || response.status == 409 ||
         response.status == 408 ||
         (response.status == 400 && std::ranges::count(kCodes, parse_error_code(response)) != 0);
}

// A bucket with Object Lock refuses an upload without it.
std::string format_md5_header(std::string_view body) {
  std::string digest(EVP_MAX_MD_SIZE, '\0');
  unsigned int digest_bytes = 0;
  EVP_Digest(body.data(), body.size(), reinterpret_cast<unsigned char*>(digest.data()), &digest_bytes,
             EVP_md5(), nullptr);
  return "Content-MD5: " + absl::Base64Escape(digest.substr(0, digest_bytes));
}

class S3Store final : public ObjectStore {
 public:
  S3Store(proto::RepositoryLocation location, std::string bucket_url, std::string prefix,
          std::stop_token stop)
      : location_(std::move(location)),
        bucket_url_(std::move(bucket_url)),
        prefix_(std::move(prefix)),
        stop_(std::move(stop)) {}

  Status create_object(const std::string& name, std::string_view content) override {
    return send_object_request(name, {.method = "PUT", .body = content, .header = "If-None-Match: *"}, 412)
        .map([](const S3Response&) {});
  }

  Result<std::string> read_object(const std::string& name, uint64_t offset) override {
    // 416 says that the object ends before the offset.
    return send_object_request(name, {.header = offset == 0 ? "" : fmt::format("Range: bytes={}-", offset)},
                               416)
        .map([](S3Response response) { return response.status == 416 ? "" : std::move(response.body); });
  }

  // The reply to a HEAD would lack the code of an error.
  Result<uint64_t> read_stamp(const std::string& name) override {
    return send_object_request(name, {.header = "Range: bytes=0-0"}, 416).map([](const S3Response& response) {
      return hash_bytes(response.entity_tag);
    });
  }

  Result<std::vector<std::string>> list_objects(const std::string& prefix) override {
    std::vector<std::string> names;
    std::string token;
    do {
      const Result<S3Response> response = send_request(
          {.target = fmt::format("?{}list-type=2&prefix={}",
                                 token.empty() ? "" : "continuation-token=" + escape_parameter(token) + "&",
                                 escape_parameter(prefix_ + prefix))},
          prefix, 200);
      DRIFTLESS_RETURN_IF_ERROR(response);
      pugi::xml_document document;
      const bool is_parsed = document.load_buffer(response->body.data(), response->body.size());
      const pugi::xml_node page = document.child("ListBucketResult");
      if (!is_parsed || !page) {
        return make_error(ErrorCode::kIoError, "cannot list {}/{}: the reply is no ListBucketResult",
                          location_.url(), prefix);
      }
      for (const pugi::xml_node object : page.children("Contents")) {
        if (const std::string_view key = object.child_value("Key"); key.starts_with(prefix_)) {
          names.emplace_back(key.substr(prefix_.size()));
        }
      }
      token = page.child_value("NextContinuationToken");
      if (token.empty() && page.child("IsTruncated").text().as_bool()) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "cannot list {}/{}: the reply is truncated, and has no NextContinuationToken. The server "
            "must support ListObjectsV2",
            location_.url(), prefix);
      }
    } while (!token.empty());
    std::ranges::sort(names);
    return names;
  }

  Status delete_object(const std::string& name) override {
    return send_object_request(name, {.method = "DELETE"}, 404).map([](const S3Response&) {});
  }

 private:
  size_t get_concurrency() const override { return 32; }

  Result<S3Response> send_object_request(const std::string& name, S3Request request, long accepted_status) {
    DRIFTLESS_RETURN_IF_ERROR(check_object_name(name));
    request.target = "/" + prefix_ + name;
    return send_request(request, name, accepted_status);
  }

  // Fails unless the status is 2xx or accepted_status.
  Result<S3Response> send_request(const S3Request& request, std::string_view name, long accepted_status) {
    Result<S3Response> response = send_attempt(request);
    const auto is_transient = [&] { return !response || is_transient_failure(*response); };
    for (int index = 1; index < kMaxAttemptCount && is_transient() && !stop_.stop_requested(); ++index) {
      std::this_thread::sleep_for(kFirstRetryDelay * (1 << (index - 1)));
      response = send_attempt(request);
    }
    if (response && (response->status / 100 == 2 || response->status == accepted_status)) {
      return response;
    }
    const std::string code_name = response ? parse_error_code(*response) : "";
    const ErrorCode code = is_transient()             ? ErrorCode::kUnavailable
                           : code_name == "NoSuchKey" ? ErrorCode::kNotFound
                                                      : ErrorCode::kInvalidArgument;
    return make_error(
        code, "{} {}/{} failed: {}", request.method, location_.url(), name,
        response ? fmt::format("HTTP {} {}", response->status, code_name) : response.error().message);
  }

  Result<S3Response> send_attempt(const S3Request& request) {
    // The handle keeps the thread's connections open.
    thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> owned_handle(curl_easy_init(),
                                                                                        curl_easy_cleanup);
    CURL* handle = owned_handle.get();
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
    const std::string& session_token = location_.session_token();
    for (const std::string& header :
         {"x-amz-content-sha256: " + encode_hex(compute_sha256(request.body)),
          session_token.empty() ? "" : "x-amz-security-token: " + session_token,
          std::strcmp(request.method, "PUT") == 0 ? format_md5_header(request.body) : "",
          std::string("Content-Type: application/octet-stream"), request.header}) {
      if (!header.empty()) {
        headers.reset(curl_slist_append(headers.release(), header.c_str()));
      }
    }
    S3Response response;
    curl_easy_setopt(handle, CURLOPT_URL, (bucket_url_ + request.target).c_str());
    curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", location_.region()).c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, location_.access_key_id().c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, location_.secret_access_key().c_str());
    if (std::strcmp(request.method, "PUT") == 0) {
      curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
    }
    if (std::string authorities = location_.ca_bundle(); !authorities.empty()) {
      curl_blob blob{authorities.data(), authorities.size(), CURL_BLOB_COPY};
      curl_easy_setopt(handle, CURLOPT_CAINFO_BLOB, &blob);
      curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);  // The default has the system's authorities.
    }
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
    curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_stop_request);
    curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &stop_);
    curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    const CURLcode result = curl_easy_perform(handle);
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
    if (curl_header* header = nullptr;
        curl_easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &header) == CURLHE_OK) {
      response.entity_tag = header->value;
    }
    curl_easy_reset(handle);
    if (result != CURLE_OK) {
      return make_error(ErrorCode::kUnavailable, "{}", curl_easy_strerror(result));
    }
    return response;
  }

  const proto::RepositoryLocation location_;
  const std::string bucket_url_;
  const std::string prefix_;  // Empty, or ends with a slash.
  const std::stop_token stop_;
};

bool consists_of(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });
}

// No message quotes a value that may be a secret.
Status check_s3_settings(const proto::RepositoryLocation& location) {
  if (location.access_key_id().empty() || location.secret_access_key().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an S3 repository needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
  }
  if (!std::ranges::all_of(location.access_key_id() + location.session_token(), absl::ascii_isgraph) ||
      !consists_of(location.region(), "-")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "AWS_ACCESS_KEY_ID, AWS_SESSION_TOKEN or AWS_REGION contains an invalid character");
  }
  const std::string& endpoint = location.endpoint();
  if (!endpoint.empty() && ((!endpoint.starts_with("http://") && !endpoint.starts_with("https://")) ||
                            !consists_of(endpoint, "-._:/[]"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "AWS_ENDPOINT_URL is invalid: expected http://HOST[:PORT] or https://HOST[:PORT]");
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> create_s3_store(const proto::RepositoryLocation& location,
                                                     std::stop_token stop) {
  DRIFTLESS_RETURN_IF_ERROR(check_s3_settings(location));
  const std::vector<std::string> components =
      absl::StrSplit(location.url().substr(std::strlen("s3://")), '/', absl::SkipEmpty());
  if (components.empty() || !std::ranges::all_of(components, [](const std::string& component) {
        return component.front() != '.' && consists_of(component, "-._");
      })) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the repository's URL is invalid: expected s3://BUCKET/PREFIX, with only letters, digits, "
        "'-', '_' and '.' between the slashes");
  }
  proto::RepositoryLocation settings = location;
  if (settings.region().empty()) {
    settings.set_region("us-east-1");
  }
  std::string endpoint = location.endpoint().empty()
                             ? fmt::format("https://s3.{}.amazonaws.com", settings.region())
                             : location.endpoint();
  endpoint.erase(endpoint.find_last_not_of('/') + 1);
  std::string prefix;
  for (size_t index = 1; index < components.size(); ++index) {
    prefix += components[index] + '/';
  }
  return std::make_unique<S3Store>(std::move(settings), endpoint + '/' + components.front(),
                                   std::move(prefix), std::move(stop));
}

}  // namespace driftless
