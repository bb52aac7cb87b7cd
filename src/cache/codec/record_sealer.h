// Encrypts and authenticates the records that leave the home server, with AES-256-GCM.
//
// A sealed record is its ciphertext followed by a tag. It has no cleartext field, so a lender sees neither
// keys nor record boundaries. The nonce is the record's position, which the home server supplies: a record
// that is read from another position, or was written there by an earlier segment, fails verification.
//
// Invariant for callers: under one key, a position is never sealed with two different plaintexts.
// Functions throw std::runtime_error if OpenSSL fails for a reason other than bad input.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/types.h"
#include "crypto/aes_gcm.h"

namespace memtide {

inline constexpr uint32_t kSealTagBytes = AesGcm::kTagBytes;

// A random key. Each segment holds a shared_ptr to the key that it was sealed under. Its destruction wipes
// every copy. Thread-safe.
class SealingKey {
 public:
  SealingKey();
  // Takes the result of get_bytes. Throws StateError for another length.
  explicit SealingKey(std::string_view bytes);
  ~SealingKey();
  SealingKey(const SealingKey&) = delete;
  SealingKey& operator=(const SealingKey&) = delete;

  std::string_view get_bytes() const { return {reinterpret_cast<const char*>(key_.data()), key_.size()}; }

 private:
  friend class RecordSealer;

  AesGcm::Key key_{};
  std::unique_ptr<const AesGcm> cipher_;
};

// How the length of a record follows from its start.
struct RecordFraming {
  uint32_t header_bytes = 0;  // No record is shorter.
  // Returns the record's length without the tag. While decrypting, `header` is not yet verified: any bytes
  // must be safe, and any result is.
  absl::FunctionRef<size_t(const char* header)> get_record_bytes;
};

// Create one for each thread and keep it: it selects the key schedule that the thread reuses.
class RecordSealer {
 public:
  RecordSealer();

  // Writes plaintext.size() + kSealTagBytes bytes. `destination` is plaintext.data() or does not overlap it.
  void encrypt_record(const SealingKey& key, uint64_t sequence, uint32_t offset,
                      std::span<const char> plaintext, char* destination) const;

  // Verifies and decrypts the record at the start of the untrusted `bytes`, which may extend beyond it.
  // Returns the plaintext, or nothing if the record is incomplete or not the one sealed at this position.
  // `destination` has room for bytes.size() bytes, and is bytes.data() or does not overlap it. After a
  // failure it holds no unverified plaintext.
  std::optional<std::span<const char>> decrypt_record(const SealingKey& key, uint64_t sequence,
                                                      uint32_t offset, std::span<const char> bytes,
                                                      RecordFraming framing, char* destination) const;

  // Seals a segment from offset 0. In `image`, each record is followed by a gap for its tag. `destination`
  // receives image.size() bytes, as for encrypt_record.
  void encrypt_image(const SealingKey& key, uint64_t sequence, std::span<const char> image,
                     RecordFraming framing, char* destination) const;

 private:
  const uint32_t thread_number_;
};

}  // namespace memtide
