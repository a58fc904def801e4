// The operations on quads, for both x86 instruction sets. Memory limits them, so wider vectors would gain
// nothing.

// Returns the dot product of each lane's four signed bytes. Moving the signs to the query keeps each pair of
// products within 16 bits.
[[DRIFTLESS_KERNEL, gnu::always_inline]] inline __m256i multiply_bytes(__m256i stored, __m256i query) {
  return _mm256_madd_epi16(_mm256_maddubs_epi16(_mm256_abs_epi8(stored), _mm256_sign_epi8(query, stored)),
                           _mm256_set1_epi16(1));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline QuadInts multiply_quad(const int8_t* stored,
                                                                       const CellCoordinates& query,
                                                                       size_t axis_count) {
  if (axis_count == kShortAxisCount) {
    const __m256i products = multiply_bytes(load<__m256i>(stored), _mm256_set1_epi64x(load<int64_t>(&query)));
    return QuadInts(_mm_hadd_epi32(_mm256_castsi256_si128(products), _mm256_extracti128_si256(products, 1)));
  }
  if (axis_count == sizeof(__m128i)) {
    const __m256i twice = _mm256_broadcastsi128_si256(load<__m128i>(&query));
    const __m256i pairs = _mm256_hadd_epi32(multiply_bytes(load<__m256i>(stored), twice),
                                            multiply_bytes(load<__m256i>(stored, 1), twice));
    const __m128i sums = _mm_hadd_epi32(_mm256_castsi256_si128(pairs), _mm256_extracti128_si256(pairs, 1));
    return QuadInts(_mm_shuffle_epi32(sums, 0b11'01'10'00));
  }
  const auto padded = load<__m256i>(&query);
  const __m256i sums =
      _mm256_hadd_epi32(_mm256_hadd_epi32(multiply_bytes(load<__m256i>(stored), padded),
                                          multiply_bytes(load<__m256i>(stored + axis_count), padded)),
                        _mm256_hadd_epi32(multiply_bytes(load<__m256i>(stored + 2 * axis_count), padded),
                                          multiply_bytes(load<__m256i>(stored + 3 * axis_count), padded)));
  return QuadInts(_mm256_castsi256_si128(sums)) + QuadInts(_mm256_extracti128_si256(sums, 1));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline QuadInts load_widened_quad(const uint8_t* bytes) {
  return QuadInts(_mm_cvtepu8_epi32(_mm_cvtsi32_si128(load<int32_t>(bytes))));
}

[[DRIFTLESS_KERNEL, gnu::always_inline]] inline uint32_t compare_at_least(QuadInts left, QuadInts right) {
  return _mm_movemask_ps(__m128(left >= right));
}
