// An attribute for hot functions that are written without intrinsics.
#pragma once

// Compiles a function for newer processors too. ThreadSanitizer crashes in the loader's choice between them.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define DRIFTLESS_MULTIVERSIONED gnu::target_clones("arch=x86-64-v3", "default")
#else
#define DRIFTLESS_MULTIVERSIONED
#endif
