#include "membership/controller_addresses.h"

#include <openssl/x509.h>

#include <algorithm>
#include <array>
#include <sstream>

namespace driftless {
namespace {

// With certificates of another authority, the handshake fails before the peer can name its cluster.
bool is_foreign_cluster_error(const Error& error) {
  constexpr std::array kUnknownAuthorityCodes{
      X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY, X509_V_ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE,
      X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN, X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT,
      X509_V_ERR_CERT_SIGNATURE_FAILURE};
  return error.code == ErrorCode::kClusterMismatch ||
         std::ranges::any_of(kUnknownAuthorityCodes, [&](int code) {
           return error.message.find(X509_verify_cert_error_string(code)) != std::string::npos;
         });
}

}  // namespace

ControllerAddresses::ControllerAddresses(const std::filesystem::path& data_directory,
                                         std::vector<std::string> addresses, Duration grace_period)
    : addresses_(std::move(addresses)),
      grace_period_(grace_period),
      file_(data_directory / "controllers", [this] { return serialize_state(); }) {}

Status ControllerAddresses::load(std::string_view cluster_id, bool is_confirmed_by_default) {
  return file_.load(cluster_id).map([&](const std::optional<std::string>& content) {
    const MutexLock lock(mutex_);
    is_loaded_ = true;
    // The directory is new, or a release without this file wrote it. A damaged file confirms no address.
    if (is_confirmed_by_default && content && content->empty()) {
      confirmed_addresses_ = addresses_;
      file_.schedule_write();
    }
    std::istringstream lines(content.value_or(""));
    for (std::string kind, address; lines >> kind >> address;) {
      if (kind == "confirmed") {
        confirmed_addresses_.push_back(address);
      } else if (kind == "last") {
        last_controller_address_ = address;
      } else if (kind == "discovered") {
        discovered_addresses_.push_back(address);
      } else {
        foreign_addresses_.insert(address);
      }
    }
    // A copied directory that is pointed at other controllers must not call those of the original.
    if (confirmed_addresses_ != addresses_) {
      discovered_addresses_.clear();
    }
  });
}

void ControllerAddresses::record_success(const std::string& advertised_address) {
  file_.retry_write();
  const MutexLock lock(mutex_);
  grace_end_time_ = Clock::now() + grace_period_;
  if (is_loaded_ && (confirmed_addresses_ != addresses_ || !foreign_addresses_.empty() ||
                     last_controller_address_ != advertised_address)) {
    last_controller_address_ = advertised_address;
    confirmed_addresses_ = addresses_;
    foreign_addresses_.clear();
    file_.schedule_write();
  }
}

void ControllerAddresses::record_failure(const std::string& address, const Error& error) {
  file_.retry_write();
  {
    const MutexLock lock(mutex_);
    if (!is_loaded_ || !is_foreign_cluster_error(error) || std::ranges::count(addresses_, address) == 0 ||
        !foreign_addresses_.insert(address).second) {
      return;
    }
  }
  file_.schedule_write();
  std::ignore = file_.sync();  // StateFile logs a failure, and the next heartbeat retries the write.
}

Status ControllerAddresses::check_cluster() const {
  const MutexLock lock(mutex_);
  if (!is_loaded_ || Clock::now() < grace_end_time_) {
    return {};
  }
  for (const std::string& address : addresses_) {
    if (foreign_addresses_.contains(address)) {
      return make_error(ErrorCode::kClusterMismatch,
                        "the controllers belong to another cluster than this gateway's data directory, or "
                        "their certificates are of another authority");
    }
  }
  if (std::ranges::find_first_of(addresses_, confirmed_addresses_) == addresses_.end()) {
    return make_error(ErrorCode::kUnavailable,
                      "no controller has answered at this gateway's --controllers yet, so they may belong "
                      "to another cluster than its data directory");
  }
  return {};
}

std::string ControllerAddresses::get_last_controller_address() const {
  const MutexLock lock(mutex_);
  return last_controller_address_;
}

std::vector<std::string> ControllerAddresses::get_discovered_addresses() const {
  const MutexLock lock(mutex_);
  return discovered_addresses_;
}

bool ControllerAddresses::add_discovered_address(const std::string& address) {
  const MutexLock lock(mutex_);
  if (!is_loaded_ || std::ranges::count(discovered_addresses_, address) != 0) {
    return false;
  }
  discovered_addresses_.push_back(address);
  file_.schedule_write();
  return true;
}

void ControllerAddresses::retain_discovered_addresses(const std::set<std::string>& retained_addresses) {
  const MutexLock lock(mutex_);
  if (std::erase_if(discovered_addresses_,
                    [&](const std::string& address) { return !retained_addresses.contains(address); }) != 0) {
    file_.schedule_write();
  }
}

std::string ControllerAddresses::serialize_state() const {
  const MutexLock lock(mutex_);
  std::string content;
  for (const std::string& address : confirmed_addresses_) {
    content += fmt::format("confirmed {}\n", address);
  }
  for (const std::string& address : foreign_addresses_) {
    content += fmt::format("foreign {}\n", address);
  }
  for (const std::string& address : discovered_addresses_) {
    content += fmt::format("discovered {}\n", address);
  }
  if (!last_controller_address_.empty()) {
    content += fmt::format("last {}\n", last_controller_address_);
  }
  return content;
}

}  // namespace driftless
