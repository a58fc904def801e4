#include "backup/store/repository_location.h"

#include <cstdlib>

#include "common/files/file.h"
#include "common/hash.h"
#include "common/json.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkerName = "driftless-repository.json";
constexpr int kRepositoryFormatVersion = 1;
constexpr size_t kTokenBytes = 16;
constexpr std::chrono::seconds kDirectoryTimeout{30};

Status create_marker(ObjectStore& store) {
  return store.create_object(kMarkerName, format_json(boost::json::object{
                                              {"format_version", kRepositoryFormatVersion},
                                              {"token", encode_hex(generate_random_bytes(kTokenBytes))}}) +
                                              '\n');
}

Result<std::string> read_token(ObjectStore& store, const std::string& url) {
  const Result<std::string> text = store.read_object(kMarkerName, 0);
  if (!text && text.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a backup repository: it has no {}", url,
                      kMarkerName);
  }
  DRIFTLESS_RETURN_IF_ERROR(text);
  boost::json::value marker = parse_json(*text).value_or(nullptr);
  if (!marker.is_object() || marker.get_object()["format_version"] != kRepositoryFormatVersion ||
      !marker.get_object()["token"].is_string()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} of {} is damaged or from a later release: expected format_version {}", kMarkerName,
                      url, kRepositoryFormatVersion);
  }
  return std::string(marker.at("token").get_string());
}

std::string get_first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') {
      return value;
    }
  }
  return "";
}

Result<proto::RepositoryLocation> resolve_bucket(const std::string& url) {
  proto::RepositoryLocation location;
  location.set_url(url);
  location.set_endpoint(get_first_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}));
  location.set_region(get_first_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}));
  location.set_access_key_id(get_first_variable({"AWS_ACCESS_KEY_ID"}));
  location.set_secret_access_key(get_first_variable({"AWS_SECRET_ACCESS_KEY"}));
  location.set_session_token(get_first_variable({"AWS_SESSION_TOKEN"}));
  if (const std::string path = get_first_variable({"AWS_CA_BUNDLE"}); !path.empty()) {
    DRIFTLESS_RETURN_IF_ERROR(
        read_file(path).map([&](const std::string& text) { location.set_ca_bundle(text); }));
  }
  return location;
}

Status initialize_directory(const fs::path& directory, ObjectStore& store) {
  std::error_code error;
  if (fs::create_directories(directory, error)) {
    fs::permissions(directory, fs::perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", directory.string(), error.message());
  }
  const Result<std::vector<std::string>> names = store.list_objects("");
  DRIFTLESS_RETURN_IF_ERROR(names);
  if (std::ranges::count(*names, kMarkerName) != 0) {
    return {};
  }
  // The root of a mounted file system has lost+found.
  if (!std::ranges::all_of(*names, [](const std::string& name) {
        return name.starts_with(kMarkerName) || name == "lost+found";
      })) {
    return make_error(ErrorCode::kConflict, "{} is neither empty nor a backup repository",
                      directory.string());
  }
  DRIFTLESS_RETURN_IF_ERROR(sync_directory(directory / ".."));
  return create_marker(store);
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_repository(const proto::RepositoryLocation& location,
                                                     std::stop_token stop, bool may_create) {
  if (is_s3_url(location.url())) {
    Result<std::unique_ptr<ObjectStore>> store = create_s3_store(location, std::move(stop));
    DRIFTLESS_RETURN_IF_ERROR(store);
    if (may_create) {
      const Result<std::string> marker = (*store)->read_object(kMarkerName, 0);
      const bool is_new = !marker && marker.error().code == ErrorCode::kNotFound;
      DRIFTLESS_RETURN_IF_ERROR(is_new ? create_marker(**store) : marker.map([](const std::string&) {}));
    }
    DRIFTLESS_RETURN_IF_ERROR(read_token(**store, location.url()));
    return store;
  }
  if (!location.url().starts_with('/') || location.url().find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the repository's URL is invalid: expected an absolute path or s3://BUCKET/PREFIX");
  }
  std::unique_ptr<ObjectStore> store =
      create_timeout_store(create_directory_store(location.url()), location.url(), kDirectoryTimeout);
  const Result<std::string> token = read_token(*store, location.url());
  if (!token && token.error().code == ErrorCode::kUnavailable) {
    return tl::unexpected(token.error());
  }
  // One message for all other causes tells the caller nothing about this machine's files.
  if (!token || compute_sha256(*token) != compute_sha256(location.token())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a backup repository with this token. Every node and gateway needs the "
                      "directory under this path, and must run as its owner",
                      location.url());
  }
  return store;
}

Result<proto::RepositoryLocation> resolve_repository(const std::string& url, bool may_create) {
  if (is_s3_url(url)) {
    return resolve_bucket(url);
  }
  if (url.empty() || url.find("://") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--repository is invalid: expected a directory or s3://BUCKET/PREFIX");
  }
  proto::RepositoryLocation location;
  location.set_url(fs::absolute(url));
  const std::unique_ptr<ObjectStore> store = create_directory_store(location.url());
  DRIFTLESS_RETURN_IF_ERROR(may_create ? initialize_directory(location.url(), *store) : Status());
  return read_token(*store, location.url()).map([&](const std::string& token) {
    location.set_token(token);
    return location;
  });
}

}  // namespace driftless
