#include "backup/packs/key_tree.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <bit>

#include "common/hash.h"

namespace driftless {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr int kTagBytes = 16;

struct Subtree {
  uint32_t node = 1;
  std::string key;

  uint32_t get_leaf_count() const { return kMaxPackBlockCount / std::bit_floor(node); }
  uint32_t get_first_block() const { return node * get_leaf_count() - kMaxPackBlockCount; }
  std::array<Subtree, 2> derive_children() const {
    const std::string digest = compute_sha256(key);
    return {{{2 * node, digest.substr(0, kKeyBytes)}, {2 * node + 1, digest.substr(kKeyBytes)}}};
  }
};

void derive_leaves(const Subtree& subtree, std::vector<std::string>& keys) {
  if (subtree.get_first_block() >= keys.size()) {
    return;
  }
  if (subtree.get_leaf_count() == 1) {
    keys[subtree.get_first_block()] = subtree.key;
    return;
  }
  for (const Subtree& child : subtree.derive_children()) {
    derive_leaves(child, keys);
  }
}

void add_kept_subtrees(const Subtree& subtree, const std::vector<bool>& is_block_kept,
                       proto::KeyCover& cover) {
  const auto get_iterator = [&](size_t block) {
    return is_block_kept.begin() + static_cast<ptrdiff_t>(std::min(block, is_block_kept.size()));
  };
  const auto first = get_iterator(subtree.get_first_block());
  const auto last = get_iterator(subtree.get_first_block() + subtree.get_leaf_count());
  if (std::find(first, last, true) == last) {
    return;
  }
  if (std::find(first, last, false) == last) {
    cover.add_nodes(subtree.node);
    cover.add_keys(subtree.key);
    return;
  }
  for (const Subtree& child : subtree.derive_children()) {
    add_kept_subtrees(child, is_block_kept, cover);
  }
}

const unsigned char* view_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// Transforms input into output. When it decrypts, it returns whether the input matches tag.
bool run_cipher(std::string_view key, std::string_view input, bool is_encryption, char* output, char* tag) {
  using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;
  thread_local const Context context = [] {
    Context created(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    DRIFTLESS_CHECK(EVP_CipherInit_ex(created.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr, 1) == 1);
    return created;
  }();
  constexpr std::array<unsigned char, 12> kNonce{};
  auto* output_bytes = reinterpret_cast<unsigned char*>(output);
  int size_bytes = 0;
  return EVP_CipherInit_ex(context.get(), nullptr, nullptr, view_bytes(key), kNonce.data(),
                           is_encryption ? 1 : 0) == 1 &&
         EVP_CipherUpdate(context.get(), output_bytes, &size_bytes, view_bytes(input),
                          static_cast<int>(input.size())) == 1 &&
         (is_encryption || EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context.get(), output_bytes + size_bytes, &size_bytes) == 1 &&
         (!is_encryption || EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag) == 1);
}

}  // namespace

proto::KeyCover generate_key_cover() {
  proto::KeyCover cover;
  cover.add_nodes(1);
  cover.add_keys(generate_random_bytes(kKeyBytes));
  return cover;
}

Result<std::vector<std::string>> derive_block_keys(const proto::KeyCover& cover, size_t block_count) {
  if (cover.nodes_size() != cover.keys_size() || block_count > kMaxPackBlockCount ||
      std::ranges::any_of(cover.nodes(),
                          [](uint32_t node) { return node == 0 || node >= 2 * kMaxPackBlockCount; }) ||
      std::ranges::any_of(cover.keys(), [](const std::string& key) { return key.size() != kKeyBytes; })) {
    return make_error(ErrorCode::kCorruption, "invalid key cover: node_count={}, block_count={}",
                      cover.nodes_size(), block_count);
  }
  std::vector<std::string> keys(block_count);
  for (int index = 0; index < cover.nodes_size(); ++index) {
    derive_leaves({cover.nodes(index), cover.keys(index)}, keys);
  }
  return keys;
}

proto::KeyCover restrict_key_cover(const proto::KeyCover& cover, const std::vector<bool>& is_block_kept) {
  proto::KeyCover restricted;
  for (int index = 0; index < cover.nodes_size(); ++index) {
    add_kept_subtrees({cover.nodes(index), cover.keys(index)}, is_block_kept, restricted);
  }
  return restricted;
}

std::string encrypt_block(std::string_view key, std::string_view content) {
  std::string encrypted(content.size() + kTagBytes, '\0');
  DRIFTLESS_CHECK(run_cipher(key, content, true, encrypted.data(), &encrypted[content.size()]));
  return encrypted;
}

Result<std::string> decrypt_block(std::string_view key, std::string_view encrypted) {
  std::string content(encrypted.size() - std::min<size_t>(encrypted.size(), kTagBytes), '\0');
  if (std::string tag(encrypted.substr(content.size()));
      tag.size() != kTagBytes ||
      !run_cipher(key, encrypted.substr(0, content.size()), false, content.data(), tag.data())) {
    return make_error(ErrorCode::kCorruption, "a block does not match its authentication tag");
  }
  return content;
}

}  // namespace driftless
