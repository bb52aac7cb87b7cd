#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <atomic>
#include <stdexcept>

#include "base/types.h"
#include "crypto/aes_gcm.h"

namespace memtide {
namespace {

void check_openssl_call(bool has_succeeded, const char* function_name) {
  if (!has_succeeded) throw std::runtime_error(fmt::format("OpenSSL: {} failed", function_name));
}

// Keeps a cipher context between messages, since a key schedule costs more than a short message.
struct alignas(kCacheLineBytes) ContextSlot {
  std::atomic<EVP_CIPHER_CTX*> context{nullptr};  // Null while in use, and before the first use.
};

// Has the slot's context for one message. Threads that share a slot stay correct: one that finds it empty
// creates a context.
class MessageCipher {
 public:
  enum class Direction : uint8_t { kDecrypt = 0, kEncrypt = 1 };

  MessageCipher(ContextSlot& slot, const AesGcm::Key& key, const AesGcm::Nonce& nonce, Direction direction)
      : slot_(slot), context_(slot.context.exchange(nullptr), &EVP_CIPHER_CTX_free) {
    if (context_ == nullptr) {
      context_.reset(EVP_CIPHER_CTX_new());
      check_openssl_call(context_ != nullptr && EVP_EncryptInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr,
                                                                   key.data(), nullptr) == 1,
                         "EVP_EncryptInit_ex");
    }
    check_openssl_call(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(),
                                         static_cast<int>(direction)) == 1,
                       "EVP_CipherInit_ex");
  }
  ~MessageCipher() { EVP_CIPHER_CTX_free(slot_.context.exchange(context_.release())); }
  MessageCipher(const MessageCipher&) = delete;
  MessageCipher& operator=(const MessageCipher&) = delete;

  void transform_bytes(std::span<const char> input, char* output) {
    if (input.empty()) return;
    int length = 0;
    check_openssl_call(EVP_CipherUpdate(context_.get(), reinterpret_cast<unsigned char*>(output), &length,
                                        reinterpret_cast<const unsigned char*>(input.data()),
                                        static_cast<int>(input.size())) == 1,
                       "EVP_CipherUpdate");
  }

  void write_tag(char* tag) {
    check_openssl_call(finish_message() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG,
                                                               AesGcm::kTagBytes, tag) == 1,
                       "EVP_CipherFinal_ex");
  }

  bool verify_tag(const char* tag) {
    check_openssl_call(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, AesGcm::kTagBytes,
                                           const_cast<char*>(tag)) == 1,
                       "EVP_CIPHER_CTX_ctrl");
    return finish_message();
  }

 private:
  bool finish_message() {
    unsigned char output = 0;  // GCM buffers no bytes.
    int length = 0;
    return EVP_CipherFinal_ex(context_.get(), &output, &length) == 1;
  }

  ContextSlot& slot_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
};

class OpensslAesGcm final : public AesGcm {
 public:
  explicit OpensslAesGcm(const Key& key) : key_(key) {}
  ~OpensslAesGcm() override {
    for (ContextSlot& slot : slots_) EVP_CIPHER_CTX_free(slot.context);  // Wipes the key schedule.
    OPENSSL_cleanse(key_.data(), key_.size());
  }

  void encrypt_message(uint32_t thread_number, const Nonce& nonce, std::span<const char> plaintext,
                       char* output) const override {
    MessageCipher cipher(get_slot(thread_number), key_, nonce, MessageCipher::Direction::kEncrypt);
    cipher.transform_bytes(plaintext, output);
    cipher.write_tag(output + plaintext.size());
  }

  bool decrypt_message(uint32_t thread_number, const Nonce& nonce, std::span<const char> header,
                       BodySizeCallback get_body_bytes, char* output) const override {
    MessageCipher cipher(get_slot(thread_number), key_, nonce, MessageCipher::Direction::kDecrypt);
    cipher.transform_bytes(header, output);
    const std::span<const char> body(header.data() + header.size(), get_body_bytes());
    cipher.transform_bytes(body, output + header.size());
    return cipher.verify_tag(body.data() + body.size());
  }

 private:
  ContextSlot& get_slot(uint32_t thread_number) const { return slots_[thread_number % slots_.size()]; }

  mutable std::array<ContextSlot, 32> slots_;
  Key key_;
};

}  // namespace

std::unique_ptr<AesGcm> make_openssl_aes_gcm(const AesGcm::Key& key) {
  return std::make_unique<OpensslAesGcm>(key);
}

}  // namespace memtide
