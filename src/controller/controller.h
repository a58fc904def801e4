// The controller role. Several run at once; one is active, and the others stand by as ordinary members.
#pragma once

#include <memory>
#include <string>

#include "controller/controller_options.h"

namespace driftless {

class Controller {
 public:
  // Returns once the address is bound. It does not wait for etcd.
  [[nodiscard]] static Result<std::unique_ptr<Controller>> start(ControllerOptions options);

  // Resigns, so that a standby takes over at once, and joins the threads.
  ~Controller();

  // The advertised RPC address.
  const std::string& get_address() const;

 private:
  class State;
  explicit Controller(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace driftless
