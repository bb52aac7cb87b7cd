// A library for LD_PRELOAD that records every encryption by libipsec-mb. At exit it prints their number, and
// how many used the key and the nonce of an earlier one for another plaintext. The records pass through an
// execve, in the file that NONCE_RECORD_FILE names. The final ones are in that path with ".exit" appended.
#include <dlfcn.h>
#include <intel-ipsec-mb.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <string>
#include <unordered_map>

namespace {

constexpr size_t kKeyAndNonceBytes = IMB_GCM_256_KEY_LEN + IMB_GCM_IV_DATA_LEN;

const char* get_record_path() {
  const char* path = secure_getenv("NONCE_RECORD_FILE");
  return path != nullptr ? path : "";
}

struct EncryptionRecords {
  std::mutex mutex;
  std::unordered_map<std::string, std::string> tags;  // By key and nonce.
  size_t encryption_count = 0;
  size_t reuse_count = 0;

  EncryptionRecords() {
    std::ifstream file(get_record_path());
    file >> encryption_count >> reuse_count;
    file.ignore();
    for (std::string record(kKeyAndNonceBytes + IMB_MAX_TAG_LEN, '\0');
         file.read(record.data(), std::ssize(record));)
      tags[record.substr(0, kKeyAndNonceBytes)] = record.substr(kKeyAndNonceBytes);
  }

  void save_records(const char* path_suffix = "") {
    const std::lock_guard lock(mutex);
    std::ofstream file(get_record_path() + std::string(path_suffix));
    file << encryption_count << ' ' << reuse_count << '\n';
    for (const auto& [key_and_nonce, tag] : tags) file << key_and_nonce << tag;
  }

  ~EncryptionRecords() {
    if (*get_record_path() != '\0') save_records(".exit");
    std::fprintf(stderr, "encryptions=%zu nonce_reuses=%zu\n", encryption_count, reuse_count);
  }
};

EncryptionRecords records;
aes_gcm_enc_dec_t encrypt_with_library = nullptr;

std::string copy_bytes(const uint8_t* bytes, size_t byte_count) { return {bytes, bytes + byte_count}; }

void encrypt_and_record(const gcm_key_data* key, gcm_context_data* context, uint8_t* output,
                        const uint8_t* input, uint64_t input_bytes, const uint8_t* nonce,
                        const uint8_t* associated_data, uint64_t associated_bytes, uint8_t* tag,
                        uint64_t tag_bytes) {
  encrypt_with_library(key, context, output, input, input_bytes, nonce, associated_data, associated_bytes,
                       tag, tag_bytes);
  const std::string key_and_nonce =
      copy_bytes(key->expanded_keys, IMB_GCM_256_KEY_LEN) + copy_bytes(nonce, IMB_GCM_IV_DATA_LEN);
  std::string new_tag = copy_bytes(tag, tag_bytes);
  new_tag.resize(IMB_MAX_TAG_LEN);
  const std::lock_guard lock(records.mutex);
  ++records.encryption_count;
  if (records.tags.try_emplace(key_and_nonce, new_tag).first->second != new_tag) ++records.reuse_count;
}

}  // namespace

void init_mb_mgr_auto(IMB_MGR* state, IMB_ARCH* arch) {
  reinterpret_cast<decltype(&init_mb_mgr_auto)>(dlsym(RTLD_NEXT, "init_mb_mgr_auto"))(state, arch);
  encrypt_with_library = state->gcm256_enc;
  state->gcm256_enc = encrypt_and_record;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int execve(const char* path, char* const* arguments, char* const* environment) noexcept {
  records.save_records();
  return reinterpret_cast<decltype(&execve)>(dlsym(RTLD_NEXT, "execve"))(path, arguments, environment);
}
