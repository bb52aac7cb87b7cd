#include "crypto/aes_gcm.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <new>

#include "base/types.h"

namespace memtide {
namespace {

// Only its table of functions for this processor is used, so all threads share it. Null without AES-NI.
const IMB_MGR* get_ipsec_mb_manager() {
  static const IMB_MGR* const manager = []() -> const IMB_MGR* {
    IMB_MGR* candidate = alloc_mb_mgr(0);
    if (candidate == nullptr) throw std::bad_alloc();
    IMB_ARCH architecture = IMB_ARCH_NONE;
    init_mb_mgr_auto(candidate, &architecture);
    if (architecture >= IMB_ARCH_SSE) return candidate;
    free_mb_mgr(candidate);
    return nullptr;
  }();
  return manager;
}

class IpsecMbAesGcm final : public AesGcm {
 public:
  IpsecMbAesGcm(const IMB_MGR& manager, const Key& key) : manager_(&manager) {
    IMB_AES256_GCM_PRE(manager_, key.data(), &schedule_);
  }
  ~IpsecMbAesGcm() override { OPENSSL_cleanse(&schedule_, sizeof(schedule_)); }

  void encrypt_message(uint32_t /*thread_number*/, const Nonce& nonce, std::span<const char> plaintext,
                       char* output) const override {
    auto* ciphertext = reinterpret_cast<uint8_t*>(output);
    gcm_context_data context;
    IMB_AES256_GCM_ENC(manager_, &schedule_, &context, ciphertext,
                       reinterpret_cast<const uint8_t*>(plaintext.data()), plaintext.size(), nonce.data(),
                       nullptr, 0, ciphertext + plaintext.size(), kTagBytes);
  }

  bool decrypt_message(uint32_t /*thread_number*/, const Nonce& nonce, std::span<const char> header,
                       BodySizeCallback get_body_bytes, char* output) const override {
    const auto* ciphertext = reinterpret_cast<const uint8_t*>(header.data());
    auto* plaintext = reinterpret_cast<uint8_t*>(output);
    gcm_context_data context;
    IMB_AES256_GCM_INIT(manager_, &schedule_, &context, nonce.data(), nullptr, 0);
    IMB_AES256_GCM_DEC_UPDATE(manager_, &schedule_, &context, plaintext, ciphertext, header.size());
    const size_t body_bytes = get_body_bytes();
    IMB_AES256_GCM_DEC_UPDATE(manager_, &schedule_, &context, plaintext + header.size(),
                              ciphertext + header.size(), body_bytes);
    std::array<uint8_t, kTagBytes> tag{};
    IMB_AES256_GCM_DEC_FINALIZE(manager_, &schedule_, &context, tag.data(), tag.size());
    return CRYPTO_memcmp(tag.data(), ciphertext + header.size() + body_bytes, tag.size()) == 0;
  }

 private:
  alignas(kCacheLineBytes) gcm_key_data schedule_{};
  const IMB_MGR* manager_;
};

}  // namespace

std::unique_ptr<AesGcm> make_ipsec_mb_aes_gcm(const AesGcm::Key& key) {
  const IMB_MGR* manager = get_ipsec_mb_manager();
  return manager != nullptr ? std::make_unique<IpsecMbAesGcm>(*manager, key) : nullptr;
}

}  // namespace memtide

#else

std::unique_ptr<memtide::AesGcm> memtide::make_ipsec_mb_aes_gcm(const AesGcm::Key& /*key*/) {
  return nullptr;
}

#endif
