#include "cache/codec/record_sealer.h"

#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <atomic>
#include <cstring>
#include <stdexcept>

#include "serialization/state_error.h"

namespace memtide {
namespace {

uint32_t allocate_thread_number() {
  static std::atomic<uint32_t> next_number{0};
  return next_number++;
}

AesGcm::Nonce make_record_nonce(uint64_t sequence, uint32_t offset) {
  AesGcm::Nonce nonce{};
  static_assert(sizeof(nonce) == sizeof(sequence) + sizeof(offset));
  std::memcpy(nonce.data(), &sequence, sizeof(sequence));
  std::memcpy(nonce.data() + sizeof(sequence), &offset, sizeof(offset));
  return nonce;
}

}  // namespace

SealingKey::SealingKey() {
  if (RAND_priv_bytes(key_.data(), static_cast<int>(key_.size())) != 1)
    throw std::runtime_error("OpenSSL: RAND_priv_bytes failed");
  cipher_ = make_aes_gcm(key_);
}

SealingKey::SealingKey(std::string_view bytes) {
  require_state(bytes.size() == key_.size(), "a key has {} bytes instead of {}", bytes.size(), key_.size());
  std::memcpy(key_.data(), bytes.data(), key_.size());
  cipher_ = make_aes_gcm(key_);
}

SealingKey::~SealingKey() { OPENSSL_cleanse(key_.data(), key_.size()); }

RecordSealer::RecordSealer() : thread_number_(allocate_thread_number()) {}

void RecordSealer::encrypt_record(const SealingKey& key, uint64_t sequence, uint32_t offset,
                                  std::span<const char> plaintext, char* destination) const {
  key.cipher_->encrypt_message(thread_number_, make_record_nonce(sequence, offset), plaintext, destination);
}

std::optional<std::span<const char>> RecordSealer::decrypt_record(const SealingKey& key, uint64_t sequence,
                                                                  uint32_t offset,
                                                                  std::span<const char> bytes,
                                                                  RecordFraming framing,
                                                                  char* destination) const {
  if (bytes.size() < size_t{framing.header_bytes} + kSealTagBytes) return std::nullopt;
  size_t record_bytes = framing.header_bytes;
  bool is_complete = false;
  const auto get_body_bytes = [&] {
    const size_t stated_bytes = framing.get_record_bytes(destination);
    is_complete = stated_bytes >= framing.header_bytes && stated_bytes <= bytes.size() - kSealTagBytes;
    if (is_complete) record_bytes = stated_bytes;
    return record_bytes - framing.header_bytes;
  };
  const bool is_authentic =
      key.cipher_->decrypt_message(thread_number_, make_record_nonce(sequence, offset),
                                   bytes.first(framing.header_bytes), get_body_bytes, destination);
  if (is_complete && is_authentic) return std::span<const char>(destination, record_bytes);
  std::memset(destination, 0, record_bytes);
  return std::nullopt;
}

void RecordSealer::encrypt_image(const SealingKey& key, uint64_t sequence, std::span<const char> image,
                                 RecordFraming framing, char* destination) const {
  for (size_t offset = 0; offset < image.size();) {
    const size_t record_bytes = framing.get_record_bytes(image.data() + offset);
    encrypt_record(key, sequence, offset, image.subspan(offset, record_bytes), destination + offset);
    offset += record_bytes + kSealTagBytes;
  }
}

}  // namespace memtide
