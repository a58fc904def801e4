// The AVX-512 instructions for bytes and bits, which Ice Lake and Zen 4 introduced.
#pragma once

#define DRIFTLESS_AVX512_BIT_INSTRUCTIONS \
  gnu::target("avx512f,avx512bw,avx512vl,avx512vbmi2,avx512vpopcntdq,bmi,bmi2,popcnt")

namespace driftless {

inline bool has_avx512_bit_instructions() {
  return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
         __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vpopcntdq");
}

}  // namespace driftless
