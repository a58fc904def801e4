// The parts of a node, from one opening of its database to the next.
#pragma once

#include "drift/drift_service.h"
#include "membership/control_client.h"
#include "membership/wall_source.h"
#include "migration/moves/damaged_passage_service.h"
#include "migration/moves/node_service.h"
#include "migration/walls/field_value_service.h"
#include "node/changes/change_service.h"
#include "node/erasure_service.h"
#include "node/export_service.h"
#include "node/floor_service.h"
#include "node/loop_monitor.h"
#include "node/node_options.h"
#include "node/resource_monitor.h"
#include "node/sample_service.h"
#include "node/schema_service.h"
#include "node/search_delay_monitor.h"
#include "node/shutdown_handover.h"
#include "node/split_service.h"
#include "node/suspension_monitor.h"
#include "node/warm_up_tracker.h"
#include "node/write_service.h"
#include "repair/vector_manager.h"
#include "replica/passage_service.h"
#include "replica/selection/selection_service.h"

namespace driftless {

class NodeInstance {
 public:
  // on_failure runs on any thread, and must not block. See ReplicaHost for is_database_corrupt.
  NodeInstance(NodeOptions options, bool is_database_corrupt, FailureHandler on_failure);
  ~NodeInstance();

  // Returns the bound RPC address.
  [[nodiscard]] Result<std::string> start();
  // Call it before the process exits. See ShutdownHandover.
  void hand_over_shards() { handover_.hand_over_shards(control_, options_.name); }

 private:
  ControlClientOptions make_control_options();
  proto::MemberReport collect_report();
  proto::NodePhase update_phase(const proto::MemberReport& report);
  void apply_view(const ClusterViewPointer& view, std::span<const ShardId> changed_shards);

  const NodeOptions options_;
  PauseMonitor pause_monitor_;  // Used on the loop's thread.
  EventLoop loop_{"node-loop"};
  LoopMonitor loop_monitor_{loop_};  // Used on the thread of control_.
  SuspensionMonitor suspension_monitor_;
  WarmUpTracker warm_up_tracker_;  // Used on the thread of control_.
  ShutdownHandover handover_;
  ResourceMonitor resource_monitor_{get_database_path(options_.data_directory)};
  RpcServer server_;
  ControlClient control_;
  WallSource wall_source_{control_.get_keys(), [this] { control_.request_heartbeat(); }};
  ScanEngine scan_engine_;
  SearchDelayMonitor search_delay_monitor_{loop_, scan_engine_};
  DriftService drift_;
  VectorManager vector_manager_;
  ReplicaHost host_;
  ChangeRunner change_runner_{host_, loop_, control_.get_keys(), options_.scan.thread_count};
  ChangeService change_service_{host_, loop_, options_.scan.thread_count};
  WriteService write_service_;
  PassageService passage_service_;
  TextWorkers text_workers_;
  SelectionService selection_service_;
  SchemaService schema_service_;
  ExportService export_service_;
  FloorService floor_service_{host_, loop_, [this] { control_.request_heartbeat(); }};
  SplitService split_service_{host_, loop_, [this] { control_.request_heartbeat(); }};
  FieldValueService field_value_service_{host_};
  DamagedPassageService damaged_passage_service_{host_, loop_};
  MigrationService migration_service_{host_, loop_, options_.credentials};
  ErasureService erasure_service_{options_, loop_, host_};
  SampleService sample_service_{host_, erasure_service_};
};

}  // namespace driftless
