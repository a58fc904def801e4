#include "cli/commands.h"

int main(int argc, char** argv) {
  return driftless::run_command_line(argc, argv);
}
