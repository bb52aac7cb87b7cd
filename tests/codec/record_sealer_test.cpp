#include "cache/codec/record_sealer.h"

#include <gtest/gtest.h>

#include <string>
#include <thread>
#include <vector>

namespace memtide {
namespace {

constexpr uint64_t kSequence = 5;
constexpr uint32_t kOffset = 640;

// A test record is a length byte and that many bytes.
size_t get_record_bytes(const char* header) { return 1 + static_cast<uint8_t>(*header); }
std::string make_record(size_t body_bytes) {
  return static_cast<char>(body_bytes) + std::string(body_bytes, 'x');
}

class RecordSealerTest : public testing::Test {
 protected:
  std::string seal_record(const std::string& record, uint64_t sequence = kSequence) const {
    std::string sealed(record.size() + kSealTagBytes, '\0');
    sealer_.encrypt_record(key_, sequence, kOffset, record, sealed.data());
    return sealed;
  }

  std::optional<std::string> open_record(const std::string& sealed, const SealingKey& key,
                                         uint64_t sequence = kSequence, uint32_t offset = kOffset) const {
    std::string buffer(sealed.size(), '\0');
    const auto record =
        sealer_.decrypt_record(key, sequence, offset, sealed, {1, get_record_bytes}, buffer.data());
    if (record) return std::string(record->begin(), record->end());
    EXPECT_EQ(buffer, std::string(sealed.size(), '\0')) << "unverified plaintext remains";
    return std::nullopt;
  }

  SealingKey key_;
  RecordSealer sealer_;
};

TEST_F(RecordSealerTest, OpensEveryLengthWithTrailingBytes) {
  for (size_t body_bytes = 0; body_bytes < 256; ++body_bytes) {
    const std::string record = make_record(body_bytes);
    const std::string sealed = seal_record(record, body_bytes);
    EXPECT_EQ(sealed.find("xxxxxxxx"), std::string::npos);
    EXPECT_EQ(open_record(sealed, key_, body_bytes), record);
    EXPECT_EQ(open_record(sealed + "the next record", key_, body_bytes), record);
  }
}

TEST_F(RecordSealerTest, RejectsAnotherKeyOrPosition) {
  const std::string sealed = seal_record(make_record(40)) + std::string(256, 'y');
  EXPECT_FALSE(open_record(sealed, SealingKey()));
  for (int bit = 0; bit < 64; ++bit)
    EXPECT_FALSE(open_record(sealed, key_, kSequence ^ (uint64_t{1} << bit)));
  for (int bit = 0; bit < 32; ++bit)
    EXPECT_FALSE(open_record(sealed, key_, kSequence, kOffset ^ (1U << bit)));
  EXPECT_TRUE(open_record(sealed, key_));
}

TEST_F(RecordSealerTest, RejectsEveryBitFlipAndTruncation) {
  const std::string sealed = seal_record(make_record(40));
  for (size_t bit = 0; bit < sealed.size() * 8; ++bit) {
    std::string damaged = sealed + std::string(256, 'y');
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_FALSE(open_record(damaged, key_)) << "bit " << bit;
  }
  for (size_t length = 0; length < sealed.size(); ++length)
    EXPECT_FALSE(open_record(sealed.substr(0, length), key_)) << "length " << length;
}

TEST_F(RecordSealerTest, EachRecordOfAnImageOpensAtItsOffset) {
  const std::string gap(kSealTagBytes, '\0');
  const std::string prefix = make_record(30) + gap + make_record(0) + gap;
  const std::string image = prefix + make_record(200) + gap;
  std::string sealed = image;
  sealer_.encrypt_image(key_, kSequence, sealed, {1, get_record_bytes}, sealed.data());
  EXPECT_EQ(open_record(sealed.substr(prefix.size()), key_, kSequence, prefix.size()), make_record(200));
  sealed.back() ^= 1;
  EXPECT_FALSE(open_record(sealed.substr(prefix.size()), key_, kSequence, prefix.size()));
  EXPECT_EQ(open_record(sealed, key_, kSequence, 0), make_record(30));
}

TEST_F(RecordSealerTest, ThreadsMayShareASealer) {
  const std::string record = make_record(100);
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (uint64_t sequence = 0; sequence < 500; ++sequence)
        EXPECT_EQ(open_record(seal_record(record, sequence), key_, sequence), record);
    });
  }
}

}  // namespace
}  // namespace memtide
