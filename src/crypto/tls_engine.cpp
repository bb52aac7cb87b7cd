#include "crypto/tls_engine.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <new>

namespace memtide {
namespace {

// RFC 8446 allows AES-GCM about 2^24.5 records under one key. TLS 1.2 has no update.
constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 23;

}  // namespace

struct TlsEngine::Bio {
  static TlsEngine& get_engine(BIO* bio) { return *static_cast<TlsEngine*>(BIO_get_data(bio)); }

  static int read_input(BIO* bio, char* destination, size_t max_bytes, size_t* byte_count) {
    std::string_view& input = get_engine(bio).input_;
    *byte_count = input.copy(destination, max_bytes);
    input.remove_prefix(*byte_count);
    BIO_clear_retry_flags(bio);
    if (*byte_count == 0) BIO_set_retry_read(bio);
    return *byte_count > 0 ? 1 : 0;
  }

  static int write_output(BIO* bio, const char* source, size_t source_bytes, size_t* byte_count) {
    get_engine(bio).output_->append(source, source_bytes);
    *byte_count = source_bytes;
    return 1;
  }

  // The result lives as long as the process.
  static BIO_METHOD* create_method() {
    BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "memtide");
    if (method == nullptr) throw std::bad_alloc();
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }
};

TlsEngine::TlsEngine(SSL_CTX* context, void* owner) : connection_(SSL_new(context)) {
  static const BIO_METHOD* const kMethod = Bio::create_method();
  BIO* const bio = connection_ != nullptr ? BIO_new(kMethod) : nullptr;
  if (bio == nullptr) {
    SSL_free(connection_);
    throw std::bad_alloc();
  }
  BIO_set_data(bio, this);
  SSL_set_bio(connection_, bio, bio);
  SSL_set_app_data(connection_, owner);
  SSL_set_mode(connection_, SSL_MODE_RELEASE_BUFFERS);
}

TlsEngine::~TlsEngine() { SSL_free(connection_); }

void* TlsEngine::get_owner(const SSL* connection) { return SSL_get_app_data(connection); }

std::string TlsEngine::take_error(std::string_view fallback) {
  const char* const reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return std::string(reason != nullptr ? reason : fallback);
}

bool TlsEngine::encrypt(std::string_view plaintext, std::string& ciphertext) {
  output_ = &ciphertext;
  record_count_ += 1 + (plaintext.size() / kMaxRecordBytes);
  if (record_count_ > kMaxRecordsPerKey && SSL_version(connection_) >= TLS1_3_VERSION &&
      SSL_key_update(connection_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1)
    record_count_ = 0;
  size_t byte_count = 0;
  const bool has_succeeded = SSL_write_ex(connection_, plaintext.data(), plaintext.size(), &byte_count) == 1;
  output_ = &pending_output_;
  if (!has_succeeded) ERR_clear_error();
  return has_succeeded;
}

}  // namespace memtide
