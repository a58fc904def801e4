// Compiles one function for every kernel.
#pragma once

#include <cstddef>
#include <type_traits>

#include "embedding/kernels/embedding_kernel.h"

namespace driftless {

template <size_t Bytes>
using RegisterSize = std::integral_constant<size_t, Bytes>;

// Each of these compiles all that function calls in its file for one instruction set.
template <typename Function>
[[gnu::flatten, gnu::target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,bmi,bmi2")]] auto run_with_avx512(
    Function function) {
  return function(RegisterSize<64>());
}

template <typename Function>
[[gnu::flatten, gnu::target("avx2,bmi,bmi2")]] auto run_with_avx2(Function function) {
  return function(RegisterSize<32>());
}

template <typename Function>
[[gnu::flatten]] auto run_with_sse2(Function function) {
  return function(RegisterSize<16>());
}

template <typename Function>
auto run_with_kernel(EmbeddingKernel kernel, Function function) {
  if (kernel == EmbeddingKernel::kAvx512) {
    return run_with_avx512(function);
  }
  return kernel == EmbeddingKernel::kAvx2 ? run_with_avx2(function) : run_with_sse2(function);
}

template <typename Element, size_t Bytes>
struct Register {
  using Type [[gnu::vector_size(Bytes), gnu::may_alias]] = Element;
};

}  // namespace driftless
