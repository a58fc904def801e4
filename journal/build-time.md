# The time of a cold build

## Problem

A cold build of the target `driftless` took 58 core-minutes in 0.2.0 (`90b9b60`), and the target was half of that. The features of 0.3.0 then raised it to 98 on a busy machine.
Most of a source file's compile time goes into its headers and the templates that they instantiate ([dependency-assumptions.md](dependency-assumptions.md)).

## Options

Each figure is one build on the same busy 32-core Xeon virtual machine.

| Option | Core-minutes |
|---|---|
| GCC 12, one translation unit for each file | 98 |
| Clang with a precompiled header | 63 |
| GCC 12, one translation unit for each directory | About 36 |

The last is the default, since it needs no second compiler. It has three costs:

- Names in anonymous namespaces must be unique within a directory.
- An edit recompiles its whole directory. `-DCMAKE_UNITY_BUILD=OFF` avoids that.
- Some files must stay separate. `cmake/unity_build.cmake` lists them with the reasons.

## Result

These are user and system time on otherwise idle 32-core AMD EPYC virtual machines (Zen 3), with GCC 12. Each row is one machine, which built 0.2.0 first.

```sh
export CCACHE_DISABLE=1
cmake -S . -B build -G Ninja && time cmake --build build --target driftless
```

| 0.3.0's commit | 0.3.0, core-minutes | 0.2.0 | Ratio | Elapsed, s |
|---|---|---|---|---|
| `5d539f9a` | 35.2 | 61.7 | 0.57 | 106 against 126 |
| `ea1ae757` | 38.9 | 72.9 | 0.53 | 128 against 185 |

**The target is missed narrowly.** The elapsed time falls less than the processor time: on average, only 18 to 20 of the 32 cores were busy. Larger translation units and fewer coroutine
instantiations were not tried.
