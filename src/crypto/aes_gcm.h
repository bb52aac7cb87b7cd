// AES-256-GCM under one key, without associated data. The implementations produce the same bytes.
// journal/aead-library.md compares the libraries.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>

namespace memtide {

// Owns every copy of the key and of its schedule, and wipes them when it is destroyed. Thread-safe.
// An output is its input or does not overlap it. `thread_number` is any number: threads that use distinct
// ones share no state.
class AesGcm {
 public:
  static constexpr uint32_t kTagBytes = 16;
  using Key = std::array<unsigned char, 32>;
  using Nonce = std::array<unsigned char, 12>;
  // Called once the header has been decrypted. Returns the number of ciphertext bytes after the header.
  using BodySizeCallback = absl::FunctionRef<size_t()>;

  AesGcm() = default;
  virtual ~AesGcm() = default;
  AesGcm(const AesGcm&) = delete;
  AesGcm& operator=(const AesGcm&) = delete;

  // Writes the ciphertext and then the tag.
  virtual void encrypt_message(uint32_t thread_number, const Nonce& nonce, std::span<const char> plaintext,
                               char* output) const = 0;

  // Decrypts `header` and the body that follows it in memory, and returns whether the tag after the body
  // matches. The output is written in either case.
  virtual bool decrypt_message(uint32_t thread_number, const Nonce& nonce, std::span<const char> header,
                               BodySizeCallback get_body_bytes, char* output) const = 0;
};

// Runs on every processor. It and its methods throw std::runtime_error if OpenSSL fails.
std::unique_ptr<AesGcm> make_openssl_aes_gcm(const AesGcm::Key& key);

// About four times as fast. Returns null unless the processor is an x86-64 with AES-NI, which the library
// requires and the default processor model of some hypervisors lacks.
std::unique_ptr<AesGcm> make_ipsec_mb_aes_gcm(const AesGcm::Key& key);

// The faster of the two that runs on this processor.
inline std::unique_ptr<AesGcm> make_aes_gcm(const AesGcm::Key& key) {
  std::unique_ptr<AesGcm> cipher = make_ipsec_mb_aes_gcm(key);
  return cipher != nullptr ? std::move(cipher) : make_openssl_aes_gcm(key);
}

}  // namespace memtide
