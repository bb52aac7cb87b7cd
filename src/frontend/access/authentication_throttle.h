// Limits the rate at which one address can try passwords for one user, over all of its connections.
//
// Only a wrong password that is not among the latest ones counts, so a client that repeats an outdated
// password delays nobody. Beyond the limit the right password waits too, since a prompt reply would reveal
// it.
//
// Thread-safe.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/system/address.h"
#include "frontend/access/access_policy.h"

namespace memtide {

class AuthenticationThrottle {
 public:
  // After a burst of kMaxBurstCount wrong passwords, one is allowed in each kAttemptInterval.
  static constexpr int kMaxBurstCount = 32;
  static constexpr Duration kAttemptInterval = std::chrono::milliseconds(100);
  // Beyond this many pairs of an address and a user, the one that is furthest from its limit is dropped.
  static constexpr size_t kMaxSourceCount = 1024;

  struct Attempt {
    IpAddress address{};
    std::string_view username;
    CredentialDigest digest{};
    bool is_accepted = false;
  };

  // Returns `now` if `attempt` may be answered, and records it. Otherwise returns the time to call again.
  TimePoint admit_attempt(const Attempt& attempt, TimePoint now);

 private:
  struct Source {
    TimePoint recovery_time;                      // From this time on, a whole burst is allowed again.
    std::vector<CredentialDigest> wrong_digests;  // The latest, in their order.
  };

  std::mutex mutex_;
  std::map<std::pair<IpAddress, std::string>, Source> sources_;
};

}  // namespace memtide
