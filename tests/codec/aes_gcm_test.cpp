#include "crypto/aes_gcm.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace memtide {
namespace {

using AesGcmFactory = std::unique_ptr<AesGcm> (*)(const AesGcm::Key&);

std::string encrypt_text(const AesGcm& cipher, const AesGcm::Nonce& nonce, const std::string& plaintext) {
  std::string message(plaintext.size() + AesGcm::kTagBytes, '\0');
  cipher.encrypt_message(0, nonce, plaintext, message.data());
  return message;
}

// Decrypts in place, and returns the plaintext if the tag matches.
std::optional<std::string> decrypt_text(const AesGcm& cipher, const AesGcm::Nonce& nonce, std::string message,
                                        size_t header_bytes) {
  const size_t plaintext_bytes = message.size() - AesGcm::kTagBytes;
  const auto get_body_bytes = [&] { return plaintext_bytes - header_bytes; };
  if (!cipher.decrypt_message(0, nonce, {message.data(), header_bytes}, get_body_bytes, message.data()))
    return std::nullopt;
  return message.substr(0, plaintext_bytes);
}

class AesGcmTest : public testing::TestWithParam<std::pair<const char*, AesGcmFactory>> {
 protected:
  void SetUp() override {
    if (cipher_ == nullptr) GTEST_SKIP() << GetParam().first << " does not support this processor";
  }

  const AesGcm::Key key_{1, 2, 3};
  const AesGcm::Nonce nonce_{4, 5, 6};
  const std::unique_ptr<AesGcm> cipher_ = GetParam().second(key_);
};

// The libraries have a separate code path for each number of blocks in a message's last 768 bytes.
TEST_P(AesGcmTest, EveryLengthMatchesOpensslAndDecrypts) {
  const std::unique_ptr<AesGcm> reference = make_openssl_aes_gcm(key_);
  std::mt19937 random(1);
  for (std::string plaintext = "head"; plaintext.size() < 2400; plaintext += static_cast<char>(random())) {
    const std::string message = encrypt_text(*cipher_, nonce_, plaintext);
    ASSERT_EQ(message, encrypt_text(*reference, nonce_, plaintext)) << plaintext.size();
    ASSERT_FALSE(message.starts_with(plaintext));
    ASSERT_EQ(decrypt_text(*cipher_, nonce_, message, 4), plaintext) << plaintext.size();
  }
}

TEST_P(AesGcmTest, RejectsAnAlteredByteAnotherNonceAndAnotherKey) {
  const std::string message = encrypt_text(*cipher_, nonce_, std::string(100, 'x'));
  for (size_t index = 0; index < message.size(); ++index) {
    std::string altered = message;
    altered[index] ^= 1;
    EXPECT_FALSE(decrypt_text(*cipher_, nonce_, altered, 4)) << index;
  }
  EXPECT_FALSE(decrypt_text(*cipher_, {}, message, 4));
  EXPECT_FALSE(decrypt_text(*GetParam().second({}), nonce_, message, 4));
}

TEST_P(AesGcmTest, ThreadsMayShareAThreadNumber) {
  const std::string plaintext(100, 'x');
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int round = 0; round < 500; ++round)
        EXPECT_EQ(decrypt_text(*cipher_, nonce_, encrypt_text(*cipher_, nonce_, plaintext), 4), plaintext);
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Libraries, AesGcmTest,
                         testing::Values(std::pair{"Openssl", &make_openssl_aes_gcm},
                                         std::pair{"IpsecMb", &make_ipsec_mb_aes_gcm}),
                         [](const auto& parameter) { return parameter.param.first; });

}  // namespace
}  // namespace memtide
