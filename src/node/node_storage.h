// A node's open database, with the threads that write to it.
#pragma once

#include <memory>

#include "node/log_writer.h"
#include "node/node_options.h"
#include "node/snapshot_transfer.h"
#include "proto/control.pb.h"

namespace driftless {

// Opens <data directory>/database for the cluster in settings. If is_known_corrupt and other nodes hold
// replicas, it first renames that directory to database.corrupt and starts empty.
[[nodiscard]] Result<std::unique_ptr<Database>> open_node_database(const NodeOptions& options,
                                                                   const proto::ClusterSettings& settings,
                                                                   bool is_known_corrupt,
                                                                   Database::FailureHandler on_failure);

struct NodeStorage {
  NodeStorage(std::unique_ptr<Database> opened_database, const std::string& cluster_id,
              BackgroundBudget& budget, EventLoop& loop, const TlsContextPointer& tls)
      : database(std::move(opened_database)),
        log_writer(*database),
        snapshots(*database, cluster_id, budget, loop, tls) {}

  std::unique_ptr<Database> database;
  LogWriter log_writer;
  SnapshotTransfers snapshots;
};

}  // namespace driftless
