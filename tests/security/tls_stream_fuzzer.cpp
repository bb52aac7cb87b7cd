// Feeds arbitrary bytes to a TlsClientStream in place of a handshake, which must not finish. And sends them
// as the plaintext of an established one, in arbitrary records, pieces and reads, which must return them
// unchanged.
#include <fuzzer/FuzzedDataProvider.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <array>

#include "frontend/stream/tls_client_stream.h"

namespace memtide {
namespace {

constexpr size_t kMaxPieceBytes = 300;

std::shared_ptr<const TlsServerContext> create_server_context() {
  const std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  const std::shared_ptr<BIO> pem(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_X509(pem.get(), certificate.get());
  PEM_write_bio_PrivateKey(pem.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  std::string text(BIO_ctrl_pending(pem.get()), '\0');
  BIO_read(pem.get(), text.data(), static_cast<int>(text.size()));
  return TlsServerContext::create(text, text, "").value();
}

// A stream, and the client's end of its socket.
class StreamPair {
 public:
  StreamPair() {
    std::array<int, 2> descriptors{};
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()) != 0) std::abort();
    client_descriptor_ = descriptors[0];
    stream_.emplace(std::make_unique<ClientSocket>(descriptors[1], IpAddress(), 0, list_, open_count_),
                    *pacer_, 0, state_bytes_);
  }
  ~StreamPair() { close(client_descriptor_); }
  StreamPair(const StreamPair&) = delete;
  StreamPair& operator=(const StreamPair&) = delete;

  TlsClientStream& get_stream() { return *stream_; }
  void send_bytes(std::string_view bytes) const {
    send(client_descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  Result<bool> continue_handshake(std::string_view bytes) {
    static const auto kContext = create_server_context();
    send_bytes(bytes);
    return stream_->continue_handshake(*kContext);
  }

  void run_handshake(TlsEngine& client) {
    std::array<char, TlsEngine::kMaxRecordBytes> reply{};
    for (SSL_connect(client.get_connection()); !continue_handshake(client.take_output()).value();) {
      client.set_input(
          {reply.data(), static_cast<size_t>(recv(client_descriptor_, reply.data(), reply.size(), 0))});
      SSL_connect(client.get_connection());
    }
    client.set_input({});
  }

 private:
  boost::asio::io_context context_;
  const std::shared_ptr<ReplyPacer> pacer_ = std::make_shared<ReplyPacer>(context_);
  ConnectionList list_;
  std::atomic<uint32_t> open_count_{0};
  std::atomic<uint64_t> state_bytes_{0};
  int client_descriptor_ = -1;
  std::optional<TlsClientStream> stream_;
};

void fuzz_handshake(std::string_view bytes, size_t piece_bytes) {
  StreamPair pair;
  for (size_t offset = 0; offset < bytes.size(); offset += piece_bytes) {
    const Result<bool> is_finished = pair.continue_handshake(bytes.substr(offset, piece_bytes));
    if (!is_finished) return;
    if (*is_finished) std::abort();
  }
}

// Stops at the first short read, as a connection does.
void read_available_bytes(Stream& stream, size_t read_bytes, std::string& plaintext) {
  std::string buffer(read_bytes, '\0');
  for (bool has_more = true; has_more;) {
    const size_t promised_bytes =
        read_bytes % 2 == 0 ? std::min(stream.count_readable_bytes(read_bytes / 2), read_bytes) : 0;
    const Stream::Receipt receipt = stream.read_bytes(buffer);
    const size_t byte_count = std::max<ssize_t>(receipt.byte_count, 0);
    if (byte_count < promised_bytes) std::abort();
    plaintext.append(buffer, 0, byte_count);
    has_more = byte_count == read_bytes || receipt.is_truncated;
  }
}

void fuzz_records(std::string_view bytes, size_t record_bytes, size_t piece_bytes, size_t read_bytes) {
  static const std::shared_ptr<SSL_CTX> kClientContext(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  static TlsEngine client(kClientContext.get());
  // Never destroyed, since its destructor uses OpenSSL, which may have been cleaned up at the exit.
  static auto* const kPair = new StreamPair();
  if (!kPair->get_stream().has_started_handshake()) kPair->run_handshake(client);
  std::string ciphertext;
  for (size_t offset = 0; offset < bytes.size(); offset += record_bytes)
    client.encrypt(bytes.substr(offset, record_bytes), ciphertext);
  std::string plaintext;
  for (size_t offset = 0; offset < ciphertext.size(); offset += piece_bytes) {
    kPair->send_bytes(std::string_view(ciphertext).substr(offset, piece_bytes));
    read_available_bytes(kPair->get_stream(), read_bytes, plaintext);
  }
  if (plaintext != bytes || kPair->get_stream().get_buffered_bytes() != 0) std::abort();
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto consume_length = [&] {
    return input.ConsumeIntegralInRange<size_t>(1, memtide::kMaxPieceBytes);
  };
  const size_t record_bytes = consume_length();
  const size_t piece_bytes = consume_length() * consume_length();
  const size_t read_bytes = consume_length();
  const std::string bytes = input.ConsumeRemainingBytesAsString();
  memtide::fuzz_handshake(bytes, piece_bytes);
  memtide::fuzz_records(bytes, record_bytes, piece_bytes, read_bytes);
  return 0;
}
