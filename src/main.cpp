#include "cli/commands.h"

// Without a background thread, jemalloc returns freed pages only when their arena is next used. A node then
// keeps about 100 MiB after a load.
extern "C" {
const char* malloc_conf = "background_thread:true,max_background_threads:1";
}

int main(int argc, char** argv) {
  return driftless::run_command_line(argc, argv);
}
