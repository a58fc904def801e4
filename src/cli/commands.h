// The command line. Each add_ function registers one group of subcommands, and has a file of its own.
#pragma once

#include "common/result.h"

namespace CLI {
class App;
}

namespace driftless {

// Returns the process's exit code.
int run_command_line(int argc, char** argv);

// Ends a subcommand's callback: prints the error, if any, and makes the process exit with code 1.
void exit_on_error(const Status& status);

void add_model_commands(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_node_command(CLI::App& app);
void add_gateway_command(CLI::App& app);
void add_controller_command(CLI::App& app);
void add_space_commands(CLI::App& app);
void add_nodes_commands(CLI::App& app);
void add_shards_commands(CLI::App& app);
void add_finalize_upgrade_command(CLI::App& cluster);
void add_load_command(CLI::App& app);
void add_erase_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_repository_commands(CLI::App& app);
void add_search_command(CLI::App& app);
void add_searches_command(CLI::App& app);
void add_selection_commands(CLI::App& app);
void add_schema_commands(CLI::App& app);
void add_document_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_drift_command(CLI::App& app);
void add_fault_command(CLI::App& app);
void add_security_commands(CLI::App& app);
void add_bench_commands(CLI::App& app);

}  // namespace driftless
