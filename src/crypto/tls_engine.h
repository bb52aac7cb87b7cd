// An OpenSSL connection that reads and writes memory instead of a socket. Not thread-safe.
#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace memtide {

class TlsEngine {
 public:
  // The most plaintext in a record.
  static constexpr size_t kMaxRecordBytes = 16384;

  // `owner` is for the callbacks of `context`. Throws std::bad_alloc.
  explicit TlsEngine(SSL_CTX* context, void* owner = nullptr);
  ~TlsEngine();
  TlsEngine(const TlsEngine&) = delete;
  TlsEngine& operator=(const TlsEngine&) = delete;

  static void* get_owner(const SSL* connection);
  // Describes the thread's oldest OpenSSL error, and clears all. Returns `fallback` if there is none.
  static std::string take_error(std::string_view fallback);

  SSL* get_connection() const { return connection_; }

  // OpenSSL's next calls consume `ciphertext`, which must live until then.
  void set_input(std::string_view ciphertext) { input_ = ciphertext; }
  // What they have not consumed.
  std::string_view get_input() const { return input_; }
  // What OpenSSL has written outside of `encrypt`: handshake messages and alerts.
  size_t get_output_bytes() const { return pending_output_.size(); }
  std::string take_output() { return std::exchange(pending_output_, {}); }

  // Appends records to `ciphertext`, and updates the key when it has reached its limit. Requires a finished
  // handshake. Returns false after a fatal error.
  bool encrypt(std::string_view plaintext, std::string& ciphertext);

 private:
  struct Bio;

  SSL* connection_;
  std::string_view input_;
  std::string pending_output_;
  std::string* output_ = &pending_output_;
  uint64_t record_count_ = 0;  // Sent under the current traffic key.
};

}  // namespace memtide
