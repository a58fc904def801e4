// The embedders of one process, their probes and repair, and the calls by which processes check each other.
// Nodes, gateways and controllers each have one.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/types.h"
#include "drift/incident_log.h"
#include "drift/monitored_embedder.h"
#include "drift/peer_client.h"
#include "embedding/model/model_bundle.h"
#include "proto/control.pb.h"
#include "proto/drift.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"

namespace driftless {

struct DriftServiceOptions {
  std::string process_name;
  // Holds the pristine bundles, such as <data directory>/models. The file "incidents" is kept beside it.
  std::filesystem::path model_directory;
  // If set, this file is replaced by the active model before a retired one is deleted.
  std::filesystem::path active_model_copy_path;
  RpcCredentials credentials;
  // The threads that witness large batches for other processes.
  size_t witness_thread_count = 1;
  // Runs when a model becomes usable, or a report or an incident changes. Any thread; must not block.
  Callback<void() const> on_change;
  // If set, it answers a request for a bundle that this process lacks. Any thread; must not block.
  Callback<void(const proto::BundleChunkRequest&, Responder<proto::BundleChunkResponse>) const>
      forward_chunk_request;
};

// Thread-safe. The embedding methods compute on the calling thread and never wait. They fail with
// kUnavailable until the space's model has been loaded and has passed all its anchors. A drift of the live
// embedder is invisible to callers: it is reported, a standby instance takes over, and it is reinstalled.
class DriftService {
 public:
  explicit DriftService(DriftServiceOptions options);
  ~DriftService();

  // Serves WitnessRequest, ArbitrationRequest, BundleChunkRequest and RetiredModelRequest. Stop the server's
  // loop before destroying this object.
  void register_methods(RpcServer& server);

  // Keeps a pristine copy of --model, unless the settings turn out to omit it. Blocks on the disk.
  [[nodiscard]] Result<proto::ModelReference> add_model(const ModelBundle& bundle);
  // The same for an uploaded bundle, which only later settings will name.
  [[nodiscard]] Result<proto::ModelReference> add_pending_model(const ModelBundle& bundle);
  // Blocks until two peers, or all if there are fewer, have stored the model. Returns false if none has by
  // the timeout.
  [[nodiscard]] bool wait_for_model_copies(const proto::ModelReference& model, Duration timeout);
  // Reads the local copy anew, or fetches it from a peer if that is missing or damaged. Blocks.
  [[nodiscard]] Result<ModelBundlePointer> load_model(const proto::ModelReference& model);

  // Loads these spaces' models in the background, from the local copy or from a peer. Unloads the others,
  // and deletes their files once the active model is loaded.
  void set_spaces(const proto::SpaceSettings& settings);
  // The RPC addresses of the other live nodes, gateways and controllers, or a sample of them.
  void set_peers(std::vector<std::string> addresses);
  bool is_ready(SpaceId space) const;
  // Returns the pristine bundle, which no fault changes, or null unless is_ready(space).
  ModelBundlePointer find_model(SpaceId space) const;

  // The witness path, for writes and queries: float64, with every table row verified.
  // `detector` labels the incident, if this call finds a drift.
  [[nodiscard]] Result<std::vector<EncodedVector>> embed_verified(
      SpaceId space, TextSpan texts, TextRole role = TextRole::kPassage,
      Detector detector = Detector::kWriteWitness);
  // The fast path with the sentinel.
  [[nodiscard]] Result<std::vector<EncodedVector>> embed_fast(SpaceId space, TextSpan texts);
  // The same for the distances of a search's winners. Returns nothing without a healthy embedder. Confirm a
  // mismatch by embed_verified.
  std::optional<std::vector<uint32_t>> compute_distances(SpaceId space, TextSpan texts,
                                                         const CellQuery& query);

  // Has one other process, chosen afresh, confirm the vectors, and hedges to another if it is slow. A
  // disagreement is arbitrated. on_result runs once, on any thread, and must not block. It gets kDrifted if
  // `vectors` are wrong: embed again and retry. It gets kUnavailable if no process answers within timeout.
  // The call uses the caller's loop and client, so it needs no other thread and shares writes with the scans.
  void confirm_queries(EventLoop& loop, RpcClient& client, SpaceId space, std::vector<std::string> texts,
                       std::span<const EncodedVector> vectors, const WitnessOptions& options,
                       Callback<void(Status)> on_result);

  // Returns the digests of the texts' vectors as another process computes them, preferably one that is not
  // excluded. Blocks.
  [[nodiscard]] Result<std::vector<uint64_t>> fetch_witnessed_digests(SpaceId space, TextSpan texts,
                                                                      std::span<const std::string> excluded);

  // Returns the vectors from a freshly loaded, hash-verified, anchor-checked bundle in a process that is not
  // in excluded_addresses, or in this one if no other answers. Blocks, typically for 100 ms.
  [[nodiscard]] Result<std::vector<EncodedVector>> arbitrate(
      SpaceId space, TextSpan texts, TextRole role, std::span<const std::string> excluded_addresses = {});

  // Declares the live embedder drifted, after it has lost an arbitration.
  void report_drift(SpaceId space, const DriftEvidence& evidence);

  // Applies the body of POST /v1/faults to the live embedders of this process. Blocks for up to 100 ms.
  [[nodiscard]] Status inject_fault(std::string_view body);

  // Returns the live embedder, which a node's replicas share, or null while it is not loaded or has drifted.
  std::shared_ptr<MonitoredEmbedder> find_embedder(SpaceId space) const;
  // Probes another instance, for as long as it exists.
  void monitor(const std::shared_ptr<MonitoredEmbedder>& embedder);

  // Fills in report.embedder and report.incidents, the incidents that the controller has not stored yet.
  void add_to_report(proto::MemberReport& report) const;
  IncidentLog& get_incidents();

  // Joins the threads. Callbacks of calls in progress never run.
  void stop();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace driftless
