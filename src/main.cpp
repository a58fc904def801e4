#include <string_view>

#include "cli/commands.h"

// Without a background thread, jemalloc returns freed pages only when their arena is next used. A node then
// keeps about 100 MiB after a load.
#define DRIFTLESS_ALLOCATOR_OPTIONS "background_thread:true,max_background_threads:1"

extern "C" {
const char* malloc_conf = DRIFTLESS_ALLOCATOR_OPTIONS;
}

namespace {

// An arena keeps the address space of its peak. A gateway's large bodies pass through all its threads, so
// with an arena for each, its address space would be several times its memory budgets.
void select_allocator_options(int argc, char** argv, char** /*environment*/) {
  if (argc > 1 && std::string_view(argv[1]) == "gateway") {
    malloc_conf = DRIFTLESS_ALLOCATOR_OPTIONS ",narenas:2";
  }
}

// jemalloc reads its options at the first allocation, which the libraries' constructors make.
[[gnu::used, gnu::section(".preinit_array")]] const auto kPreinitFunction = &select_allocator_options;

}  // namespace

int main(int argc, char** argv) {
  return driftless::run_command_line(argc, argv);
}
