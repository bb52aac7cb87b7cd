// The parts of an admin request that memtide interprets: the target, the Host header and a command's body.
#include <cstdlib>

#include "admin/control/authorization.h"
#include "admin/control/commands.h"
#include "http/target.h"

namespace memtide {
namespace {

// Aborts if a command passes it a duration that is out of range.
class CheckingBackend final : public AdminBackend {
 public:
  std::shared_ptr<const Config> get_config() override { return std::make_shared<Config>(); }
  bool is_stopping() override { return false; }
  bool is_waiting() override { return false; }
  ServerSnapshot get_snapshot() override { return {}; }
  LedgerSnapshot get_ledger() override { return {}; }
  std::vector<MemberSnapshot> get_members() override { return {}; }
  std::vector<CurveSample> get_curve(const std::string& /*tenant*/) override { return {}; }
  std::vector<Trade> get_recent_trades() override { return {}; }
  uint32_t recall_pages() override { return 0; }
  void stop_drain() override {}
  Result<> forget_server(const std::string& /*name*/) override { return {}; }
  Result<MoveReport> move_tenant(const MoveCommand& /*command*/) override { return {}; }
  Result<std::vector<std::string>> stop_forwarding(const std::string& /*tenant*/) override { return {}; }
  Result<> save_state() override { return {}; }
  Result<ReloadReport> reload_config(ReloadMode /*mode*/, bool /*is_forced*/) override { return {}; }
  std::string upgrade_program(const UpgradeCommand& /*command*/) override { return {}; }
  void start_drain(std::optional<Duration> notice) override {
    check_duration(notice.value_or(Duration::zero()));
  }
  Result<> reserve_pages(const std::string& /*tenant*/, uint32_t /*page_count*/, Duration duration) override {
    check_duration(duration);
    return {};
  }

 private:
  static void check_duration(Duration duration) {
    if (duration < Duration::zero() || duration > std::chrono::days(30)) std::abort();
  }
};

void check_request(const std::string& text) {
  if (const Result<HttpTarget> target = parse_target("/v1/tenant?" + text)) {
    const Result<HttpTarget> forwarded = parse_target(to_string(*target));
    if (!forwarded || forwarded->parameters != target->parameters) std::abort();
  }
  if (has_loopback_host({.headers = {{"host", text + ".example"}}})) std::abort();
  CheckingBackend backend;
  std::ignore = execute_command(backend, "/v1/drain", text);
  std::ignore = execute_command(backend, "/v1/forget", text);
  std::ignore = execute_command(backend, "/v1/move", text);
  std::ignore = execute_command(backend, "/v1/stop-forwarding", text);
  std::ignore = execute_command(backend, "/v1/reserve",
                                R"({"tenant": "a", "size": "1G", "duration": ")" + text + "\"}");
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::check_request({reinterpret_cast<const char*>(data), size});
  return 0;
}
