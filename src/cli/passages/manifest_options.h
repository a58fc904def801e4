// The flags that say how to read a manifest, which load and schema suggest share.
#pragma once

#include <CLI/CLI.hpp>

#include "ingest/manifest.h"

namespace driftless {

// Each flag needs the option manifest. syntax must outlive command.
inline void add_manifest_syntax_options(CLI::App& command, CLI::Option* manifest, ManifestSyntax& syntax) {
  command.add_option("--path-column", syntax.path_column, "The manifest's column of file paths")
      ->capture_default_str()
      ->needs(manifest);
  command
      .add_option("--id-column", syntax.id_column, "The manifest's column of document IDs, if it is not id")
      ->needs(manifest);
  command.add_option("--encoding", syntax.encoding, "The manifest's encoding, such as windows-1252")
      ->capture_default_str()
      ->needs(manifest);
}

}  // namespace driftless
