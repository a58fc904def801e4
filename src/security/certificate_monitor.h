// Reports the defects and the expiry of a process's own certificates, in the log and as metrics.
#pragma once

#include <ctime>
#include <filesystem>
#include <map>
#include <string>

namespace driftless {

// Reads each file once, as the TLS contexts do, so it describes the certificates that are in use.
class CertificateMonitor {
 public:
  // Watches the member's and the authority's certificate. Logs an error if a member that connects to host,
  // which may be empty, would refuse them.
  void add_tls_directory(const std::filesystem::path& directory, const std::string& host);
  // label is the value of the metric's label "certificate".
  void add_certificate(const std::string& label, const std::filesystem::path& path);

  // Logs the certificates that expire within 30 days.
  void log_expiry() const;

 private:
  std::map<std::string, std::time_t> expiry_times_;  // By path.
};

}  // namespace driftless
