#include "backup/store/object_store.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "common/text.h"

namespace driftless {

Status ObjectStore::run_tasks(size_t task_count, absl::FunctionRef<Status(size_t)> run_task) {
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  Status first_failure;
  const auto run_next_tasks = [&] {
    for (size_t index = next_index++; index < task_count && !has_failed; index = next_index++) {
      if (Status status = run_task(index); !status && !has_failed.exchange(true)) {
        first_failure = std::move(status);
      }
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(task_count, get_concurrency())) {
    threads.emplace_back(run_next_tasks);
  }
  run_next_tasks();
  threads.clear();
  return first_failure;
}

Status check_object_name(std::string_view name) {
  const auto is_valid_component = [](std::string_view component) {
    return !component.empty() && component.front() != '.' &&
           std::ranges::all_of(component, [](char character) {
             return absl::ascii_isalnum(character) || character == '-' || character == '.';
           });
  };
  const size_t slash = name.find('/');
  if (is_valid_component(name.substr(0, slash)) &&
      (slash == std::string_view::npos || is_valid_component(name.substr(slash + 1)))) {
    return {};
  }
  return make_error(ErrorCode::kCorruption, "\"{}\" is not the name of a repository object",
                    make_printable(abbreviate_text(name, 80)));
}

}  // namespace driftless
