#include "frontend/stream/tls_client_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cerrno>

namespace memtide {
namespace {

constexpr size_t kMaxRecordBytes = TlsEngine::kMaxRecordBytes;
constexpr size_t kMaxWireRecordBytes = SSL3_RT_HEADER_LENGTH + SSL3_RT_MAX_ENCRYPTED_LENGTH;
// Two ClientHellos and a certificate chain.
constexpr size_t kMaxHandshakeInputBytes = 48 * kKiB;
constexpr size_t kMaxReceiveBytes = 64 * kKiB;
// These bound what a slow client makes the stream keep.
constexpr size_t kMaxSendBytes = 2 * kMaxRecordBytes;
constexpr size_t kMaxPeekBytes = 2 * kMaxRecordBytes;
constexpr size_t kMaxDeferredOutputBytes = 8 * kKiB;  // The ticket, and answers to about 300 key updates.
// These bound the time of a call. A key update is a record without plaintext, and costs as much as 20 others.
constexpr size_t kMaxRecordsPerRead = 128;
constexpr size_t kMaxEmptyRecordsPerRead = 16;

// Returns the length of the first record, or 0 if it is incomplete. An invalid header counts as a record, so
// that OpenSSL refuses it at once.
size_t measure_record(std::string_view ciphertext) {
  if (ciphertext.size() < SSL3_RT_HEADER_LENGTH) return 0;
  const auto* header = reinterpret_cast<const unsigned char*>(ciphertext.data());
  const size_t byte_count =
      SSL3_RT_HEADER_LENGTH + boost::endian::load_big_u16(header + SSL3_RT_HEADER_LENGTH - 2);
  if (header[1] != SSL3_VERSION_MAJOR || byte_count > kMaxWireRecordBytes) return SSL3_RT_HEADER_LENGTH;
  return byte_count <= ciphertext.size() ? byte_count : 0;
}

size_t measure_whole_records(std::string_view ciphertext) {
  size_t total_bytes = 0;
  while (const size_t byte_count = measure_record(ciphertext.substr(total_bytes))) total_bytes += byte_count;
  return total_bytes;
}

// Whether the whole records of `ciphertext` end within a ClientHello that is no longer than one record may
// be.
bool ends_within_hello(std::string_view ciphertext) {
  if (ciphertext.size() >= kMaxWireRecordBytes) return false;
  std::string message;
  while (const size_t byte_count = measure_record(ciphertext)) {
    if (ciphertext.front() == SSL3_RT_HANDSHAKE && byte_count > SSL3_RT_HEADER_LENGTH) {
      message += ciphertext.substr(SSL3_RT_HEADER_LENGTH, byte_count - SSL3_RT_HEADER_LENGTH);
    } else if (ciphertext.front() != SSL3_RT_CHANGE_CIPHER_SPEC) {
      return false;
    }
    ciphertext.remove_prefix(byte_count);
  }
  if (message.size() < SSL3_HM_HEADER_LENGTH) return !message.empty();
  const size_t message_bytes =
      SSL3_HM_HEADER_LENGTH +
      boost::endian::load_big_u24(reinterpret_cast<const unsigned char*>(&message[1]));
  return message.size() < message_bytes && message_bytes <= kMaxRecordBytes;
}

// Empty between calls of a stream.
ByteBuffer& get_thread_input() {
  static thread_local ByteBuffer input;
  return input;
}

void consume_bytes(ByteBuffer& buffer, size_t byte_count) {
  buffer.consume(byte_count);
  if (buffer.empty()) buffer.release();
}

// Removes the plaintext of one record from `parts`. It is valid until the next call.
std::string_view take_record(std::span<iovec>& parts) {
  const auto take_bytes = [&](size_t max_bytes) {
    iovec& part = parts.front();
    const std::string_view bytes(static_cast<char*>(part.iov_base), std::min(part.iov_len, max_bytes));
    part = {static_cast<char*>(part.iov_base) + bytes.size(), part.iov_len - bytes.size()};
    if (part.iov_len == 0) parts = parts.subspan(1);
    return bytes;
  };
  if (parts.size() == 1 || parts.front().iov_len >= kMaxRecordBytes) return take_bytes(kMaxRecordBytes);
  static thread_local std::string record;
  record.clear();
  while (!parts.empty() && record.size() < kMaxRecordBytes)
    record += take_bytes(kMaxRecordBytes - record.size());
  return record;
}

}  // namespace

TlsClientStream::TlsClientStream(std::unique_ptr<ClientSocket> socket, ReplyPacer& pacer, size_t state_bytes,
                                 std::atomic<uint64_t>& total_state_bytes)
    : Stream(std::move(socket), pacer), state_bytes_(state_bytes), total_state_bytes_(total_state_bytes) {
  total_state_bytes_ += state_bytes_;
}

TlsClientStream::~TlsClientStream() {
  total_state_bytes_ -= state_bytes_;
  if (!is_open_ || has_unsent_bytes()) return;
  SSL_shutdown(engine_->get_connection());
  ERR_clear_error();
  send_ciphertext(engine_->take_output());
}

Result<bool> TlsClientStream::continue_handshake(const TlsServerContext& context) {
  ByteBuffer& input = get_thread_input();
  input.append(ciphertext_.get_bytes());
  const std::span<char> tail(input.reserve_tail(kMaxHandshakeInputBytes),
                             kMaxHandshakeInputBytes - handshake_input_bytes_);
  const size_t peeked_bytes = get_socket().peek_bytes(tail).size();
  input.commit_tail(tail.data() + peeked_bytes);
  const std::string_view bytes = input.get_bytes();
  input.clear();
  if (peeked_bytes == 0) {
    if (get_socket().has_input() && get_socket().count_unread_bytes() == 0)
      return make_error("the client has closed the connection");
    return false;
  }
  // OpenSSL awaits a second ClientHello in this state.
  const bool may_be_hello = !engine_ || SSL_get_state(engine_->get_connection()) == TLS_ST_EARLY_DATA;
  const size_t record_bytes = may_be_hello && ends_within_hello(bytes) ? 0 : measure_whole_records(bytes);
  Result<bool> is_finished = false;
  if (static_cast<unsigned char>(bytes.front()) != SSL3_RT_HANDSHAKE && !engine_) {
    send_ciphertext("CLIENT_ERROR this port requires TLS\r\n");
    is_finished = make_error("the client does not use TLS");
  } else if (record_bytes > 0) {
    if (!engine_) engine_.emplace(context.get_native_context());
    is_finished = process_handshake_records(bytes.substr(0, record_bytes));
  }
  const size_t used_bytes =
      is_open_ ? record_bytes - engine_->get_input().size() - ciphertext_.size() : peeked_bytes;
  ciphertext_.release();
  if (!is_open_ && record_bytes < bytes.size()) ciphertext_.append(bytes.substr(record_bytes));
  get_socket().receive_bytes(tail.first(used_bytes));
  // No reply may acknowledge these bytes, and Nagle's algorithm would hold the next ones back for 40 ms.
  get_socket().acknowledge_input();
  handshake_input_bytes_ += used_bytes;
  if (is_finished == false && handshake_input_bytes_ == kMaxHandshakeInputBytes)
    return make_error("the handshake exceeds {} bytes", kMaxHandshakeInputBytes);
  return is_finished;
}

Result<bool> TlsClientStream::process_handshake_records(std::string_view records) {
  SSL* const connection = engine_->get_connection();
  engine_->set_input(records);
  ERR_clear_error();
  const int result = SSL_accept(connection);
  if (result != 1 && SSL_get_error(connection, result) != SSL_ERROR_WANT_READ) {
    send_ciphertext(engine_->take_output());
    const std::string cause = TlsEngine::take_error("the client has aborted the handshake");
    const long verification = SSL_get_verify_result(connection);
    return verification == X509_V_OK
               ? make_error("{}", cause)
               : make_error("{}: {}", cause, X509_verify_cert_error_string(verification));
  }
  // OpenSSL allocates the announced length, which can be 128 KiB.
  if (SSL_get_state(connection) == TLS_ST_SR_CLNT_HELLO) return make_error("the ClientHello is incomplete");
  // The session ticket of TLS 1.3 waits for the first reply. A client that only writes would leave it unread,
  // and its close would then be a reset, which discards its unsent requests.
  const bool keeps_ticket = result == 1 && SSL_version(connection) >= TLS1_3_VERSION;
  if (!keeps_ticket && (!send_ciphertext(engine_->take_output()) || has_unsent_bytes()))
    return make_error("the client does not read the handshake");
  is_open_ = result == 1;
  if (is_open_) authority_ = TlsServerContext::get_authority(connection);
  return is_open_;
}

bool TlsClientStream::is_resumed() const { return SSL_session_reused(engine_->get_connection()) == 1; }

Stream::Receipt TlsClientStream::read_bytes(std::span<char> destination) {
  size_t byte_count = plaintext_.get_bytes().copy(destination.data(), destination.size());
  if (byte_count > 0) consume_bytes(plaintext_, byte_count);
  byte_count += decrypt_bytes(destination.subspan(byte_count), /*keeps_timestamp=*/true);
  if (byte_count > 0) return {static_cast<ssize_t>(byte_count), wall_time_, is_truncated_};
  errno = EAGAIN;
  return {.byte_count = has_ended_ ? 0 : -1};
}

size_t TlsClientStream::count_readable_bytes(size_t max_bytes) {
  max_bytes = std::min(max_bytes, kMaxPeekBytes);
  if (plaintext_.size() >= max_bytes) return plaintext_.size();
  const size_t missing_bytes = max_bytes - plaintext_.size();
  char* const tail = plaintext_.reserve_tail(missing_bytes);
  plaintext_.commit_tail(tail + decrypt_bytes({tail, missing_bytes}, /*keeps_timestamp=*/false));
  consume_bytes(plaintext_, 0);
  return plaintext_.size();
}

size_t TlsClientStream::decrypt_bytes(std::span<char> destination, bool keeps_timestamp) {
  ByteBuffer& thread_input = get_thread_input();
  ByteBuffer* input = &ciphertext_;
  size_t total_bytes = 0;
  size_t record_count = 0;
  size_t empty_record_count = 0;
  bool is_exhausted = false;
  is_truncated_ = false;
  while (total_bytes < destination.size() && !has_ended_ && record_count < kMaxRecordsPerRead) {
    if (measure_record(input->get_bytes()) > 0 || SSL_pending(engine_->get_connection()) > 0) {
      const size_t byte_count = read_record(*input, destination.subspan(total_bytes));
      total_bytes += byte_count;
      ++record_count;
      if (byte_count == 0 && ++empty_record_count > kMaxEmptyRecordsPerRead) end_input();
      continue;
    }
    // Without any plaintext, the caller would not look for the end of the stream behind these bytes.
    if (is_exhausted && total_bytes > 0) break;
    // The first receive opens the window, so the timestamp of a second one would hide how old its bytes are.
    is_truncated_ = keeps_timestamp && input == &thread_input && total_bytes > 0;
    if (is_truncated_) break;
    if (std::exchange(input, &thread_input) == &ciphertext_ && !ciphertext_.empty()) {
      thread_input.append(ciphertext_.get_bytes());
      ciphertext_.clear();
    }
    const size_t previous_bytes = input->size();
    is_exhausted =
        !receive_ciphertext(*input, std::clamp(destination.size() - total_bytes, 4 * kKiB, kMaxReceiveBytes));
    if (input->size() == previous_bytes) break;
  }
  is_truncated_ |= record_count == kMaxRecordsPerRead;
  if (!thread_input.empty()) ciphertext_.append(thread_input.get_bytes());
  thread_input.clear();
  consume_bytes(ciphertext_, 0);
  return total_bytes;
}

bool TlsClientStream::receive_ciphertext(ByteBuffer& input, size_t max_bytes) {
  char* const tail = input.reserve_tail(max_bytes);
  const Receipt receipt = get_socket().receive_bytes({tail, max_bytes});
  if (receipt.byte_count <= 0) {
    has_ended_ = receipt.byte_count == 0 || errno != EAGAIN;
    return false;
  }
  input.commit_tail(tail + receipt.byte_count);
  wall_time_ = receipt.wall_time;
  return std::cmp_equal(receipt.byte_count, max_bytes);
}

size_t TlsClientStream::read_record(ByteBuffer& input, std::span<char> destination) {
  SSL* const connection = engine_->get_connection();
  const std::string_view record = input.get_bytes().substr(0, measure_record(input.get_bytes()));
  const size_t output_bytes = engine_->get_output_bytes();
  engine_->set_input(record);
  size_t byte_count = 0;
  const int result = SSL_read_ex(connection, destination.data(), destination.size(), &byte_count);
  input.consume(record.size() - engine_->get_input().size());
  if (result == 1) return byte_count;
  // A read writes alerts, as for a renegotiation. With TLS 1.3 it also answers key updates, and those
  // answers wait for the next reply.
  const bool is_key_update = SSL_version(connection) >= TLS1_3_VERSION && SSL_want_read(connection) != 0 &&
                             ERR_peek_error() == 0 && engine_->get_output_bytes() <= kMaxDeferredOutputBytes;
  const bool has_alert = engine_->get_output_bytes() > output_bytes && !is_key_update;
  if (has_alert || SSL_want_read(connection) == 0 ||
      (SSL_get_shutdown(connection) & SSL_RECEIVED_SHUTDOWN) != 0) {
    is_open_ = !has_alert && ERR_peek_error() == 0;
    ERR_clear_error();
    if (has_alert && !has_unsent_bytes()) send_ciphertext(engine_->take_output());
    end_input();
  }
  return 0;
}

void TlsClientStream::end_input() {
  has_ended_ = true;
  shutdown(get_socket().get_descriptor(), SHUT_RD);
}

ssize_t TlsClientStream::send_parts(std::span<iovec> parts) {
  if (has_unsent_bytes()) {
    iovec part{const_cast<char*>(unsent_.get_bytes().data()), unsent_.size()};
    const ssize_t result = get_socket().send_parts({&part, 1});
    if (result < 0) return result;
    consume_bytes(unsent_, result);
  }
  static thread_local std::string ciphertext;
  ssize_t total_bytes = 0;
  while (!parts.empty() && !has_unsent_bytes()) {
    ciphertext.clear();
    if (engine_->get_output_bytes() > 0) ciphertext += engine_->take_output();
    while (!parts.empty() && ciphertext.size() < kMaxSendBytes) {
      const std::string_view plaintext = take_record(parts);
      if (!is_open_ || !engine_->encrypt(plaintext, ciphertext)) {
        errno = EPROTO;
        return -1;
      }
      total_bytes += static_cast<ssize_t>(plaintext.size());
    }
    if (!send_ciphertext(ciphertext)) return -1;
  }
  return total_bytes;
}

bool TlsClientStream::send_ciphertext(std::string_view ciphertext) {
  if (ciphertext.empty()) return true;
  iovec part{const_cast<char*>(ciphertext.data()), ciphertext.size()};
  const ssize_t result = get_socket().send_parts({&part, 1});
  if (result < 0 && errno != EAGAIN) {
    is_open_ = false;
    return false;
  }
  ciphertext.remove_prefix(std::max<ssize_t>(result, 0));
  if (!ciphertext.empty()) unsent_.append(ciphertext);
  return true;
}

// OpenSSL keeps its record buffer while that has unread plaintext.
size_t TlsClientStream::get_buffered_bytes() const {
  return ciphertext_.capacity() + plaintext_.capacity() + unsent_.capacity() +
         (SSL_pending(engine_->get_connection()) > 0 ? kMaxWireRecordBytes : 0);
}

bool TlsClientStream::is_admitted_by(const AccessPolicy& policy) const {
  const TlsServerContext* context = policy.get_tls_context().get();
  return policy.allows_client(get_socket().get_address(), get_socket().get_origin()) &&
         (context == nullptr || context->admits_client(authority_));
}

}  // namespace memtide
