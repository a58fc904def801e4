#include "drift/incident_file.h"

#include <spdlog/spdlog.h>

#include "membership/state_file.h"
#include "proto/control.pb.h"

namespace driftless {
namespace {

// A MemberReport that holds only incidents follows it.
constexpr std::string_view kHeader = "driftless-incidents 1\n";

}  // namespace

IncidentFile::IncidentFile(std::filesystem::path path, IncidentLog& log)
    : path_(std::move(path)), log_(log), written_content_(kHeader) {
  const std::optional<std::string> content = read_checksummed_file(path_).value_or(std::nullopt);
  if (proto::MemberReport report;
      content && content->starts_with(kHeader) && report.ParseFromString(content->substr(kHeader.size()))) {
    for (const proto::DriftIncident& incident : report.incidents()) {
      log.restore_incident(incident);
    }
    written_content_ = *content;
  } else if (!content || !content->empty()) {
    spdlog::warn("ignoring {}: it is unreadable, damaged or of an unknown version", path_.string());
  }
}

IncidentFile::~IncidentFile() {
  writer_.stop();
  write_changes();
}

void IncidentFile::schedule_write() {
  if (writer_.get_queue_length() == 0) {
    writer_.submit([this] { write_changes(); });
  }
}

void IncidentFile::write_changes() {
  proto::MemberReport report;
  for (proto::DriftIncident& incident : log_.list_unreported()) {
    *report.add_incidents() = std::move(incident);
  }
  std::string content = std::string(kHeader) + report.SerializeAsString();
  if (content == written_content_) {
    return;
  }
  if (const Status status = write_checksummed_file(path_, content)) {
    written_content_ = std::move(content);
  } else {
    spdlog::warn("cannot store the unreported incidents: {}", status.error().message);
  }
}

}  // namespace driftless
