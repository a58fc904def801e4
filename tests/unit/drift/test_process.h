// A DriftService behind a loopback RPC server, as a node, gateway or controller has it.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <thread>

#include "drift/drift_service.h"
#include "drift/model_store.h"
#include "embedding/model/model_builder.h"
#include "support/temporary_directory.h"
#include "support/waiting.h"

namespace driftless {

inline proto::SpaceSettings make_settings(const ModelBundle& active) {
  proto::SpaceSettings settings;
  *settings.mutable_active() = make_model_reference(active);
  return settings;
}

// One body of POST /v1/faults for each kind of drift. The rare token is "zanzibar".
inline const std::vector<std::string> kDriftBodies = {
    R"("kind": "weights", "magnitude": 0.02)",
    R"("kind": "rare_token", "tokens": ["zanzibar"], "magnitude": 0.5)",
    R"("kind": "tokenizer")",
    R"("kind": "tokenizer", "variant": "non_ascii")",
    R"("kind": "normalization")",
    R"("kind": "normalization", "variant": "unicode_form")",
    R"("kind": "scale", "magnitude": 0.02)",
    R"("kind": "scale", "magnitude": -0.0001)",
    R"("kind": "projection")",
    R"("kind": "partial_upgrade")"};

class TestProcess {
 public:
  TestProcess() : drift_({.process_name = "test", .model_directory = get_directory() / "models"}) {
    drift_.register_methods(server_);
  }

  ~TestProcess() {
    loop_.stop();
    drift_.stop();
  }

  void listen() { address_ = server_.listen("127.0.0.1:0").value(); }

  // Listens, and loads the default model.
  void start() {
    listen();
    ASSERT_TRUE(drift_.add_model(*get_default_model()));
    drift_.set_spaces(make_settings(*get_default_model()));
    ASSERT_TRUE(wait_until([&] { return drift_.is_ready(get_default_model()->get_space()); }));
  }

  DriftService& get_drift() { return drift_; }
  EventLoop& get_loop() { return loop_; }
  RpcServer& get_server() { return server_; }
  const std::string& get_address() const { return address_; }
  const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  std::vector<proto::DriftIncident> list_incidents() { return drift_.get_incidents().list_unreported(); }

 private:
  const TemporaryDirectory directory_;
  EventLoop loop_{"test-rpc"};
  RpcServer server_{loop_};
  DriftService drift_;
  std::string address_;
};

}  // namespace driftless
