#include "cache/codec/record_sealer.h"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <cstring>
#include <memory>
#include <stdexcept>

namespace memtide {
namespace {

void check_success(bool has_succeeded, const char* function_name) {
  if (!has_succeeded) throw std::runtime_error(fmt::format("OpenSSL: {} failed", function_name));
}

uint32_t allocate_slot_number() {
  static std::atomic<uint32_t> next_number{0};
  return next_number++;
}

}  // namespace

// Exclusive use of a cipher context that holds the key's schedule. Threads that share a slot stay correct:
// one that finds it empty creates a context.
class SealingKey::ContextLease {
 public:
  enum class Direction : uint8_t { kDecrypt = 0, kEncrypt = 1 };

  ContextLease(const SealingKey& key, uint32_t slot_number)
      : slot_(key.slots_[slot_number % key.slots_.size()].context),
        context_(slot_.exchange(nullptr), &EVP_CIPHER_CTX_free) {
    if (context_ != nullptr) return;
    context_.reset(EVP_CIPHER_CTX_new());
    check_success(context_ != nullptr && EVP_EncryptInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr,
                                                            key.bytes_.data(), nullptr) == 1,
                  "EVP_EncryptInit_ex");
  }
  ~ContextLease() { EVP_CIPHER_CTX_free(slot_.exchange(context_.release())); }
  ContextLease(const ContextLease&) = delete;
  ContextLease& operator=(const ContextLease&) = delete;

  void start_record(uint64_t sequence, uint32_t offset, Direction direction) {
    std::array<unsigned char, sizeof(sequence) + sizeof(offset)> nonce{};
    std::memcpy(nonce.data(), &sequence, sizeof(sequence));
    std::memcpy(nonce.data() + sizeof(sequence), &offset, sizeof(offset));
    check_success(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(),
                                    static_cast<int>(direction)) == 1,
                  "EVP_CipherInit_ex");
  }

  void transform_bytes(std::span<const char> input, char* output) {
    if (input.empty()) return;
    int length = 0;
    check_success(EVP_CipherUpdate(context_.get(), reinterpret_cast<unsigned char*>(output), &length,
                                   reinterpret_cast<const unsigned char*>(input.data()),
                                   static_cast<int>(input.size())) == 1,
                  "EVP_CipherUpdate");
  }

  void write_tag(char* tag) {
    check_success(finish_record() &&
                      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kSealTagBytes, tag) == 1,
                  "EVP_CipherFinal_ex");
  }

  bool verify_tag(const char* tag) {
    check_success(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kSealTagBytes,
                                      const_cast<char*>(tag)) == 1,
                  "EVP_CIPHER_CTX_ctrl");
    return finish_record();
  }

 private:
  bool finish_record() {
    unsigned char output = 0;  // GCM buffers no bytes.
    int length = 0;
    return EVP_CipherFinal_ex(context_.get(), &output, &length) == 1;
  }

  std::atomic<EVP_CIPHER_CTX*>& slot_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
};

SealingKey::SealingKey() {
  check_success(RAND_priv_bytes(bytes_.data(), static_cast<int>(bytes_.size())) == 1, "RAND_priv_bytes");
}

SealingKey::~SealingKey() {
  for (ContextSlot& slot : slots_) EVP_CIPHER_CTX_free(slot.context);  // Wipes the key schedule.
  OPENSSL_cleanse(bytes_.data(), bytes_.size());
}

RecordSealer::RecordSealer() : slot_number_(allocate_slot_number()) {}

void RecordSealer::encrypt_record(const SealingKey& key, uint64_t sequence, uint32_t offset,
                                  std::span<const char> plaintext, char* destination) const {
  SealingKey::ContextLease cipher(key, slot_number_);
  cipher.start_record(sequence, offset, SealingKey::ContextLease::Direction::kEncrypt);
  cipher.transform_bytes(plaintext, destination);
  cipher.write_tag(destination + plaintext.size());
}

std::optional<std::span<const char>> RecordSealer::decrypt_record(const SealingKey& key, uint64_t sequence,
                                                                  uint32_t offset,
                                                                  std::span<const char> bytes,
                                                                  RecordFraming framing,
                                                                  char* destination) const {
  if (bytes.size() < size_t{framing.header_bytes} + kSealTagBytes) return std::nullopt;
  SealingKey::ContextLease cipher(key, slot_number_);
  cipher.start_record(sequence, offset, SealingKey::ContextLease::Direction::kDecrypt);
  cipher.transform_bytes(bytes.first(framing.header_bytes), destination);
  size_t written_bytes = framing.header_bytes;
  const size_t record_bytes = framing.get_record_bytes(destination);
  if (record_bytes >= written_bytes && record_bytes <= bytes.size() - kSealTagBytes) {
    cipher.transform_bytes(bytes.subspan(written_bytes, record_bytes - written_bytes),
                           destination + written_bytes);
    written_bytes = record_bytes;
    if (cipher.verify_tag(bytes.data() + record_bytes))
      return std::span<const char>(destination, record_bytes);
  }
  std::memset(destination, 0, written_bytes);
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

size_t RecordSealer::decrypt_image(const SealingKey& key, uint64_t sequence, std::span<const char> image,
                                   RecordFraming framing, char* destination) const {
  size_t offset = 0;
  while (const auto record =
             decrypt_record(key, sequence, offset, image.subspan(offset), framing, destination + offset))
    offset += record->size() + kSealTagBytes;
  return offset;
}

}  // namespace memtide
